//! Statements of transactions that are known in advance, and so can share one gate.

use super::call::pass;
use crate::gate::Gate;
use crate::nesting::Outlook;
use crate::session::SqlSession;
use crate::text::StatementKind;
use crate::{Connection, Error, Output, Result, SqlErrorKind, Value, ValueRef};

impl Connection {
    /// Runs statements in order, each as [`Self::run`] would, and waits for the mesh once. It is for
    /// a server whose client has sent them without waiting for answers. So an error stops none of
    /// the later ones, not even a `COMMIT`. Every outcome is confirmed, even that of a `BEGIN`, so a
    /// client may take any success as the ack of its earlier writes.
    ///
    /// It stops before a statement that is no part of a transaction, which [`Self::submit`] can
    /// take, and once the results are large. It gives the outcome of each that it has run. If the
    /// mesh does not answer, they are all in doubt if any was a commit, or else rolled back.
    ///
    /// A failed transaction that has nested its outermost savepoint's name needs a `ROLLBACK`. But once
    /// each savepoint has had its `RELEASE`, queries are answered, so that the client can see what is saved.
    pub fn run_together<'a>(
        &self,
        statements: impl IntoIterator<Item = (&'a str, Vec<Value>)>,
    ) -> Result<Vec<Result<Output>>> {
        if self.is_tx() {
            return Err(
                SqlErrorKind::Transaction.because("a closure's statements share a gate already")
            );
        }
        let mut session = self.enter()?;
        let mut outlook = Outlook::new(session.nesting().clone());
        let is_alive = self.check_alive().is_ok();
        let (mut outcomes, mut bytes) = (Vec::new(), 0);
        for (sql, parameters) in statements {
            let kind = StatementKind::of(sql);
            let is_lone = !outlook.nesting.is_open() && !kind.is_control();
            if is_lone || bytes > session.max_result_bytes() {
                break;
            }
            let (parameters, mut output) =
                (parameters.iter().map(ValueRef::from), Output::default());
            let run = |it: &mut SqlSession| {
                it.execute(&kind, sql, &parameters.collect::<Vec<_>>(), &mut output)
            };
            let mut outcome = match kind {
                StatementKind::Query if session.nesting().is_over_by_count() => {
                    session.beside_failure(run)
                }
                _ => run(&mut session),
            };
            bytes += output.values.size();
            if session.trace.tells {
                outlook.follow(&kind);
            } else {
                // No data has had a say yet, so the session's own state can be shown.
                outlook.nesting.catch_up_with(session.nesting());
            }
            let is_open = outlook.nesting.is_open();
            outlook.was_open |= is_open;
            // The volume has failed a `BEGIN`, and what was sent behind it must not commit alone.
            if is_open && !session.is_open() && matches!(outcome, Err(Error::Volume(_))) {
                outcome = outcome.map_err(|cause| {
                    session.fail_as(outlook.nesting.clone(), cause.clone());
                    cause.undone()
                });
            }
            // If the gate fails after all, the outlook takes the place of what this notes.
            if outcome.is_ok() {
                session.note_success();
            }
            outcomes.push(outcome.map(|()| output));
        }
        let gate = Gate::after(&session, &self.shared.released, outlook.may_last && is_alive);
        if let Err(error) = pass(&mut session, gate, outlook) {
            outcomes.fill(Err(error));
        }
        session.tell(outcomes.last().and_then(|last| last.as_ref().err()));
        Ok(outcomes)
    }
}
