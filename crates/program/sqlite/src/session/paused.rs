//! A query that has given only its first rows. Nothing else runs on the connection until it has ended.

use super::SqlSession;
use crate::mutex::lock;
use crate::raw::{KeptStatement, Stepped};
use crate::remainder::{BATCH_BYTES, QueryRemainder, SharedRemainder};
use crate::text::StatementKind;
use crate::{Error, Result, SqlErrorKind, Values, code};
use std::sync::{Arc, Mutex, Weak};

pub struct PausedQuery {
    statement: KeptStatement,
    /// Gone once nobody wants the rows.
    remainder: Weak<Mutex<QueryRemainder>>,
    /// An interrupt came while it was paused.
    pub(super) is_interrupted: bool,
}

/// Has a batch or an error vouched for, before the query's reader may see it.
pub trait Confirmation: FnOnce(&mut SqlSession, Result<Values>) -> Result<Values> {}

impl<F: FnOnce(&mut SqlSession, Result<Values>) -> Result<Values>> Confirmation for F {}

impl PausedQuery {
    pub(super) fn new(statement: KeptStatement) -> Self {
        Self { statement, remainder: Weak::new(), is_interrupted: false }
    }

    fn end(self, outcome: Result<()>) {
        self.statement.0.reset();
        if let Some(remainder) = self.remainder.upgrade() {
            lock(&remainder).outcome = Some(outcome);
        }
    }
}

impl SqlSession {
    /// For the reader of the query that this call has left paused, if it has.
    pub fn take_remainder(&mut self) -> Option<SharedRemainder> {
        let (paused, remainder) = (self.paused.as_mut()?, SharedRemainder::default());
        paused.remainder = Arc::downgrade(&remainder);
        Some(remainder)
    }

    pub fn has_paused(&self, remainder: &SharedRemainder) -> bool {
        self.paused.as_ref().is_some_and(|it| it.remainder.as_ptr() == Arc::as_ptr(remainder))
    }

    /// Gives the paused query's reader its next batch.
    pub fn next_batch(&mut self, confirmed: impl Confirmation) {
        self.hand_over(BATCH_BYTES, confirmed);
    }

    /// Makes way for another call, by giving it all the rest.
    pub fn finish_paused(&mut self, confirmed: impl Confirmation) {
        self.drop_unwanted();
        if self.paused.is_some() {
            self.hand_over(usize::MAX, confirmed);
            self.trace = Default::default();
        }
    }

    fn hand_over(&mut self, pause_at: usize, confirmed: impl Confirmation) {
        let paused = self.paused.as_mut().expect("a query is paused");
        // Nothing else may tell the reader of an end, since only what is confirmed may reach it.
        let reader = std::mem::take(&mut paused.remainder);
        let batch = self.go_on(pause_at);
        let batch = confirmed(self, batch);
        if let Some(remainder) = reader.upgrade() {
            let mut remainder = lock(&remainder);
            let outcome = batch.map(|rows| remainder.rows.append(rows));
            remainder.outcome = self.paused.is_none().then_some(outcome);
        }
        self.paused.iter_mut().for_each(|paused| paused.remainder = reader.clone());
    }

    fn go_on(&mut self, pause_at: usize) -> Result<Values> {
        let paused = self.paused.as_ref().expect("a query is paused");
        let (statement, is_interrupted) = (paused.statement.clone(), paused.is_interrupted);
        let (mut rows, max_size) = (Values::default(), self.options.max_result_bytes);
        let outcome = self.attempt(false, |_| match is_interrupted {
            true => Err(Error::sqlite(code::INTERRUPT)),
            false => statement.0.go_on(&mut rows, max_size, pause_at),
        });
        if matches!(outcome, Ok(Stepped::Paused)) {
            return Ok(rows);
        }
        statement.0.reset();
        self.paused = None;
        self.conclude(&StatementKind::Query, outcome.map(|_| rows))
    }

    /// Ends a paused query whose reader has gone.
    pub fn drop_unwanted(&mut self) {
        if let Some(unwanted) = self.paused.take_if(|it| it.remainder.strong_count() == 0) {
            unwanted.end(Ok(()));
            let context = self.db.context();
            let _of_its_aggregates = (context.take_failure(), context.take_reason());
            if !self.is_open() {
                self.db.roll_back();
            }
        }
    }

    pub(super) fn abort_paused(&mut self) {
        let why = "the query's connection was closed, or its transaction failed, before this row was fetched";
        self.paused
            .take()
            .into_iter()
            .for_each(|it| it.end(Err(SqlErrorKind::Closed.because(why))));
    }
}
