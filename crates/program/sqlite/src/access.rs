//! Who may use a connection's session: one call at a time, and during a closure only its `tx`.

use crate::code;
use crate::gate::Released;
use crate::mutex::lock;
use crate::patience::Patience;
use crate::queue::{GrantedTurn, TurnQueue};
use crate::raw::is_in_child;
use crate::session::SqlSession;
use crate::{ChangeCounts, Result, SqlErrorKind};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_sdk::{Volume, check_process};

/// What all handles of one connection share.
pub struct SharedConnection {
    pub volume: Volume,
    pub patience: Arc<Patience>,
    pub released: Arc<Released>,
    /// As the last finished call left it.
    pub is_in_transaction: AtomicBool,
    /// Whether that transaction, or the closure's, has failed.
    pub has_failed: AtomicBool,
    /// The counters as the closure in progress has left them, for its `tx` alone.
    withheld_counts: [AtomicU64; 3],
    /// The number of the closure in progress, or 0.
    pub closure: AtomicU64,
    turns: Arc<TurnQueue>,
    /// The thread that has the session locked, or 0.
    thread: AtomicUsize,
    /// None once it is closed.
    session: Mutex<Option<SqlSession>>,
}

/// The session, for one call.
pub struct Access<'a> {
    shared: &'a SharedConnection,
    session: MutexGuard<'a, Option<SqlSession>>,
    /// None for a call on a `tx`, whose closure has it.
    turn: Option<GrantedTurn>,
}

fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

impl SharedConnection {
    pub fn new(volume: Volume, patience: Arc<Patience>, session: SqlSession) -> Self {
        Self {
            volume,
            patience,
            released: Arc::default(),
            is_in_transaction: false.into(),
            has_failed: false.into(),
            withheld_counts: Default::default(),
            closure: 0.into(),
            turns: Arc::default(),
            thread: 0.into(),
            session: Some(session).into(),
        }
    }

    /// Starts a call, on the `tx` of the closure with this number if there is one. A query may still be paused.
    pub fn enter(&self, closure: Option<u64>) -> Result<Access<'_>> {
        // Asking the kernel each time would cost a load a quarter of its time.
        if is_in_child() {
            check_process()?;
        }
        if self.thread.load(Relaxed) == this_thread() {
            let why = "a function or a collation cannot call its own connection";
            return Err(SqlErrorKind::Reentered.because(why));
        }
        let turn = closure.is_none().then(|| self.take_turn()).transpose()?;
        let session = lock(&self.session);
        let Some(open) = &*session else {
            return Err(SqlErrorKind::Closed.because("Cannot operate on a closed database."));
        };
        if open.closure.as_ref().map(|(number, _)| *number) != closure {
            return Err(SqlErrorKind::Closed.because("this tx has outlived its closure"));
        }
        self.thread.store(this_thread(), Relaxed);
        let mut access = Access { shared: self, session, turn };
        access.start_call();
        Ok(access)
    }

    /// Ends a paused query whose reader has gone, unless a call is running. The next call would.
    pub fn tidy_if_idle(&self) {
        if check_process().is_ok()
            && let Ok(mut session) = self.session.try_lock()
        {
            // An aggregate of the program's may be dropped.
            self.thread.store(this_thread(), Relaxed);
            session.iter_mut().for_each(SqlSession::drop_unwanted);
            self.thread.store(0, Relaxed);
        }
    }

    pub fn withheld_counts(&self) -> ChangeCounts {
        let [changes, total_changes, rowid] =
            self.withheld_counts.each_ref().map(|it| it.load(Relaxed));
        ChangeCounts { changes, total_changes, last_insert_rowid: rowid as i64 }
    }

    /// Another call always ends, but a closure may be waiting for this one.
    fn take_turn(&self) -> Result<GrantedTurn> {
        let gives_up =
            |waited| self.closure.load(Relaxed) != 0 && waited >= self.patience.timeout();
        self.turns.acquire(gives_up).ok_or_else(|| {
            SqlErrorKind::Sqlite(code::BUSY).because(
                "database is locked: a closure has this connection, and its body must use its argument",
            )
        })
    }
}

impl Drop for SharedConnection {
    fn drop(&mut self) {
        // A child of `fork` may have any lock in a held state.
        if check_process().is_err() {
            std::mem::forget(self.session.get_mut().map(Option::take));
        }
    }
}

impl Access<'_> {
    /// Gives the connection to a new closure, and returns its number.
    pub fn start_closure(&mut self) -> u64 {
        static LAST: AtomicU64 = AtomicU64::new(0);
        let number = LAST.fetch_add(1, Relaxed) + 1;
        self.closure = self.turn.take().map(|turn| (number, turn));
        self.db.context().is_withheld.set(true);
        self.shared.closure.store(number, SeqCst);
        number
    }

    /// Takes the connection back from its closure, for the rest of this call.
    pub fn end_closure(&mut self) {
        self.turn = self.closure.take().map(|(_, turn)| turn);
        self.db.context().is_withheld.set(false);
        self.shared.closure.store(0, SeqCst);
    }

    /// Rolls back, and drops the program's functions.
    pub fn close(mut self) {
        self.end();
        *self.session = None;
    }
}

impl Deref for Access<'_> {
    type Target = SqlSession;

    fn deref(&self) -> &SqlSession {
        self.session.as_ref().expect("no access is given to a closed connection")
    }
}

impl DerefMut for Access<'_> {
    fn deref_mut(&mut self) -> &mut SqlSession {
        self.session.as_mut().expect("no access is given to a closed connection")
    }
}

impl Drop for Access<'_> {
    fn drop(&mut self) {
        let shared = self.shared;
        let has_closure = self.session.as_ref().is_some_and(|it| it.closure.is_some());
        if has_closure && shared.closure.load(SeqCst) != 0 {
            let ChangeCounts { changes, total_changes, last_insert_rowid } = self.db.counts();
            let counts = [changes, total_changes, last_insert_rowid as u64];
            shared
                .withheld_counts
                .iter()
                .zip(counts)
                .for_each(|(kept, it)| kept.store(it, Relaxed));
        } else {
            // One of this call's own functions has dropped the closure.
            if has_closure {
                self.end_closure();
                self.end();
            }
            shared
                .is_in_transaction
                .store(self.session.as_ref().is_some_and(SqlSession::is_open), Relaxed);
        }
        let has_failed = self.session.as_ref().is_some_and(|it| it.failure().is_some());
        shared.has_failed.store(has_failed, Relaxed);
        shared.thread.store(0, Relaxed);
    }
}
