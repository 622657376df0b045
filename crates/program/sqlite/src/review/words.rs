//! FTS indexes the text of a real number, and a SQLite with other digits makes other words of that.

use super::{fails_the_statement, is_lasting, true_outcome, under_lock, with_progress};
use crate::raw::{Database, RawStatement, real_to_text};
use crate::text::{Tokens, unquoted};
use crate::{Error, Result, ValueRef, Values, code};
use std::ffi::{CStr, CString};

const ALL: &str = "SELECT name, sql, name || '_segdir' IN names FROM main.sqlite_schema
    WHERE type = 'table' AND rootpage = 0
        AND (name || '_idx' IN names OR name || '_segdir' IN names)";

pub struct WordIndex {
    pub name: CString,
    /// The other table that may have its rows, of which the program can have indexed whatever it likes.
    content: Option<CString>,
    is_before_fts5: bool,
}

impl WordIndex {
    pub fn all(db: &Database) -> Result<Vec<Self>> {
        let names = "WITH names AS (SELECT name FROM main.sqlite_schema)";
        let all = db.query(&format!("{names} {ALL}"), &[])?;
        let read = |row| Self {
            name: CString::new(text(&all, row, 0)).unwrap_or_default(),
            content: content_option(&text(&all, row, 1)),
            is_before_fts5: all.get(row, 2) == Some(ValueRef::Integer(1)),
        };
        let is_fts = |row: &usize| text(&all, *row, 1).to_ascii_lowercase().contains("fts");
        Ok((0..all.len()).filter(is_fts).map(read).collect())
    }

    /// Why the table must stay set aside, if it must. An error is for the program's statement to fail with.
    pub fn failure_to_check(&self, db: &Database) -> Result<Option<Error>> {
        match self.check(db) {
            Err(error) if fails_the_statement(&error) => Err(error),
            outcome => Ok(outcome.err()),
        }
    }

    fn check(&self, db: &Database) -> Result<()> {
        let may_differ = match true_outcome(db, self.depends_on_digits(db)) {
            // It is contentless, or its content is gone, so its words are all that it has.
            Err(error) if is_lasting(&error) && self.lacks_content(db) => false,
            outcome => outcome?,
        };
        if may_differ {
            // FTS calls functions by name in its own statements.
            under_lock(db, || db.with_built_in_functions(|| self.rebuild_if_wrong(db)))?;
        }
        with_progress(db, |_, progress| progress.note_checked(&self.name))
    }

    fn lacks_content(&self, db: &Database) -> bool {
        self.content.as_ref().is_some_and(|table| !db.has_name(table))
    }

    /// A view or a generated column may itself make text of a number, or choose its rows by such text.
    fn depends_on_digits(&self, db: &Database) -> Result<bool> {
        let own = db.float_digits();
        let differs = self.hash_rows(db, 15).and_then(|it| Ok(it != self.hash_rows(db, 17)?));
        db.set_float_digits(own);
        differs
    }

    /// Of the text that FTS would index with so many digits.
    fn hash_rows(&self, db: &Database, digits: i32) -> Result<blake3::Hash> {
        db.set_float_digits(digits);
        let (all, mut hasher) =
            (format!("SELECT rowid, * FROM main.{}", quoted(&self.name)), blake3::Hasher::new());
        let mut add = |bytes: &[u8]| _ = hasher.update(&bytes.len().to_le_bytes()).update(bytes);
        RawStatement::prepare(db, &all)?.for_each_value(|value| match value {
            ValueRef::Null => add(b""),
            ValueRef::Integer(it) => add(it.to_string().as_bytes()),
            ValueRef::Real(it) => add(real_to_text(it, digits).as_ref()),
            ValueRef::Text(it) | ValueRef::Blob(it) => add(it),
        })?;
        Ok(hasher.finalize())
    }

    fn rebuild_if_wrong(&self, db: &Database) -> Result<()> {
        let digits = db.float_digits();
        let others = if digits == 15 { 17 } else { 15 };
        if self.is_sound(db, digits)? || self.content.is_some() && !self.is_sound(db, others)? {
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
fn content_option(sql: &str) -> Option<CString> {
    let tokens = Vec::from_iter(Tokens(sql));
    let is_it = |it: &&[&str]| it[1] == "=" && "content".starts_with(&it[0].to_ascii_lowercase());
    CString::new(unquoted(tokens.windows(3).find(is_it)?[2])).ok()
}

fn quoted(name: &CStr) -> String {
    format!("\"{}\"", name.to_string_lossy().replace('"', "\"\""))
}

fn text(rows: &Values, row: usize, column: usize) -> String {
    match rows.get(row, column) {
        Some(ValueRef::Text(bytes)) => String::from_utf8_lossy(bytes).into_owned(),
        _ => String::new(),
    }
}
