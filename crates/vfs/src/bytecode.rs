//! What `EXPLAIN` tells of a statement, with the views, triggers and indexes that it brings in.

use crate::api::Connection;
use crate::sql_text::mentions;

/// `BINARY`, `NOCASE`, `RTRIM`, and the name under which the connection holds its guard.
const OWN_COLLATIONS: usize = 4;

/// A statement that runs none of the program's functions, collations or virtual tables, so that
/// nothing it reads gets out before it ends.
#[derive(Debug, Clone, Copy, Default)]
pub struct SelfContained {
    pub has_triggers: bool,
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
        let (mut found, mut functions, mut has_virtual_table) =
            (Self::default(), Vec::new(), false);
        let mut tables_read = 0;
        connection.query(&[b"EXPLAIN ", sql].concat(), |row| match row.text(1) {
            b"Program" => found.has_triggers = true,
            b"NotExists" => found.checks_rowid = true,
            b"NoConflict" => found.checks_unique = true,
            b"MemMax" => found.has_sequence = true,
            b"OpenRead" | b"ReopenIdx" => tables_read += 1,
            b"VOpen" | b"VBegin" | b"VUpdate" => has_virtual_table = true,
            b"Function" | b"PureFunc" | b"AggStep" | b"AggStep1" => {
                let call = row.text(5);
                let name = call.rsplitn(2, |&byte| byte == b'(').last().unwrap_or_default();
                functions.push(name.to_vec());
            }
            _ => {}
        })?;
        found.reads_other_table = tables_read > u32::from(found.has_sequence);
        let is_self_contained = !has_virtual_table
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
