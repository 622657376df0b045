//! Bulk loads: the inserts of a transaction that need no confirmation, as no stored row decides
//! how they end.
//!
//! The first insert of each shape is confirmed. It has told the table's last rowid, so more of that
//! shape tell nothing if they check no key, or if the table holds only the program's new rows.

use super::Guard;
use crate::api::Connection;
use crate::bytecode::SelfContained;
use crate::sql_text::ValuesInsert;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Loads {
    /// The shapes that are known to change only their own table, and whether they tell nothing.
    shapes: BTreeMap<Vec<u8>, bool>,
    /// The text of the last insert that told nothing, and how many rows it has.
    last: Option<(Vec<u8>, u32)>,
    /// It is examined only if another insert follows. By then SQLite has checked its schema.
    first: Option<FirstInsert>,
}

struct FirstInsert {
    sql: Vec<u8>,
    insert: ValuesInsert,
    changes_before: u32,
}

impl Loads {
    /// How many rows `sql` has, if it is the last insert again.
    pub fn repeated_rows(&self, sql: &[u8]) -> Option<u32> {
        self.last.as_ref().filter(|(last, _)| last == sql).map(|(_, rows)| *rows)
    }
}

impl FirstInsert {
    /// Whether more of its shape tell nothing. `None` if it may have changed another table.
    fn examine(&self, connection: Connection) -> Option<bool> {
        let inserted = connection.total_changes().wrapping_sub(self.changes_before);
        let code = SelfContained::examine(connection, &self.sql).filter(|it| !it.has_triggers)?;
        // A rowid that the program chose has told nothing of the next one in the sequence.
        if inserted != self.insert.rows
            || code.reads_other_table
            || code.checks_rowid && code.has_sequence
        {
            return Some(false);
        }
        // Several rows could have replaced each other, and so hide a stored row from this count.
        let count = [b"SELECT 1 FROM ", &self.insert.table[..], b" LIMIT 2"].concat();
        let is_only_row = || inserted == 1 && connection.count_rows(&count) == Some(1);
        Some(!code.checks_rowid && !code.checks_unique || is_only_row())
    }
}

impl Guard {
    /// A write inside `BEGIN` starts. Returns how many rows it has, if it goes on with a load.
    pub(super) fn rows_to_load(&self, sql: &[u8]) -> Option<u32> {
        // Any other write ends every load, as it could move stored rows into a load's table.
        let mut loads = std::mem::take(&mut self.transaction.borrow_mut().loads);
        let insert = ValuesInsert::parse(sql)?;
        if let Some(first) = loads.first.take() {
            match self.run_own(|connection| first.examine(connection)).0 {
                Some(tells_nothing) => drop(loads.shapes.insert(first.insert.shape, tells_nothing)),
                None => loads.shapes.clear(),
            }
        }
        let known = loads.shapes.get(&insert.shape).copied();
        let rows = (known == Some(true)).then_some(insert.rows);
        loads.last = rows.map(|rows| (sql.to_vec(), rows));
        let changes_before = self.connection().total_changes();
        loads.first =
            known.is_none().then(|| FirstInsert { sql: sql.to_vec(), insert, changes_before });
        self.transaction.borrow_mut().loads = loads;
        rows
    }

    pub(super) fn end_loads(&self) {
        self.transaction.borrow_mut().loads = Loads::default();
    }
}
