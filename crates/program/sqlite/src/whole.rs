//! Writes that keep nothing if they fail. SQLite's own keep their earlier rows under `OR FAIL`.

use crate::raw::Database;
use crate::{ChangeCounts, Result};

/// Runs `write` inside a savepoint. Outside a transaction, the caller rolls back after an error.
pub fn whole_or_not_at_all(db: &Database, write: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_inside = db.is_in_transaction();
    unseen(db, "SAVEPOINT tallyguard")?;
    write().and_then(|()| unseen(db, "RELEASE tallyguard")).inspect_err(|error| {
        let undo =
            || unseen(db, "ROLLBACK TO tallyguard").and_then(|()| unseen(db, "RELEASE tallyguard"));
        if is_inside && db.is_in_transaction() && undo().is_err() {
            db.context().fail(error.clone());
        }
        db.set_counts(ChangeCounts { changes: 0, ..db.counts() });
    })
}

/// Has FTS write the words that it keeps in memory until a commit.
pub fn flush_words(db: &Database) -> Result<()> {
    if db.is_in_transaction() { whole_or_not_at_all(db, || Ok(())) } else { Ok(()) }
}

/// FTS empties its buffer at a savepoint, with statements that overwrite the counts.
fn unseen(db: &Database, sql: &str) -> Result<()> {
    let before = db.counts();
    let outcome = db.query(sql, &[]).map(drop);
    db.set_counts(ChangeCounts { total_changes: db.counts().total_changes, ..before });
    outcome
}
