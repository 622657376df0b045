//! What `EXPLAIN` tells of a statement, with the views, triggers and indexes that it brings in.

mod in_place;

use crate::api::Connection;
use crate::sql_text::{is_update, mentions};
use in_place::{ExplainedStep, is_in_place};

/// `BINARY`, `NOCASE`, `RTRIM`, and the name under which the connection holds its guard.
const OWN_COLLATIONS: usize = 4;

/// A statement that runs none of the program's functions, collations or virtual tables, so that
/// nothing it reads gets out before it ends.
#[derive(Debug, Clone, Copy)]
pub struct SelfContained {
    pub has_triggers: bool,
    /// See [`in_place`].
    pub is_in_place: bool,
    /// It looks for a row with the same rowid as its own.
    pub checks_rowid: bool,
    pub checks_unique: bool,
    /// Its table is `AUTOINCREMENT`.
    pub has_sequence: bool,
    /// It reads a table that it does not write, other than the sequence, as for a foreign key.
    pub reads_other_table: bool,
}

impl SelfContained {
    /// `None` also if that cannot be told.
    pub fn examine(connection: Connection, sql: &[u8]) -> Option<Self> {
        // Explaining a write resets the count that this function returns.
        if mentions(sql, "changes") {
            return None;
        }
        let (mut program, mut functions) = (Vec::new(), Vec::new());
        connection.query(&[b"EXPLAIN ", sql].concat(), |row| {
            let opcode = row.text(1).to_vec();
            if matches!(&opcode[..], b"Function" | b"PureFunc" | b"AggStep" | b"AggStep1") {
                let name = row.text(5).rsplitn(2, |&byte| byte == b'(').last();
                functions.push(name.unwrap_or_default().to_vec());
            }
            program.push(ExplainedStep { opcode, operands: [2, 3, 4].map(|at| row.integer(at)) });
        })?;
        let count = |opcodes: &[&str]| {
            program
                .iter()
                .filter(|it| opcodes.iter().any(|name| name.as_bytes() == it.opcode))
                .count()
        };
        let has_sequence = count(&["MemMax"]) > 0;
        let found = Self {
            has_triggers: count(&["Program"]) > 0,
            is_in_place: is_update(sql) && is_in_place(&program),
            checks_rowid: count(&["NotExists"]) > 0,
            checks_unique: count(&["NoConflict"]) > 0,
            has_sequence,
            reads_other_table: count(&["OpenRead", "ReopenIdx"]) > usize::from(has_sequence),
        };
        let is_self_contained = count(&["VOpen", "VBegin", "VUpdate"]) == 0
            && are_built_in(connection, &functions)?
            && connection.count_rows(b"PRAGMA collation_list")? == OWN_COLLATIONS;
        is_self_contained.then_some(found)
    }
}

fn are_built_in(connection: Connection, functions: &[Vec<u8>]) -> Option<bool> {
    if functions.is_empty() {
        return Some(true);
    }
    let (mut is_listed, mut are_built_in) = (false, true);
    connection.query(b"PRAGMA function_list", |row| {
        is_listed = true;
        let is_used = || functions.iter().any(|name| name.eq_ignore_ascii_case(row.text(0)));
        are_built_in &= row.text(1) == b"1" || !is_used();
    })?;
    Some(is_listed && are_built_in)
}
