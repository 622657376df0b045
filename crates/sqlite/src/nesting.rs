//! The transaction and the savepoints that the program has opened. They outlast SQLite's own, so
//! that a statement which was meant for a failed transaction cannot commit by itself.

use crate::text::StatementKind;

#[derive(Debug, Clone, Default)]
pub struct Nesting {
    is_begun: bool,
    savepoints: Vec<String>,
    /// The name in the last savepoint statement, if that was a `RELEASE` which may have failed.
    released: Option<String>,
    /// An inner savepoint has had the outermost one's name.
    pub has_reused_name: bool,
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
        self.is_committed_by(kind) || kind.may_change() && !self.is_open()
    }

    /// Follows a statement that has succeeded.
    pub fn follow(&mut self, kind: &StatementKind) {
        self.released = None;
        match kind {
            StatementKind::Begin => self.is_begun |= !self.is_open(),
            StatementKind::Commit | StatementKind::Rollback => *self = Self::default(),
            StatementKind::Savepoint(name) => {
                self.has_reused_name =
                    self.is_open() && self.has_reused_name || self.savepoints.first() == Some(name);
                self.savepoints.push(name.clone())
            }
            StatementKind::Release(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at);
                self.released = Some(name.clone());
            }
            StatementKind::RollbackTo(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at + 1)
            }
            _ => {}
        }
    }

    /// Follows a statement that a failed transaction has refused, short of ending that. Savepoints
    /// may share a name, and the `RELEASE` of an inner one must not pass for the outermost's.
    pub fn follow_refused(&mut self, kind: &StatementKind) {
        match kind {
            _ if self.is_committed_by(kind) || *kind == StatementKind::Rollback => {}
            _ if !kind.is_control() || *kind == StatementKind::Begin => {}
            // The program has seen its `RELEASE` fail, and still counts on that savepoint.
            StatementKind::RollbackTo(name) if self.released.as_ref() == Some(name) => {
                self.savepoints.extend(self.released.take())
            }
            _ => self.follow(kind),
        }
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.savepoints.iter().rposition(|open| open == name)
    }
}

/// What a call would do by its text alone. If its gate fails, the program learns only this.
pub struct Outlook {
    /// What would be open after it.
    pub nesting: Nesting,
    /// Whether a failure that is not in doubt has undone a transaction.
    pub was_open: bool,
    /// Whether it could leave anything for good.
    pub may_last: bool,
    /// Whether it would commit a transaction.
    pub commits: bool,
}

impl Outlook {
    pub fn new(nesting: Nesting) -> Self {
        Self { was_open: nesting.is_open(), nesting, may_last: false, commits: false }
    }

    pub fn follow(&mut self, kind: &StatementKind) {
        self.may_last |= self.nesting.lasts(kind);
        self.commits |= self.nesting.is_committed_by(kind);
        self.nesting.follow(kind);
    }
}
