//! The transaction and the savepoints that the program has opened. They outlast SQLite's own, so
//! that a statement which was meant for a failed transaction cannot commit by itself.

use crate::text::Kind;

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
    pub fn is_committed_by(&self, kind: &Kind) -> bool {
        match kind {
            Kind::Commit => self.is_open(),
            Kind::Release(name) => !self.is_begun && self.find(name) == Some(0),
            _ => false,
        }
    }

    /// Whether such a statement may leave something that no rollback undoes.
    pub fn lasts(&self, kind: &Kind) -> bool {
        let is_change = matches!(kind, Kind::Write | Kind::Explain | Kind::Other);
        self.is_committed_by(kind) || is_change && !self.is_open()
    }

    /// Follows a statement that has succeeded.
    pub fn follow(&mut self, kind: &Kind) {
        match kind {
            Kind::Begin => self.is_begun |= !self.is_open(),
            Kind::Commit | Kind::Rollback => *self = Self::default(),
            Kind::Savepoint(name) => self.savepoints.push(name.clone()),
            Kind::Release(name) if let Some(at) = self.find(name) => self.savepoints.truncate(at),
            Kind::RollbackTo(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at + 1)
            }
            _ => {}
        }
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.savepoints.iter().rposition(|open| open == name)
    }
}
