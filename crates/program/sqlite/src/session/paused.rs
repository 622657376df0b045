//! A query that has given only its first rows. Nothing else runs on the connection until it has ended.

use super::SqlSession;
use crate::mutex::lock;
use crate::raw::{KeptStatement, Stepped};
use crate::remainder::{BATCH_BYTES, QueryRemainder, SharedRemainder};
use crate::text::StatementKind;
use crate::{Error, Result, SqlErrorKind, Values};
use std::sync::{Arc, Mutex, Weak};

pub struct PausedQuery {
    statement: KeptStatement,
    /// Gone once nobody wants the rows.
    remainder: Weak<Mutex<QueryRemainder>>,
}

impl PausedQuery {
    pub(super) fn new(statement: KeptStatement) -> Self {
        Self { statement, remainder: Weak::new() }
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

    /// The paused query's next batch, and whether that is its last.
    pub fn next_batch(&mut self) -> Result<(Values, bool)> {
        self.go_on(BATCH_BYTES)
    }

    fn go_on(&mut self, pause_at: usize) -> Result<(Values, bool)> {
        let statement = self.paused.as_ref().expect("a query is paused").statement.clone();
        let (mut rows, max_size) = (Values::default(), self.options.max_result_bytes);
        let outcome = self.attempt(false, |_| statement.0.go_on(&mut rows, max_size, pause_at));
        if matches!(outcome, Ok(Stepped::Paused)) {
            return Ok((rows, false));
        }
        statement.0.reset();
        self.paused = None;
        match outcome {
            Ok(_) => self.follow(&StatementKind::Query).map(|()| (rows, true)),
            Err((error, is_fatal)) => Err(self.after_error(&StatementKind::Query, error, is_fatal)),
        }
    }

    /// Makes way for another call. `confirmed` has an error vouched for, before the query's reader may see it.
    pub fn finish_paused(&mut self, confirmed: impl FnOnce(&mut Self, Error) -> Error) {
        self.drop_unwanted();
        let Some(remainder) = self.paused.as_ref().and_then(|it| it.remainder.upgrade()) else {
            return;
        };
        let outcome = self.go_on(usize::MAX).map_err(|error| confirmed(self, error));
        let mut remainder = lock(&remainder);
        remainder.outcome = Some(outcome.map(|(rows, _)| remainder.rows.append(rows)));
        self.trace = Default::default();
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
