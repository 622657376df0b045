//! Replaces the wrong entries of one index, through what SQLite calls an imposter table.

use super::index::{ComputedIndex, quoted};
use crate::raw::{Database, RawStatement};
use crate::{Result, ValueRef, Values};
use std::collections::HashMap;

const IMPOSTER: &str = r#""tallyguard's index""#;
/// A transaction commits once it has changed this much, far below the limit on one.
const BATCH_BYTES: usize = 16 << 20;
/// About how much is changed between two looks at the transaction's size.
const STRIDE_BYTES: usize = 4 << 20;
/// What mending a row may change beside its entries: a largest page for each.
const ROW_BYTES: usize = 128 << 10;

pub fn mend(db: &Database, index: &ComputedIndex) -> Result<()> {
    if index.lacks_rowid {
        note_change(db, index);
        return db.query(&format!("REINDEX main.{}", quoted(&index.name)), &[]).map(drop);
    }
    as_table(db, index, || replace_entries(db, index).inspect_err(|_| db.roll_back()))
}

/// Whether two entries share a key that is `UNIQUE`. A search would stop at the first of them.
pub fn has_duplicates(db: &Database, index: &ComputedIndex) -> Result<bool> {
    let Some(columns) = index.unique_columns else { return Ok(false) };
    let key = Vec::from_iter((0..columns).map(|at| format!("c{at}")));
    let sql = format!(
        "SELECT 1 FROM main.{IMPOSTER} WHERE {} NOTNULL GROUP BY {} HAVING count(*) > 1 LIMIT 1",
        key.join(" NOTNULL AND "),
        key.join(", "),
    );
    as_table(db, index, || Ok(!db.query(&sql, &[])?.is_empty()))
}

fn as_table<T>(
    db: &Database,
    index: &ComputedIndex,
    body: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (mut columns, mut key) = (Vec::new(), Vec::new());
    for (at, column) in index.columns.iter().enumerate() {
        columns.push(format!("c{at} COLLATE {}", quoted(&column.collation)));
        key.push(format!("c{at} {}", if column.is_descending { "DESC" } else { "ASC" }));
    }
    let (columns, key) = (columns.join(", "), key.join(", "));
    let table = format!("CREATE TABLE {IMPOSTER} ({columns}, PRIMARY KEY ({key})) WITHOUT ROWID");
    db.with_imposter(index.root_page, &table, body)
}

fn replace_entries(db: &Database, index: &ComputedIndex) -> Result<()> {
    let each = |part: fn(usize) -> String, joint| {
        (0..index.columns.len()).map(part).collect::<Vec<_>>().join(joint)
    };
    let stored =
        format!("SELECT {} FROM main.{IMPOSTER}", each(|at| format!("c{at} COLLATE BINARY"), ", "));
    let missing = db.query(&format!("{} EXCEPT {stored}", index.entries), &[])?;
    let wrong = db.query(&format!("{stored} EXCEPT {}", index.entries), &[])?;
    if missing.is_empty() && wrong.is_empty() {
        return Ok(());
    }
    note_change(db, index);

    let delete =
        format!("DELETE FROM main.{IMPOSTER} WHERE {}", each(|at| format!("c{at} IS ?"), " AND "));
    let insert = format!("INSERT INTO main.{IMPOSTER} VALUES ({})", each(|_| "?".into(), ", "));
    let (delete, insert) =
        (RawStatement::prepare(db, &delete)?, RawStatement::prepare(db, &insert)?);
    // It gives the size of the entry. Under `PRAGMA count_changes` these statements have a row.
    let run = |statement: &RawStatement, entries: &Values, at: Option<usize>| {
        let Some(at) = at else { return Ok(0) };
        let entry: Vec<_> = entries.row(at).collect();
        let size = |value: &ValueRef<'_>| match value {
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len(),
            _ => 0,
        };
        let done = statement.run(&entry, &mut Values::default(), usize::MAX, false);
        done.map(|()| entry.iter().map(size).sum())
    };
    let (hold, mut unflushed) = (&db.context().hold, 0);
    db.query("BEGIN", &[])?;
    for (old, new) in pairs(index, &wrong, &missing) {
        unflushed += ROW_BYTES + run(&delete, &wrong, old)? + run(&insert, &missing, new)?;
        if unflushed < STRIDE_BYTES {
            continue;
        }
        unflushed = 0;
        db.flush_cache()?;
        if hold.borrow().uncommitted_bytes() > BATCH_BYTES {
            db.query("COMMIT", &[])?;
            hold.borrow_mut().start_statement()?;
            db.query("BEGIN", &[])?;
        }
    }
    db.query("COMMIT", &[]).map(drop)
}

fn note_change(db: &Database, index: &ComputedIndex) {
    let hold = &db.context().hold;
    let provenance = hold.borrow().provenance();
    hold.borrow()
        .amend_stamp(|stamp| (stamp.is_checked, stamp.is_mended) = (false, !index.has_stand_in));
    let mut known = provenance.known();
    known.checked.remove(&index.name);
    known.without_duplicates.remove(&index.name);
    known.changes += 1;
}

/// Each row's old entry and its new one, which change in one transaction. So even a half mended index
/// has one entry for each row, which a connection that cannot compute it may still count.
fn pairs(
    index: &ComputedIndex,
    wrong: &Values,
    missing: &Values,
) -> Vec<(Option<usize>, Option<usize>)> {
    let row_of = |entries: &Values, at| {
        let key = entries.row(at).zip(&index.columns).filter(|(_, column)| column.names_row);
        // A real column's whole numbers are stored as integers.
        let plain = key.map(|(value, _)| match value {
            ValueRef::Real(real) if real == real as i64 as f64 => ValueRef::Integer(real as i64),
            other => other,
        });
        format!("{:?}", plain.collect::<Vec<_>>())
    };
    let mut old: HashMap<_, _> = (0..wrong.len()).map(|at| (row_of(wrong, at), at)).collect();
    let replaced: Vec<_> =
        (0..missing.len()).map(|at| (old.remove(&row_of(missing, at)), Some(at))).collect();
    let mut is_replaced = vec![false; wrong.len()];
    replaced.iter().filter_map(|(old, _)| *old).for_each(|at| is_replaced[at] = true);
    let removed = (0..wrong.len()).filter(|at| !is_replaced[*at]).map(|at| (Some(at), None));
    removed.chain(replaced).collect()
}
