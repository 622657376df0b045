//! SQLite on a sealed volume, one statement a request.

use crate::serve::PendingAnswer;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tallyguard_sdk::{Error, Volume};
use tallyguard_sqlite::{
    Connection, Error as SqlError, Kind, Options, Output, Value as SqlValue, ValueRef,
};

const DATABASE: &[u8] = b"main.db";
/// The most that one answer's rows, or any one value, may hold.
const MAX_BYTES: usize = 16 << 20;
/// `SQLITE_LIMIT_LENGTH`.
const LIMIT_LENGTH: i32 = 0;

/// Not a tagged enum, for which serde would parse the numbers before this program saw their text.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    op: Op,
    sql: String,
    params: Option<Vec<Box<RawValue>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Execute,
}

pub fn program() -> impl FnMut(&Volume, Request) -> PendingAnswer {
    let mut opened = None;
    move |volume, Request { op: Op::Execute, sql, params }| {
        // A second try could run the rest of a transaction whose `BEGIN` had failed here.
        let db = opened.get_or_insert_with(|| open(volume).map_err(as_failure));
        let answer = db.clone().and_then(|db| answer(&db, &sql, params.unwrap_or_default()));
        answer.unwrap_or_else(|error| PendingAnswer::ready(Err(error)))
    }
}

fn open(volume: &Volume) -> Result<Connection, SqlError> {
    let options =
        Options { max_result_bytes: MAX_BYTES, for_untrusted_sql: true, ..Options::default() };
    let db = Connection::open(volume, DATABASE, options)?;
    db.limit(LIMIT_LENGTH, MAX_BYTES as i32).map(|_| db)
}

fn answer(db: &Connection, sql: &str, params: Vec<Box<RawValue>>) -> Result<PendingAnswer, Error> {
    let params = params.iter().map(|param| to_sql(param.get())).collect::<Result<Vec<_>, _>>()?;
    let (params, kind) = (params.iter().map(ValueRef::from).collect::<Vec<_>>(), Kind::of(sql));
    if kind == Kind::Empty {
        return Err(Error::BadRequest("the request has no statement".into()));
    }
    let fields = |output: Result<Output, SqlError>| {
        let values = output.map_err(as_failure)?.values;
        let rows = (0..values.len()).map(|row| values.row(row).map(to_json).collect::<Value>());
        Ok(Value::from_iter([("rows", rows.collect::<Value>())]))
    };
    // A transaction's next request must not run before this one is known to have worked.
    if db.in_transaction() || kind.is_control() {
        let output = db.run(sql, &params);
        let bytes = output.as_ref().map_or(0, |output| output.values.size());
        return Ok(PendingAnswer::after(std::future::ready(Ok(output)), fields).holding(bytes));
    }
    let call = db.submit(sql, &params);
    let bytes = call.committed_bytes() + call.result_bytes();
    Ok(PendingAnswer::after(async { Ok(call.await) }, fields).holding(bytes))
}

fn to_sql(param: &str) -> Result<SqlValue, Error> {
    let value = match serde_json::from_str(param) {
        Ok(Value::Null) => Some(SqlValue::Null),
        Ok(Value::Bool(truth)) => Some(SqlValue::Integer(truth.into())),
        Ok(Value::String(text)) => Some(SqlValue::Text(text)),
        Ok(Value::Object(blob)) if blob.len() == 1 => {
            let digits = blob.get("hex").and_then(Value::as_str);
            digits.and_then(|digits| hex::decode(digits).ok()).map(SqlValue::Blob)
        }
        // `serde_json` would round a large integer, and miss the nearest double.
        _ if param.contains(['.', 'e', 'E']) => {
            param.parse().ok().filter(|real: &f64| real.is_finite()).map(SqlValue::Real)
        }
        _ => param.parse().ok().map(SqlValue::Integer),
    };
    let kinds = r#"null, a boolean, a 64-bit number, a string or {"hex": "00ff"}"#;
    value.ok_or_else(|| Error::BadRequest(format!("a parameter is {kinds}")))
}

fn to_json(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(f64::INFINITY) => "Inf".into(),
        ValueRef::Real(f64::NEG_INFINITY) => "-Inf".into(),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(bytes) if let Ok(text) = str::from_utf8(bytes) => text.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => json!({"hex": hex::encode(bytes)}),
    }
}

fn as_failure(error: SqlError) -> Error {
    match error {
        SqlError::Volume(error) => error,
        // SQLite quotes the statement, however long that is.
        SqlError::Sql(error) => {
            let cause = Error::BadRequest(format!("{:.500}", error.message));
            if error.rolled_back { Error::RolledBack(Box::new(cause)) } else { cause }
        }
        error => Error::BadRequest(error.to_string()),
    }
}
