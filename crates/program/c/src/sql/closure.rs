//! Closures. The program's code runs between two calls and not inside one, and nothing belongs to a
//! thread. So a closure may be suspended, change threads, or be left by `longjmp`.

use super::tg_sql;
use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, lock};
use crate::memory::{bad_argument, place};
use std::ptr::{null_mut, without_provenance};
use std::sync::Mutex;
use tallyguard_sqlite::{Closure, Connection, Error, SqlErrorKind, Withheld};

/// A connection's closure in progress, with the handle of its `tx`.
#[derive(Default)]
pub(super) struct OpenClosure(Mutex<Option<(usize, Closure)>>);

impl OpenClosure {
    /// Rolls it back, if there is one.
    pub fn give_up(&self) -> Result<(), Error> {
        let open = lock(&self.0).as_ref().map(|(handle, closure)| (*handle, closure.tx().clone()));
        open.map_or(Ok(()), |(handle, tx)| self.take(handle, &tx).map(drop))
    }

    /// Uses up the handle of `tx`, unless one of its own SQL functions is asking.
    fn take(&self, handle: usize, tx: &Connection) -> Result<Option<Closure>, Error> {
        // A negative value changes no limit.
        match tx.limit(0, -1) {
            Err(error) if error.sql_kind() == Some(SqlErrorKind::Reentered) => return Err(error),
            _ => handles::free(without_provenance::<tg_sql>(handle)),
        }
        Ok(lock(&self.0).take_if(|(open, _)| *open == handle).map(|(_, closure)| closure))
    }
}

/// Takes the write lock, and begins a closure: one transaction whose calls, on `tx`, wait for nothing.
/// Closures on many connections share their syncs. It is refused inside a transaction.
///
/// What `tx` gives, even an error, is not true until the closure's end has vouched for it, so let
/// nothing out before then. Until that end it keeps the lock, and calls on `db` wait for it.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_begin(
    db: *mut tg_sql,
    tx: *mut *mut tg_sql,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("tx", tx, null_mut())?;
            let open = handles::get(db)?;
            let closure = open.db.start_closure()?;
            *handle =
                handles::issue(tg_sql { db: closure.tx().clone(), closure: open.closure.clone() });
            *lock(&open.closure.0) = Some((handle.addr(), closure));
            Ok(())
        })
    }
}

fn end(tx: *mut tg_sql, how: fn(Closure) -> Withheld<()>) -> Result<(), CallFailure> {
    let open = handles::get(tx)?;
    if !open.db.is_tx() {
        let why = "this is a connection, and no `tx` of tg_sql_begin; run COMMIT or ROLLBACK on it";
        return Err(bad_argument(why).into());
    }
    let closure = open.closure.take(tx.addr(), &open.db)?;
    Ok(how(closure.ok_or_else(|| bad_argument("the closure has ended"))?).wait()?)
}

/// Commits a closure, and returns TG_OK once that is acked. What `tx` gave is then true.
/// It ends the closure and uses `tx` up even if it fails. A failure of the volume is always in doubt.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_commit(tx: *mut tg_sql, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || end(tx, Closure::commit)) }
}

/// Like tg_sql_commit, but it rolls back. What `tx` gave is true only if this returns TG_OK.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_abort(tx: *mut tg_sql, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || end(tx, Closure::abort)) }
}

/// Ends a closure whose work has returned `code`, and left any details in `error`. It commits after
/// TG_OK. Otherwise it aborts, and then returns `code`, unless the mesh cannot vouch for that failure.
///
///     if (!(code = tg_sql_begin(db, &tx, &error))) code = tg_sql_end(tx, work(tx, &error), &error);
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sql_end(
    tx: *mut tg_sql,
    code: tg_code,
    error: *mut tg_error,
) -> tg_code {
    if code == tg_code::TG_OK {
        return unsafe { tg_sql_commit(tx, error) };
    }
    match unsafe { tg_sql_abort(tx, error) } {
        tg_code::TG_OK => {}
        failure => return failure,
    }
    // The work may have done anything before the volume failed it.
    if let Some(error) = unsafe { error.as_mut() }
        && (code.is_failure_of_volume()
            || (code == tg_code::TG_BAD_REQUEST && error.sqlite_code == 0))
    {
        (error.in_doubt, error.rolled_back) = (true, false);
    }
    code
}
