//! The indexes whose entries are computed, and the query that computes them.

use crate::raw::{Database, RawStatement};
use crate::text::{Tokens, is, unquoted};
use crate::{Result, ValueRef, Values};

// These call no function, since the program may have replaced or removed any.
const ALL: &str = "SELECT list.name, own.tbl_name, own.rootpage, own.sql, tables.sql,
        list.[unique]
    FROM main.sqlite_schema AS tables, pragma_index_list(tables.name, 'main') AS list
    JOIN main.sqlite_schema AS own ON own.type = 'index' AND own.name = list.name
    WHERE tables.type = 'table' AND tables.rootpage > 0 AND (list.partial OR EXISTS (
        SELECT 1 FROM pragma_index_xinfo(list.name, 'main') WHERE cid = -2 OR cid IN (
            SELECT cid FROM pragma_table_xinfo(tables.name, 'main') WHERE hidden = 2)))";

/// A column may have taken some of the rowid's names, or be the rowid.
const COLUMNS: &str = "SELECT part.cid, part.desc, part.coll,
    CASE WHEN part.name NOTNULL THEN part.name ELSE (
        SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
        WHERE column1 COLLATE NOCASE NOT IN (SELECT name FROM pragma_table_xinfo(?2, 'main'))) END,
    part.cid = -1 OR part.cid IN (SELECT cid FROM pragma_table_xinfo(?2, 'main') WHERE pk),
    part.key
    FROM pragma_index_xinfo(?1, 'main') AS part ORDER BY part.seqno";

/// The program's functions that have the name of a built-in one.
const STAND_INS: &str = "SELECT name FROM pragma_function_list WHERE builtin
    INTERSECT SELECT name FROM pragma_function_list WHERE NOT builtin";

pub struct ComputedIndex {
    pub name: String,
    pub root_page: i32,
    pub columns: Vec<IndexColumn>,
    /// Gives the entries that it should have.
    pub entries: String,
    /// Whether it may call a function of the program's that stands in for a built-in one.
    pub has_stand_in: bool,
    /// Columns have taken every name of the rowid, so `entries` has none, and only `REINDEX` mends it.
    pub lacks_rowid: bool,
    /// How many of its first columns no two rows may share, if it is `UNIQUE`.
    pub unique_columns: Option<usize>,
}

pub struct IndexColumn {
    pub collation: String,
    pub is_descending: bool,
    /// Whether it is part of what tells the table's rows apart.
    pub names_row: bool,
}

impl ComputedIndex {
    pub fn all_computed(db: &Database) -> Result<Vec<Self>> {
        let all = db.query(ALL, &[])?;
        (0..all.len()).map(|row| Self::read(db, &all, row)).collect()
    }

    fn read(db: &Database, all: &Values, row: usize) -> Result<Self> {
        let [name, table, sql, table_sql] = [0, 1, 3, 4].map(|column| text(all, row, column));
        let parts = db.query(COLUMNS, &[&name, &table].map(|it| ValueRef::Text(it.as_bytes())))?;
        let (terms, condition) = terms_of(&sql);
        let (mut columns, mut values, mut lacks_rowid) = (Vec::new(), Vec::new(), false);
        for at in 0..parts.len() {
            let is_descending = integer(&parts, at, 1) != 0;
            let value = match terms.get(at) {
                Some(term) if integer(&parts, at, 0) == -2 => {
                    without_order(term, is_descending).into()
                }
                _ if integer(&parts, at, 0) == -1 && text(&parts, at, 3).is_empty() => {
                    lacks_rowid = true;
                    "NULL".into()
                }
                // With its table's name, a missing column cannot pass for a string.
                _ => format!("{}.{}", quoted(&table), quoted(&text(&parts, at, 3))),
            };
            values.push(format!("({value}) COLLATE BINARY"));
            columns.push(IndexColumn {
                collation: text(&parts, at, 2),
                is_descending,
                names_row: integer(&parts, at, 4) != 0,
            });
        }
        let entries = format!(
            "SELECT {} FROM main.{} NOT INDEXED {condition}\n",
            values.join(", "),
            quoted(&table)
        );
        let stand_ins = db.query(STAND_INS, &[])?;
        let is_named = |name: String| {
            Tokens(&sql).chain(Tokens(&table_sql)).any(|it| is(&unquoted(it), &name))
        };
        let has_stand_in = (0..stand_ins.len()).any(|at| is_named(text(&stand_ins, at, 0)));
        let root_page = integer(all, row, 2) as i32;
        let keys = (0..parts.len()).filter(|at| integer(&parts, *at, 5) != 0).count();
        let unique_columns = (integer(all, row, 5) != 0).then_some(keys);
        Ok(Self { name, root_page, columns, entries, has_stand_in, lacks_rowid, unique_columns })
    }

    /// Fails if this connection lacks one of its functions or collations.
    pub fn check_computable(&self, db: &Database) -> Result<()> {
        let order = self
            .columns
            .iter()
            .zip(1..)
            .map(|(it, at)| format!("{at} COLLATE {}", quoted(&it.collation)));
        let sql = format!(
            "SELECT * FROM ({}) ORDER BY {}",
            self.entries,
            order.collect::<Vec<_>>().join(", ")
        );
        RawStatement::prepare(db, &sql).map(drop)
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn integer(rows: &Values, row: usize, column: usize) -> i64 {
    match rows.get(row, column) {
        Some(ValueRef::Integer(integer)) => integer,
        _ => 0,
    }
}

pub fn text(rows: &Values, row: usize, column: usize) -> String {
    match rows.get(row, column) {
        Some(ValueRef::Text(bytes)) => String::from_utf8_lossy(bytes).into_owned(),
        _ => String::new(),
    }
}

/// The terms between the brackets of a `CREATE INDEX`, and the `WHERE` clause after them.
fn terms_of(sql: &str) -> (Vec<&str>, &str) {
    let (mut tokens, mut terms) = (Tokens(sql), Vec::new());
    let (mut depth, mut start, mut end) = (0, 0, 0);
    while let Some(token) = tokens.next() {
        let after = sql.len() - tokens.0.len();
        if depth == 1 && matches!(token, "," | ")") {
            terms.push(&sql[start..end]);
        }
        depth += i32::from(token == "(") - i32::from(token == ")");
        match (depth, token) {
            (0, ")") => break,
            (1, "(" | ",") => start = after,
            _ => {}
        }
        end = after;
    }
    (terms, before_last_token(tokens.0, |_| false))
}

fn without_order(term: &str, is_descending: bool) -> &str {
    before_last_token(term, |last| is_descending || is(last, "ASC"))
}

/// `sql` without any comment at its end, and without its last token if that `is_dropped`.
fn before_last_token(sql: &str, is_dropped: impl FnOnce(&str) -> bool) -> &str {
    let (mut tokens, mut ends, mut last) = (Tokens(sql), [0, 0], "");
    while let Some(token) = tokens.next() {
        (ends, last) = ([ends[1], sql.len() - tokens.0.len()], token);
    }
    &sql[..if is_dropped(last) { ends[0] } else { ends[1] }]
}
