//! `PRAGMA foreign_keys` in a transaction that a framework has begun, where SQLite would ignore it.
//!
//! An `OFF` suspends the keys until the next `ON`, or until its transaction ends. It lasts longer
//! only if that commits, and Python's `sqlite3` would have them off too. So the keys may be on where
//! the program counts on their being off, and there a cascade is refused.
//! journal/foreign-keys-in-sqlalchemy.md has the reasons.

use crate::raw::Database;
use crate::text::{self, StatementKind};

/// What a connection knows of keys that were on until a framework's transaction turned them off.
#[derive(Default)]
pub struct KeySuspension {
    /// No `ON` has followed.
    is_asked_for: bool,
    /// `sqlite3` would have obeyed an `OFF`, and no `ON` since.
    holds_in_sqlite3: bool,
    transaction: Option<FrameworkTransaction>,
}

struct FrameworkTransaction {
    began_with_keys: bool,
    is_begun_in_sqlite3: bool,
}

impl KeySuspension {
    /// If it `is_lazy`, `sqlite3` would begin this transaction only at its first write.
    pub fn begin(&mut self, db: &Database, is_lazy: bool) {
        self.transaction = Some(FrameworkTransaction {
            began_with_keys: db.has_foreign_keys(),
            is_begun_in_sqlite3: !is_lazy,
        });
    }

    /// Follows any statement of the connection, once it is prepared.
    pub fn follow(&mut self, db: &Database, sql: &str, has_savepoints: bool) {
        let Some(transaction) = &mut self.transaction else {
            let is_pending = self.is_asked_for || self.holds_in_sqlite3;
            if is_pending && !db.is_in_transaction() && text::foreign_keys_setting(sql).is_some() {
                *self = Self::default();
            }
            return;
        };
        transaction.is_begun_in_sqlite3 |= !has_savepoints && text::starts_with_a_write(sql);
        let sqlite3_obeys = !transaction.is_begun_in_sqlite3 && !has_savepoints;
        let Some(is_on) = text::foreign_keys_setting(sql) else { return };
        if self.is_asked_for || db.has_foreign_keys() || is_on && sqlite3_obeys {
            db.set_foreign_keys(is_on);
            self.is_asked_for = !is_on;
            if sqlite3_obeys {
                self.holds_in_sqlite3 = !is_on;
            }
        }
    }

    /// Follows the end of any transaction.
    pub fn end(&mut self, db: &Database, has_committed: bool) {
        let Some(transaction) = self.transaction.take() else { return };
        let lasts = self.holds_in_sqlite3 && (has_committed || !transaction.began_with_keys);
        if self.is_asked_for && !lasts {
            db.set_foreign_keys(true);
        }
    }

    /// Whether such a statement must fail if a key's action could change rows.
    ///
    /// For a write this turns true only as the keys go on, at which SQLite prepares each one again.
    pub fn refuses_actions(&self, kind: &StatementKind) -> bool {
        match kind {
            StatementKind::Write => self.is_asked_for && self.holds_in_sqlite3,
            // A `DROP TABLE` that rebuilds a table never means to cascade.
            _ => self.is_asked_for || self.holds_in_sqlite3,
        }
    }
}
