//! FTS indexes the text of a real number, and a SQLite with other digits makes other words of that.

use super::{is_lasting, true_outcome, under_lock};
use crate::raw::{Database, RawStatement, real_to_text};
use crate::text::Tokens;
use crate::{Result, SqlErrorKind, ValueRef, Values, code};
use tallyguard_sdk::Code;

const ALL: &str = "SELECT name, sql, name || '_segdir' IN names FROM main.sqlite_schema
    WHERE type = 'table' AND rootpage = 0
        AND (name || '_idx' IN names OR name || '_segdir' IN names)";

/// Rebuilds the tables that need it. Returns false if one is left for a later launch.
pub fn check_all(db: &Database) -> Result<bool> {
    let mut are_sound = true;
    for words in WordIndex::all(db)? {
        // FTS calls functions by name in its own statements.
        let rebuild = || db.with_built_in_functions(|| words.rebuild_if_wrong(db));
        let outcome = true_outcome(db, words.depends_on_digits(db))
            .and_then(|depends| if depends { under_lock(db, rebuild) } else { Ok(()) });
        // A table that cannot be rebuilt is left as a plain SQLite would leave it.
        match outcome {
            Err(error) if is_lasting(&error) => {}
            Err(error)
                if error.code() == Code::TooLarge
                    || error.sql_kind() == Some(SqlErrorKind::Callback) =>
            {
                are_sound = false
            }
            outcome => outcome?,
        }
    }
    Ok(are_sound)
}

struct WordIndex {
    name: String,
    /// Its rows may be another table's, of which the program can have indexed whatever it likes.
    may_be_external: bool,
    is_before_fts5: bool,
}

impl WordIndex {
    fn all(db: &Database) -> Result<Vec<Self>> {
        let names = "WITH names AS (SELECT name FROM main.sqlite_schema)";
        let all = db.query(&format!("{names} {ALL}"), &[])?;
        let read = |row| Self {
            name: text(&all, row, 0),
            may_be_external: has_content_option(&text(&all, row, 1)),
            is_before_fts5: all.get(row, 2) == Some(ValueRef::Integer(1)),
        };
        let is_fts = |row: &usize| text(&all, *row, 1).to_ascii_lowercase().contains("fts");
        Ok((0..all.len()).filter(is_fts).map(read).collect())
    }

    fn depends_on_digits(&self, db: &Database) -> Result<bool> {
        let rows =
            RawStatement::prepare(db, &format!("SELECT * FROM main.{}", quoted(&self.name)))?;
        rows.has_value(
            |it| matches!(it, ValueRef::Real(it) if real_to_text(it, 15) != real_to_text(it, 17)),
        )
    }

    fn rebuild_if_wrong(&self, db: &Database) -> Result<()> {
        let digits = db.float_digits();
        let others = if digits == 15 { 17 } else { 15 };
        if self.is_sound(db, digits)? || self.may_be_external && !self.is_sound(db, others)? {
            return Ok(());
        }
        let table = quoted(&self.name);
        db.query(&format!("INSERT INTO main.{table} ({table}) VALUES ('rebuild')"), &[]).map(drop)
    }

    /// Whether it has just the words that its rows give with so many digits.
    fn is_sound(&self, db: &Database, digits: i32) -> Result<bool> {
        let (table, own) = (quoted(&self.name), db.float_digits());
        let check = match self.is_before_fts5 {
            true => format!("({table}) VALUES ('integrity-check')"),
            false => format!("({table}, rank) VALUES ('integrity-check', 1)"),
        };
        db.set_float_digits(digits);
        let outcome = db.query(&format!("INSERT INTO main.{table} {check}"), &[]);
        db.set_float_digits(own);
        match outcome {
            Err(error) if error.primary_code() == Some(code::CORRUPT) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}

/// FTS5 takes any beginning of an option's name for it.
fn has_content_option(sql: &str) -> bool {
    let mut pairs = Tokens(sql).zip(Tokens(sql).skip(1));
    pairs.any(|(name, next)| next == "=" && "content".starts_with(&name.to_ascii_lowercase()))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn text(rows: &Values, row: usize, column: usize) -> String {
    match rows.get(row, column) {
        Some(ValueRef::Text(bytes)) => String::from_utf8_lossy(bytes).into_owned(),
        _ => String::new(),
    }
}
