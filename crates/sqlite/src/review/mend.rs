//! Replaces the wrong entries of one index, through what SQLite calls an imposter table.

use super::index::{ComputedIndex, quoted};
use crate::raw::{Database, RawStatement};
use crate::{Result, ValueRef, Values};
use std::collections::HashMap;

const IMPOSTER: &str = r#""tallyguard's index""#;
/// A transaction commits once it has changed this much, far below the limit on one.
const BATCH_BYTES: usize = 16 << 20;
/// How many rows are mended between two looks at the transaction's size.
const STRIDE: usize = 32;

pub fn mend(db: &Database, index: &ComputedIndex) -> Result<()> {
    let (mut columns, mut key) = (Vec::new(), Vec::new());
    for (at, column) in index.columns.iter().enumerate() {
        columns.push(format!("c{at} COLLATE {}", quoted(&column.collation)));
        key.push(format!("c{at} {}", if column.is_descending { "DESC" } else { "ASC" }));
    }
    let (columns, key) = (columns.join(", "), key.join(", "));
    let table = format!("CREATE TABLE {IMPOSTER} ({columns}, PRIMARY KEY ({key})) WITHOUT ROWID");
    db.with_imposter(index.root_page, &table, || {
        replace_entries(db, index).inspect_err(|_| db.roll_back())
    })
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
    let hold = &db.context().hold;
    hold.borrow().provenance().known().checked.remove(&index.name);
    hold.borrow()
        .amend_stamp(|stamp| (stamp.is_checked, stamp.is_mended) = (false, !index.has_stand_in));

    let delete =
        format!("DELETE FROM main.{IMPOSTER} WHERE {}", each(|at| format!("c{at} IS ?"), " AND "));
    let insert = format!("INSERT INTO main.{IMPOSTER} VALUES ({})", each(|_| "?".into(), ", "));
    let (delete, insert) =
        (RawStatement::prepare(db, &delete)?, RawStatement::prepare(db, &insert)?);
    let run = |statement: &RawStatement, entries: &Values, at: Option<usize>| {
        let Some(at) = at else { return Ok(()) };
        statement.run(&entries.row(at).collect::<Vec<_>>(), &mut Values::default(), 0, false)
    };
    db.query("BEGIN", &[])?;
    for rows in pairs(index, &wrong, &missing).chunks(STRIDE) {
        for &(old, new) in rows {
            run(&delete, &wrong, old)?;
            run(&insert, &missing, new)?;
        }
        db.flush_cache()?;
        if hold.borrow().uncommitted_bytes() > BATCH_BYTES {
            db.query("COMMIT", &[])?;
            hold.borrow_mut().start_statement()?;
            db.query("BEGIN", &[])?;
        }
    }
    db.query("COMMIT", &[]).map(drop)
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
