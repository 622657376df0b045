//! What SQLite's callbacks share with the call in progress. It belongs to one connection.

use super::api::{Db, Stmt, tgs_has_deleted_and_shrunk, tgs_interrupt, tgs_writes_main};
use super::set_aside::IndexesAside;
use crate::Error;
use crate::code;
use crate::patience::Patience;
use crate::settings::SettingsGuard;
use crate::storage::Hold;
use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::sync::Arc;

pub struct Context {
    pub hold: RefCell<Hold>,
    pub patience: Arc<Patience>,
    /// A closure's body runs. So callbacks wait for nothing, and nothing may commit.
    pub is_withheld: Cell<bool>,
    /// The call is to write to the sealed database without a statement.
    pub expects_write: Cell<bool>,
    pub settings: SettingsGuard,
    pub(super) db: Cell<*mut Db>,
    /// Null between statements.
    pub(super) running: Cell<*mut Stmt>,
    pub(super) set_aside: RefCell<IndexesAside>,
    /// A statement has been refused for an index that is set aside.
    pub has_met_set_aside: Cell<bool>,
    /// A failure that SQLite may drop, or leave half undone. Nothing commits while it is here.
    failure: RefCell<Option<Error>>,
    /// A reason for the error that SQLite has been told to give.
    reason: RefCell<Option<Error>>,
}

impl Context {
    pub(super) fn new(hold: Hold, patience: Arc<Patience>) -> Self {
        Self {
            hold: hold.into(),
            patience,
            is_withheld: false.into(),
            expects_write: false.into(),
            settings: SettingsGuard::default(),
            db: Cell::default(),
            running: Cell::default(),
            set_aside: RefCell::default(),
            has_met_set_aside: false.into(),
            failure: RefCell::default(),
            reason: RefCell::default(),
        }
    }

    /// The statement must fail with `error`, and its transaction with it.
    pub fn fail(&self, error: impl Into<Error>) {
        self.failure.borrow_mut().get_or_insert(error.into());
    }

    /// SQLite is about to fail the statement, and will undo it as usual.
    pub(super) fn explain(&self, error: Error) {
        self.reason.borrow_mut().get_or_insert(error);
    }

    /// It is asked as SQLite locks, since a statement that is prepared again may write elsewhere.
    pub(super) fn is_about_to_write(&self) -> bool {
        // SAFETY: a statement lives while it runs, and null is allowed.
        self.expects_write.get() || unsafe { tgs_writes_main(self.running.get()) } != 0
    }

    /// Whether the transaction has deleted a row, and erased more bytes than it has added.
    pub(super) fn has_deleted_and_shrunk(&self) -> bool {
        // SAFETY: the connection is open while it commits.
        unsafe { tgs_has_deleted_and_shrunk(self.db.get()) != 0 }
    }

    pub(super) fn has_reason(&self) -> bool {
        self.reason.borrow().is_some()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.borrow().is_some() || self.has_reason()
    }

    pub(super) fn refuses_commit(&self) -> bool {
        self.is_withheld.get() || self.has_failed()
    }

    pub fn take_failure(&self) -> Option<Error> {
        self.failure.take()
    }

    pub fn take_reason(&self) -> Option<Error> {
        self.reason.take()
    }

    pub(super) fn code_of(&self, outcome: Result<(), tallyguard_sdk::Error>) -> c_int {
        use tallyguard_sdk::{Error::Unavailable, Stall};
        match outcome {
            Ok(()) => return code::OK,
            // An interrupt ends a write's wait for these.
            Err(Unavailable(Stall::Backlog | Stall::MakingRoom))
                if self.patience.is_interrupted() =>
            {
                self.fail(Error::sqlite(code::INTERRUPT));
            }
            Err(error) => self.fail(error),
        }
        code::IOERR
    }

    /// Has SQLite stop the running statement, if that has failed or is interrupted.
    pub(super) fn stop_if_due(&self) {
        if self.patience.is_interrupted() || self.failure.borrow().is_some() {
            // SAFETY: this is called only while the connection runs a statement.
            unsafe { tgs_interrupt(self.db.get()) }
        }
    }
}
