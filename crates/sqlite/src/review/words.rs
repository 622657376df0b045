//! FTS indexes the text of a real number, and a SQLite with other digits makes other words of that.

use super::index::{integer, quoted, text};
use crate::raw::Database;
use crate::text::Tokens;
use crate::{Result, ValueRef, code};

const ALL: &str = "SELECT name, sql, name || '_segdir' IN names FROM main.sqlite_schema
    WHERE type = 'table' AND rootpage = 0
        AND (name || '_idx' IN names OR name || '_segdir' IN names)";

pub struct WordIndex {
    pub name: String,
    /// Its rows may be another table's, of which the program can have indexed whatever it likes.
    may_be_external: bool,
    is_before_fts5: bool,
}

impl WordIndex {
    pub fn all(db: &Database) -> Result<Vec<Self>> {
        let names = "WITH names AS (SELECT name FROM main.sqlite_schema)";
        let all = db.query(&format!("{names} {ALL}"), &[])?;
        let read = |row| Self {
            name: text(&all, row, 0),
            may_be_external: has_content_option(&text(&all, row, 1)),
            is_before_fts5: integer(&all, row, 2) != 0,
        };
        let is_fts = |row: &usize| text(&all, *row, 1).to_ascii_lowercase().contains("fts");
        Ok((0..all.len()).filter(is_fts).map(read).collect())
    }

    pub fn depends_on_digits(&self, db: &Database) -> Result<bool> {
        let columns = "SELECT name FROM pragma_table_info(?, 'main')";
        let columns = db.query(columns, &[ValueRef::Text(self.name.as_bytes())])?;
        let differs = |row| {
            let it = quoted(&text(&columns, row, 0));
            format!("typeof({it}) = 'real' AND format('%!.15g', {it}) <> format('%!.17g', {it})")
        };
        let any = Vec::from_iter((0..columns.len()).map(differs)).join(" OR ");
        let sql = format!("SELECT 1 FROM main.{} WHERE {any} LIMIT 1", quoted(&self.name));
        Ok(!db.query(&sql, &[])?.is_empty())
    }

    pub fn mend(&self, db: &Database) -> Result<()> {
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
