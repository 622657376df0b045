//! The course of every call on a connection: take the session, run, and leave through the gate.

use crate::access::Access;
use crate::gate::{Gate, Withheld};
use crate::nesting::{Nesting, Outlook};
use crate::remainder::SharedRemainder;
use crate::session::SqlSession;
use crate::text::{self, StatementKind};
use crate::{Connection, Error, Result, Values};

/// What a call's text says that it does.
#[derive(Clone, Copy)]
pub enum Plan<'a> {
    One(&'a StatementKind),
    /// The same, after a `BEGIN` if no transaction is open.
    Begun(&'a StatementKind),
    Script(&'a str),
}

impl Plan<'_> {
    fn outlook(self, nesting: Nesting) -> Outlook {
        let mut outlook = Outlook::new(nesting);
        match self {
            Self::One(kind) => outlook.follow(kind),
            Self::Begun(kind) => {
                outlook.follow(&StatementKind::Begin);
                outlook.follow(kind);
            }
            Self::Script(script) => {
                text::statements(script).for_each(|sql| outlook.follow(&StatementKind::of(sql)));
                outlook.may_last = true;
            }
        }
        outlook
    }

    fn is_lone(self, nesting: &Nesting) -> bool {
        !nesting.is_open() && matches!(self, Self::One(kind) if !kind.is_control())
    }
}

impl Connection {
    pub(crate) fn enter(&self) -> Result<Access<'_>> {
        let mut session = self.shared.enter(self.closure)?;
        session.finish_paused(|session, batch| self.confirmed(session, batch));
        Ok(session)
    }

    /// The one way out for a paused query's later rows, and for its error. The gate of its first batch has
    /// vouched for them only if it has since neither taken a snapshot nor written.
    fn confirmed(&self, session: &mut SqlSession, batch: Result<Values>) -> Result<Values> {
        if self.is_tx() {
            return batch.map_err(|it| if session.failure().is_some() { it.doubted() } else { it });
        }
        if batch.is_ok() && !session.db.context().hold.borrow().has_news() {
            return batch;
        }
        let outlook = Plan::One(&StatementKind::Query).outlook(session.nesting().clone());
        let gate = Gate::after(session, &self.shared.released, false);
        pass(session, gate, outlook).and(batch)
    }

    /// Gives `remainder` the next batch of its query, unless that has ended.
    pub(crate) fn resume(&self, remainder: &SharedRemainder) -> Result<()> {
        let mut session = self.shared.enter(self.closure)?;
        if session.has_paused(remainder) {
            session.next_batch(|session, batch| self.confirmed(session, batch));
        }
        Ok(())
    }

    pub(super) fn call<T>(
        &self,
        plan: Plan<'_>,
        work: impl FnOnce(&mut SqlSession) -> Result<T>,
    ) -> Result<T> {
        let mut session = self.enter()?;
        match self.closure {
            // The closure's end is the gate of all that its body was given.
            Some(_) => work(&mut session).map_err(|error| match session.failure() {
                Some(_) => error.doubted(),
                None => error,
            }),
            None => self.call_with(session, plan, work).wait(),
        }
    }

    /// It has waited for the gate, unless the call is a lone statement.
    pub(super) fn call_with<T>(
        &self,
        mut session: Access<'_>,
        plan: Plan<'_>,
        work: impl FnOnce(&mut SqlSession) -> Result<T>,
    ) -> Withheld<T> {
        let before = session.nesting().clone();
        // An instance that has already ended can save nothing.
        let is_alive = self.check_alive().is_ok();
        let was_open = before.is_open();
        let mut result =
            work(&mut session).map_err(|error| of_whole_call(&mut session, was_open, error));
        if session.trace.tells {
            let is_lone = plan.is_lone(&before);
            let outlook = plan.outlook(before);
            let gate = Gate::after(&session, &self.shared.released, outlook.may_last && is_alive);
            if is_lone {
                return Withheld::new(result, Some(gate));
            }
            result = pass(&mut session, gate, outlook).and(result);
        }
        session.tell(result.as_ref().err());
        Withheld::new(result, None)
    }

    /// Fails if this instance knows that it has ended. It asks the mesh nothing.
    pub(crate) fn check_alive(&self) -> Result<()> {
        Ok(self.shared.volume.check_alive()?)
    }
}

/// Waits for the gate. Its failure fails the transaction, so no other call may come between.
pub fn pass(session: &mut SqlSession, gate: Gate, outlook: Outlook) -> Result<()> {
    gate.watch().block_on(gate).map_err(|cause| session.fail_call(outlook, cause))
}

/// A volume's error with no flag says that the call did nothing, so it must tell of the call's
/// earlier statements too.
fn of_whole_call(session: &mut SqlSession, was_open: bool, mut error: Error) -> Error {
    if error.sql_kind().is_some() {
        return error;
    }
    if session.trace.has_run && (was_open || session.is_open()) {
        error = session.fail(error);
    }
    let has_sent = session.db.context().hold.borrow().sent_bytes().is_some();
    if session.trace.has_lasted || has_sent { error.doubted() } else { error }
}
