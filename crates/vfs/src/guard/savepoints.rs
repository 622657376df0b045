//! Which `RELEASE` is a commit. Any other that ends its transaction has failed, and rolled it back.

use crate::sql_text::{StatementKind, savepoint_name};

/// The open savepoints of a transaction that began with one, oldest first.
#[derive(Default)]
pub(super) struct SavepointNames(Vec<Vec<u8>>);

impl SavepointNames {
    /// Notes a statement. Returns whether it releases the outermost savepoint.
    pub fn follow(&mut self, kind: StatementKind, sql: &[u8], begins: bool) -> bool {
        if self.0.is_empty() && !begins {
            return false;
        }
        let place = || {
            let name = savepoint_name(sql);
            self.0.iter().rposition(|open| *open == name)
        };
        match kind {
            StatementKind::Savepoint => self.0.push(savepoint_name(sql)),
            StatementKind::RollbackToSavepoint if let Some(at) = place() => self.0.truncate(at + 1),
            // The outermost stays until the transaction has ended, since its release may be busy.
            StatementKind::Release if let Some(at) = place() => {
                self.0.truncate(at.max(1));
                return at == 0;
            }
            _ => {}
        }
        false
    }
}
