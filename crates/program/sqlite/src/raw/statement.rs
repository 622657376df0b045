//! A prepared statement, which runs from its start to its end before any other does.

use super::api::{self, RawValue, STATIC, Stmt, TRANSIENT, UTF8};
use super::{Database, slice_of, string_of};
use crate::code;
use crate::{Column, Error, Result, SqlErrorKind, ValueRef, Values};
use std::cell::RefCell;
use std::ffi::c_int;
use std::ptr::{null, null_mut};
use std::rc::Rc;
use std::sync::Arc;

const STATUS_REPREPARE: c_int = 5;

pub struct RawStatement {
    db: Database,
    raw: *mut Stmt,
    /// With the number of times that SQLite had prepared it again.
    columns: RefCell<Option<(c_int, Arc<[Column]>)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stepped {
    Paused,
    Done,
}

/// A statement that its connection keeps.
#[derive(Clone)]
pub struct KeptStatement(pub Rc<RawStatement>);

// SAFETY: as for `Database`.
unsafe impl Send for KeptStatement {}

impl RawStatement {
    /// `sql` is exactly one statement.
    pub fn prepare(db: &Database, sql: &str) -> Result<Self> {
        let length = sql.len().try_into().map_err(|_| Error::sqlite(code::TOOBIG))?;
        let (mut raw, mut rest) = (null_mut(), null());
        // SAFETY: SQLite copies the text, and leaves `rest` inside it.
        let used = unsafe {
            let start = sql.as_ptr().cast();
            let result = api::tgs_prepare_v3(db.raw(), start, length, 0, &mut raw, &mut rest);
            db.adopt_busy_timeout();
            db.check(result)?;
            rest.offset_from_unsigned(start)
        };
        // SAFETY: it has just been prepared.
        let statement = unsafe { Self::own(db, raw) };
        if raw.is_null() || used < sql.len() {
            return Err(SqlErrorKind::Text.because("SQLite does not take this for one statement"));
        }
        Ok(statement)
    }

    /// The same for a statement of the program's, whose pragmas must keep to the rule of settings.
    pub fn prepare_for_program(db: &Database, sql: &str) -> Result<Self> {
        db.context().settings.is_watching.set(true);
        let prepared = Self::prepare(db, sql);
        db.context().settings.is_watching.set(false);
        prepared
    }

    /// # Safety
    /// `raw` is null, or a statement of `db` that nothing else owns.
    pub(super) unsafe fn own(db: &Database, raw: *mut Stmt) -> Self {
        Self { db: db.clone(), raw, columns: RefCell::default() }
    }

    /// A digest of the built-in functions' names under which it calls the program's own, or 0.
    pub fn stand_ins(&self) -> u32 {
        // SAFETY: the statement lives.
        unsafe { api::tgs_stand_ins(self.raw) }
    }

