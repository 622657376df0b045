//! SQLite on a sealed volume, one statement a request.

use crate::serve::PendingAnswer;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::collections::VecDeque;
use tallyguard_sdk::{Error, Volume};
use tallyguard_sqlite::{
    Connection, ConnectionOptions, Error as SqlError, Output, StatementKind, Value as SqlValue,
    ValueRef,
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

pub fn program() -> impl FnMut(&Volume, &mut VecDeque<Request>) -> Vec<PendingAnswer> {
    let mut opened = None;
    move |volume, requests| {
        // A second try could run the rest of a transaction whose `BEGIN` had failed here.
        let db = opened.get_or_insert_with(|| open(volume).map_err(as_failure));
        let answers = db.clone().and_then(|db| answer(&db, requests));
        let answers = answers.unwrap_or_else(|error| vec![PendingAnswer::ready(Err(error))]);
        requests.drain(..answers.len());
        answers
    }
}

fn open(volume: &Volume) -> Result<Connection, SqlError> {
    let options = ConnectionOptions {
        max_result_bytes: MAX_BYTES,
        for_untrusted_sql: true,
        ..ConnectionOptions::default()
    };
    let db = Connection::open(volume, DATABASE, options)?;
    db.limit(LIMIT_LENGTH, MAX_BYTES as i32).map(|_| db)
}

/// Answers the first request, and any after it that can share its round trip.
fn answer(db: &Connection, requests: &VecDeque<Request>) -> Result<Vec<PendingAnswer>, Error> {
    let (sql, params) = requests[0].statement()?;
    if !db.in_transaction() && !StatementKind::of(sql).is_control() {
        let call = db.submit(sql, &params.iter().map(ValueRef::from).collect::<Vec<_>>());
        let bytes = call.committed_bytes() + call.result_bytes();
        return Ok(vec![PendingAnswer::after(async { Ok(call.await) }, fields).holding(bytes)]);
    }
    let later = requests.iter().skip(1).map_while(|request| request.statement().ok());
    let outcomes = db.run_together([(sql, params)].into_iter().chain(later)).map_err(as_failure)?;
    let answer = |outcome: Result<Output, SqlError>| {
        let bytes = outcome.as_ref().map_or(0, |output| output.values.size());
        PendingAnswer::after(std::future::ready(Ok(outcome)), fields).holding(bytes)
    };
    Ok(outcomes.into_iter().map(answer).collect())
}

fn fields(outcome: Result<Output, SqlError>) -> Result<Value, Error> {
    let values = outcome.map_err(as_failure)?.values;
    let rows = (0..values.len()).map(|row| values.row(row).map(to_json).collect::<Value>());
    Ok(Value::from_iter([("rows", rows.collect::<Value>())]))
}

impl Request {
    fn statement(&self) -> Result<(&str, Vec<SqlValue>), Error> {
        let Self { op: Op::Execute, sql, params } = self;
        if StatementKind::of(sql) == StatementKind::Empty {
            return Err(Error::BadRequest("the request has no statement".into()));
        }
        let params = params.iter().flatten().map(|param| to_sql(param.get()));
        Ok((sql, params.collect::<Result<_, _>>()?))
    }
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
