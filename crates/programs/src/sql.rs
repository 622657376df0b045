//! SQLite on a sealed volume, one statement a request.

use crate::serve::PendingAnswer;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::types::{Value as SqlValue, ValueRef};
use rusqlite::{Connection, Statement, params_from_iter};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tallyguard_sdk::{Error, Volume};
use tallyguard_sqlite::{Error as SqlError, Pipelined};

const DATABASE: &str = "main.db";
/// The most that one answer's rows, or any one value, may hold.
const MAX_BYTES: usize = 16 << 20;
/// What each value and each row counts for, beside its bytes.
const OVERHEAD: usize = size_of::<Value>();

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
        let db = match opened.take().map_or_else(|| open(volume), Ok) {
            Ok(db) => opened.insert(db),
            Err(error) => return PendingAnswer::ready(Err(as_failure(error))),
        };
        // Every answer waits for the mesh, even one from inside an open transaction.
        let mut bytes = 0;
        let rows = db.run(|db| execute(db, &sql, params.unwrap_or_default(), &mut bytes));
        let bytes = bytes + rows.committed_bytes();
        let fields = |rows| Ok(Value::from_iter([("rows", rows)]));
        PendingAnswer::after(async { rows.await.map_err(as_failure) }, fields).holding(bytes)
    }
}

fn open(volume: &Volume) -> Result<Pipelined, SqlError> {
    let mut db = Pipelined::open(volume, DATABASE)?;
    let configured = db.run(|db| {
        // Without this, `PRAGMA writable_schema` would let a request corrupt the database.
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        db.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_BYTES as i32)
    });
    configured.wait().map(|_| db)
}

fn execute(
    db: &Connection,
    sql: &str,
    params: Vec<Box<RawValue>>,
    bytes: &mut usize,
) -> Result<Vec<Value>, SqlError> {
    // SQLite would stop at the zero, and run only what comes before it.
    if sql.contains('\0') {
        return Err(Error::BadRequest("the statement has a zero byte".into()).into());
    }
    let params = params.iter().map(|param| to_sql(param.get())).collect::<Result<Vec<_>, _>>()?;
    let mut statement = db.prepare_cached(sql)?;
    let may_write_and_overflow = !statement.readonly()
        && statement.column_count() > 0
        && sql.to_ascii_lowercase().contains("returning");
    if !may_write_and_overflow {
        return collect(&mut statement, params, bytes);
    }
    // A statement that is abandoned at one of its rows keeps its changes, unless they are undone.
    let is_own_transaction = db.is_autocommit();
    db.execute_batch("SAVEPOINT request")?;
    let rows = collect(&mut statement, params, bytes);
    let rows = rows.and_then(|rows| Ok(db.execute_batch("RELEASE request").map(|()| rows)?));
    if rows.is_err() && !db.is_autocommit() {
        let undo = "ROLLBACK TO request; RELEASE request";
        db.execute_batch(if is_own_transaction { "ROLLBACK" } else { undo })?;
    }
    rows
}

fn collect(
    statement: &mut Statement<'_>,
    params: Vec<SqlValue>,
    bytes: &mut usize,
) -> Result<Vec<Value>, SqlError> {
    let (mut rows, mut collected) = (statement.query(params_from_iter(params))?, Vec::new());
    while let Some(row) = rows.next()? {
        let mut values = Vec::new();
        for column in 0..row.as_ref().column_count() {
            let value = row.get_ref(column)?;
            *bytes += 2 * OVERHEAD + value.as_bytes().map_or(0, <[u8]>::len);
            if *bytes > MAX_BYTES {
                let found = std::mem::take(bytes);
                return Err(Error::TooLarge { what: "answer", found, limit: MAX_BYTES }.into());
            }
            values.push(to_json(value));
        }
        collected.push(values.into());
    }
    Ok(collected)
}

fn to_sql(param: &str) -> Result<SqlValue, Error> {
    let value = match serde_json::from_str(param) {
        Ok(Value::Null) => Some(SqlValue::Null),
        Ok(Value::Bool(truth)) => Some(truth.into()),
        Ok(Value::String(text)) => Some(text.into()),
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
        error => Error::BadRequest(format!("{:.500}", error.to_string())),
    }
}
