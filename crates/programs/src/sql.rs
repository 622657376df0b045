//! SQLite on a sealed volume, one statement a request.

use crate::serve::PendingAnswer;
use crate::sql_changes;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::types::{Value as SqlValue, ValueRef};
use rusqlite::{Connection, Statement, params_from_iter};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tallyguard_sdk::{Error, Volume};
use tallyguard_sqlite::{Error as SqlError, Pipelined, is_about_rows};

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

/// What a request has done, whether or not it has failed.
#[derive(Default)]
struct Effects {
    /// Those of its rows.
    bytes: usize,
    is_own_transaction: bool,
    /// Its write has failed and could not be undone, so the transaction must fail.
    is_left_open: bool,
}

pub fn program() -> impl FnMut(&Volume, Request) -> PendingAnswer {
    let mut opened = None;
    move |volume, Request { op: Op::Execute, sql, params }| {
        // A second try could run the rest of a transaction whose `BEGIN` had failed here.
        match opened.get_or_insert_with(|| open(volume).map_err(as_failure)) {
            Ok(db) => answer(db, &sql, params.unwrap_or_default()),
            Err(error) => PendingAnswer::ready(Err(error.clone())),
        }
    }
}

fn answer(db: &mut Pipelined, sql: &str, params: Vec<Box<RawValue>>) -> PendingAnswer {
    // Every answer waits for the mesh, even one from inside an open transaction.
    let mut effects = Effects::default();
    // A request undoes its own failure, which must not fail the client's transaction as well.
    let rows = db.run(|db| {
        let run = || execute(db, sql, params, &mut effects);
        match sql_changes::serving(db, run) {
            Err(error) if effects.is_left_open => Err(as_failure(error)),
            rows => Ok(rows),
        }
    });
    let bytes = effects.bytes + rows.committed_bytes();
    let failure = move |error| match as_failure(error) {
        // The client has no transaction to end.
        Error::RolledBack(cause) if effects.is_own_transaction => *cause,
        error => error,
    };
    let fields = |rows| Ok(Value::from_iter([("rows", rows)]));
    PendingAnswer::after(async move { rows.await.flatten().map_err(failure) }, fields)
        .holding(bytes)
}

fn open(volume: &Volume) -> Result<Pipelined, SqlError> {
    let mut db = Pipelined::open(volume, DATABASE)?;
    let configure = |db: &Connection| {
        // Without this, `PRAGMA writable_schema` would let a request corrupt the database.
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        sql_changes::install(db)?;
        db.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_BYTES as i32).map(drop)
    };
    // This reads nothing, so it need not wait for the mesh, and no outage can fail it.
    let mut configured = Ok(());
    drop(db.run(|db| {
        configured = configure(db);
        Ok::<_, Error>(())
    }));
    Ok(configured.map(|()| db)?)
}

fn execute(
    db: &Connection,
    sql: &str,
    params: Vec<Box<RawValue>>,
    effects: &mut Effects,
) -> Result<Vec<Value>, SqlError> {
    // SQLite would stop at the zero, and run only what comes before it.
    if sql.contains('\0') {
        return Err(Error::BadRequest("the statement has a zero byte".into()).into());
    }
    let params = params.iter().map(|param| to_sql(param.get())).collect::<Result<Vec<_>, _>>()?;
    let mut statement = db.prepare_cached(sql)?;
    if statement.is_explain() == 1 {
        let why = "EXPLAIN shows addresses in the enclave; use EXPLAIN QUERY PLAN";
        return Err(Error::BadRequest(why.into()).into());
    }
    let was_in_transaction = !db.is_autocommit();
    let is_write = !statement.readonly() && is_about_rows(sql);
    let run = || collect(&mut statement, params, &mut effects.bytes);
    let rows = match is_write {
        true => whole_or_not_at_all(db, &mut effects.is_left_open, || {
            sql_changes::restore(db, sql).map(|()| run())?
        }),
        false => run(),
    };
    effects.is_own_transaction = is_write && !was_in_transaction && db.is_autocommit();
    // Some of SQLite's own errors end the transaction, which then refuses every statement.
    let has_ended = || db.is_autocommit() || db.execute_batch("SELECT 1").is_err();
    rows.map_err(|error| {
        if was_in_transaction && !error.in_doubt() && !error.rolled_back() && has_ended() {
            return Error::RolledBack(Box::new(as_failure(error))).into();
        }
        error
    })
}

/// A write keeps its changes if it is abandoned at one of its rows, or meets `ON CONFLICT FAIL`.
fn whole_or_not_at_all<T>(
    db: &Connection,
    is_left_open: &mut bool,
    write: impl FnOnce() -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    let run = |sql, count| {
        let outcome = db.prepare_cached(sql)?.execute([]);
        sql_changes::set_count(db, count);
        outcome
    };
    let is_own_transaction = db.is_autocommit();
    run("SAVEPOINT request", sql_changes::count(db))?;
    let outcome = write().and_then(|rows| Ok(run("RELEASE request", db.changes()).map(|_| rows)?));
    if outcome.is_err() && !db.is_autocommit() {
        let undo = "ROLLBACK TO request; RELEASE request";
        *is_left_open =
            db.execute_batch(if is_own_transaction { "ROLLBACK" } else { undo }).is_err();
        sql_changes::set_count(db, 0);
    }
    outcome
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

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

    #[test]
    fn a_failed_write_that_cannot_be_undone_fails_its_transaction() {
        let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
        let mut db = open(volume.pipelined()).unwrap();
        db.run(|db| db.execute_batch("CREATE TABLE t (v UNIQUE)")).wait().unwrap();
        db.run(|db| db.execute_batch("BEGIN")).wait().unwrap();
        // The text of the undoing is longer, so it fails as if there were no memory left for it.
        let write = "INSERT OR FAIL INTO t VALUES(1),(1)";
        db.run(|db| db.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, write.len() as i32))
            .wait()
            .unwrap();
        let _failed = answer(&mut db, write, Vec::new());
        let commit = db.run(|db| db.execute_batch("COMMIT")).wait();
        assert!(commit.is_err_and(|error| error.rolled_back()), "half of the write is saved");
    }
}
