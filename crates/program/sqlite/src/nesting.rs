//! The transaction and the savepoints that the program has opened. They outlast SQLite's own, so
//! that a statement which was meant for a failed transaction cannot commit by itself.
//!
//! A program may repeat or skip whatever was refused. So if an inner savepoint shares the outermost
//! one's name, no refused `RELEASE` is known to be the last, and none ends the transaction.

use crate::text::StatementKind;

#[derive(Debug, Clone, Default)]
pub struct Nesting {
    is_begun: bool,
    savepoints: Vec<String>,
    /// The program may still have an inner savepoint of the outermost one's name.
    has_namesake: bool,
    /// Beside that, a `RELEASE` was refused which by count is the outermost one's.
    is_held_open: bool,
}

impl Nesting {
    pub fn is_open(&self) -> bool {
        self.is_begun || self.is_held_open || !self.savepoints.is_empty()
    }

    /// Whether the program is outside the failed transaction, unless it has repeated a `RELEASE`.
    pub fn is_over_by_count(&self) -> bool {
        self.is_held_open && self.savepoints.is_empty()
    }

    /// Whether such a statement ends a failed transaction, though it is refused.
    pub fn is_surely_ended_by(&self, kind: &StatementKind) -> bool {
        self.is_committed_by(kind) && (*kind == StatementKind::Commit || !self.has_namesake)
    }

    /// Whether such a statement commits the open transaction.
    pub fn is_committed_by(&self, kind: &StatementKind) -> bool {
        match kind {
            StatementKind::Commit => self.is_open(),
            StatementKind::Release(name) => {
                !self.is_begun && !self.is_held_open && self.find(name) == Some(0)
            }
            _ => false,
        }
    }

    /// Whether such a statement may leave something that no rollback undoes.
    pub fn lasts(&self, kind: &StatementKind) -> bool {
        self.is_committed_by(kind) || kind.may_change() && !self.is_open()
    }

    /// Follows a statement that has succeeded.
    pub fn follow(&mut self, kind: &StatementKind) {
        match kind {
            StatementKind::Begin => self.is_begun |= !self.is_open(),
            _ if self.is_committed_by(kind) || *kind == StatementKind::Rollback => {
                *self = Self::default()
            }
            StatementKind::Savepoint(name) => {
                self.has_namesake |= self.savepoints.first() == Some(name);
                self.savepoints.push(name.clone())
            }
            StatementKind::Release(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at)
            }
            StatementKind::RollbackTo(name) if let Some(at) = self.find(name) => {
                self.savepoints.truncate(at + 1)
            }
            _ => {}
        }
    }

    /// Follows a statement that a failed transaction has refused or skipped, short of ending that.
    pub fn follow_refused(&mut self, kind: &StatementKind) {
        if !self.is_surely_ended_by(kind) && *kind != StatementKind::Rollback {
            self.is_held_open |= self.is_committed_by(kind);
            self.follow(kind);
        }
    }

    /// A call has succeeded, so the program knows which savepoints are left.
    pub fn note_success(&mut self) {
        let is_shared = |name: &String| self.find(name) != Some(0);
        self.has_namesake = self.savepoints.first().is_some_and(is_shared);
    }

    /// Becomes `later`, but takes no success for told.
    pub fn catch_up_with(&mut self, later: &Self) {
        let has_namesake = later.has_namesake || self.has_namesake && later.is_open();
        *self = Self { has_namesake, ..later.clone() };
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
