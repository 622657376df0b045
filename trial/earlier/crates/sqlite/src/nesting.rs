//! The transaction and the savepoints that the program has opened. They outlast SQLite's own, so
//! that a statement which was meant for a failed transaction cannot commit by itself.

use crate::text::StatementKind;

#[derive(Debug, Clone, Default)]
pub struct Nesting {
    is_begun: bool,
    savepoints: Vec<String>,
}

impl Nesting {
    pub fn is_open(&self) -> bool {
        self.is_begun || !self.savepoints.is_empty()
    }

    /// Whether such a statement commits the open transaction.
    pub fn is_committed_by(&self, kind: &StatementKind) -> bool {
        match kind {
            StatementKind::Commit => self.is_open(),
            StatementKind::Release(name) => !self.is_begun && self.find(name) == Some(0),
            _ => false,
        }
    }

    /// Whether such a statement may leave something that no rollback undoes.
    pub fn lasts(&self, kind: &StatementKind) -> bool {
        let is_change =
            matches!(kind, StatementKind::Write | StatementKind::Explain | StatementKind::Other);
        self.is_committed_by(kind) || is_change && !self.is_open()
    }

    /// Follows a statement that has succeeded.
    pub fn follow(&mut self, kind: &StatementKind) {
        match kind {
            StatementKind::Begin => self.is_begun |= !self.is_open(),
            StatementKind::Commit | StatementKind::Rollback => *self = Self::default(),
            StatementKind::Savepoint(name) => self.savepoints.push(name.clone()),
            StatementKind::Release(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at)
            }
            StatementKind::RollbackTo(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at + 1)
            }
            _ => {}
        }
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.savepoints.iter().rposition(|open| open == name)
    }
}