    /// Runs a query, and keeps none of its rows.
    pub fn for_each_value(self, mut each: impl FnMut(ValueRef<'_>)) -> Result<()> {
        // SAFETY: no value outlives its row, and the statement ends with this call.
        unsafe {
            loop {
                match api::tgs_step(self.raw) {
                    code::DONE => return Ok(()),
                    code::ROW => {}
                    result => return Err(self.db.error(result)),
                }
                for at in 0..api::tgs_column_count(self.raw) {
                    let value = value_of(api::tgs_column_value(self.raw, at));
                    each(value.ok_or_else(|| Error::sqlite(code::NOMEM))?);
                }
            }
        }
    }

    fn may_write(&self) -> bool {
        // SAFETY: the statement lives.
        unsafe { api::tgs_stmt_readonly(self.raw) == 0 }
    }

    pub fn writes_main(&self) -> bool {
        // SAFETY: the statement lives.
        unsafe { api::tgs_writes_main(self.raw) != 0 }
    }

    /// Adds its rows to `rows`, and fails if that takes them past `max_size`.
    /// `is_enclosed` says that the caller undoes a write that has failed.
    pub fn run(
        &self,
        parameters: &[ValueRef<'_>],
        rows: &mut Values,
        max_size: usize,
        is_enclosed: bool,
    ) -> Result<()> {
        // SAFETY: the parameters are unbound before their borrow ends.
        let outcome = unsafe { self.bind(parameters, STATIC) }
            .and_then(|()| self.step_until(rows, max_size, is_enclosed, usize::MAX));
        self.reset();
        outcome.map(drop)
    }

    /// Like [`Self::run`], but a query pauses at `pause_at` bytes of rows. It must then go on, or be reset.
    pub fn start(
        &self,
        parameters: &[ValueRef<'_>],
        rows: &mut Values,
        max_size: usize,
        pause_at: usize,
    ) -> Result<Stepped> {
        // SAFETY: SQLite copies the parameters.
        unsafe { self.bind(parameters, TRANSIENT) }.inspect_err(|_| self.reset())?;
        self.go_on(rows, max_size, if self.may_write() { usize::MAX } else { pause_at })
    }

    pub fn go_on(&self, rows: &mut Values, max_size: usize, pause_at: usize) -> Result<Stepped> {
        let outcome = self.step_until(rows, max_size, false, pause_at);
        if !matches!(outcome, Ok(Stepped::Paused)) {
            self.reset();
        }
        outcome
    }

    pub fn reset(&self) {
        // SAFETY: the statement lives.
        unsafe {
            api::tgs_reset(self.raw);
            api::tgs_clear_bindings(self.raw);
        }
    }

    unsafe fn bind(&self, parameters: &[ValueRef<'_>], keeping: isize) -> Result<()> {
        let (wanted, given) =
            (unsafe { api::tgs_bind_parameter_count(self.raw) }, parameters.len());
        if wanted as usize != given {
            return Err(SqlErrorKind::Parameters.because(format!(
                "Incorrect number of bindings supplied. The current statement uses {wanted}, and \
                 there are {given} supplied."
            )));
        }
        parameters.iter().zip(1..).try_for_each(|(value, at)| {
            self.db.check(unsafe {
                match *value {
                    ValueRef::Null => api::tgs_bind_null(self.raw, at),
                    ValueRef::Integer(integer) => api::tgs_bind_int64(self.raw, at, integer),
                    ValueRef::Real(real) => api::tgs_bind_double(self.raw, at, real),
                    ValueRef::Text(text) => api::tgs_bind_text64(
                        self.raw,
                        at,
                        start_of(text),
                        text.len() as u64,
                        keeping,
                        UTF8,
                    ),
                    ValueRef::Blob(bytes) => api::tgs_bind_blob64(
                        self.raw,
                        at,
                        start_of(bytes),
                        bytes.len() as u64,
                        keeping,
                    ),
                }
            })
        })
    }

    fn step_until(
        &self,
        rows: &mut Values,
        max_size: usize,
        is_enclosed: bool,
        pause_at: usize,
    ) -> Result<Stepped> {
        self.db.context().running.set(self.raw);
        // SAFETY: the statement lives, and has its parameters.
        let outcome = unsafe { self.step(rows, max_size, is_enclosed, pause_at) };
        self.db.context().running.set(null_mut());
        outcome
    }

    unsafe fn step(
        &self,
        rows: &mut Values,
        max_size: usize,
        is_enclosed: bool,
        pause_at: usize,
    ) -> Result<Stepped> {
        loop {
            match unsafe { api::tgs_step(self.raw) } {
                code::DONE => return Ok(Stepped::Done),
                code::ROW => {}
                result => return Err(self.db.error(result)),
            }
            if let Err(error) = unsafe { self.copy_row(rows, max_size) } {
                // A write that is reset at one of its rows keeps its changes.
                if self.may_write() && !is_enclosed {
                    self.db.context().fail(error.clone());
                }
                return Err(error);
            }
            self.db.context().stop_if_due();
            if rows.size() >= pause_at {
                return Ok(Stepped::Paused);
            }
        }
    }

    unsafe fn copy_row(&self, rows: &mut Values, limit: usize) -> Result<()> {
        for at in 0..unsafe { api::tgs_column_count(self.raw) } {
            let value = unsafe { value_of(api::tgs_column_value(self.raw, at)) };
            rows.push(value.ok_or_else(|| Error::sqlite(code::NOMEM))?);
            if rows.size() > limit {
                let found = std::mem::take(rows).size();
                return Err(tallyguard_sdk::Error::TooLarge { what: "answer", found, limit }.into());
            }
        }
        rows.end_row();
        Ok(())
    }

    /// Those of its last run, unless it has none.
    pub fn columns(&self) -> Option<Arc<[Column]>> {
        // SAFETY: the statement lives, and its names are copied at once.
        let count = Some(unsafe { api::tgs_column_count(self.raw) }).filter(|count| *count > 0)?;
        let version = unsafe { api::tgs_stmt_status(self.raw, STATUS_REPREPARE, 0) };
        let column = |at| unsafe {
            Column {
                name: string_of(api::tgs_column_name(self.raw, at)).unwrap_or_default(),
                declared_type: string_of(api::tgs_column_decltype(self.raw, at)),
            }
        };
        let all = || (0..count).map(column).collect();
        let mut known = self.columns.borrow_mut();
        known.take_if(|(at, _)| *at != version);
        Some(known.get_or_insert_with(|| (version, all())).1.clone())
    }
}

impl Database {
    /// Runs one of the engine's own statements.
    pub fn query(&self, sql: &str, parameters: &[ValueRef<'_>]) -> Result<Values> {
        let mut rows = Values::default();
        RawStatement::prepare(self, sql)?
            .run(parameters, &mut rows, usize::MAX, false)
            .map(|()| rows)
    }
}

impl Drop for RawStatement {
    fn drop(&mut self) {
        // SAFETY: it is not used again, and null is allowed.
        unsafe { api::tgs_finalize(self.raw) };
    }
}

/// An empty slice may point anywhere, and SQLite can look at a text's first byte.
pub(super) fn start_of(bytes: &[u8]) -> *const u8 {
    if bytes.is_empty() { c"".as_ptr().cast() } else { bytes.as_ptr() }
}

/// None if there is no memory to convert it.
///
/// # Safety
/// The result must not outlive the row or the call that `raw` belongs to.
pub(super) unsafe fn value_of<'a>(raw: *mut RawValue) -> Option<ValueRef<'a>> {
    unsafe {
        match api::tgs_value_type(raw) {
            1 => Some(ValueRef::Integer(api::tgs_value_int64(raw))),
            2 => Some(ValueRef::Real(api::tgs_value_double(raw))),
            3 => {
                let start = api::tgs_value_text(raw);
                (!start.is_null())
                    .then(|| ValueRef::Text(slice_of(start, api::tgs_value_bytes(raw))))
            }
            4 => {
                let is_empty = api::tgs_value_bytes(raw) == 0;
                let start = api::tgs_value_blob(raw);
                (is_empty || !start.is_null())
                    .then(|| ValueRef::Blob(slice_of(start, api::tgs_value_bytes(raw))))
            }
            _ => Some(ValueRef::Null),
        }
    }
}
