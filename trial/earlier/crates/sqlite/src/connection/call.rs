//! The course of every call on a connection: take the session, run, and leave through the gate.

use crate::access::Access;
use crate::gate::{Gate, Withheld};
use crate::nesting::Nesting;
use crate::session::SqlSession;
use crate::text::{self, StatementKind};
use crate::{Connection, Error, Result};

/// What a call's text says that it does.
#[derive(Clone, Copy)]
pub enum Plan<'a> {
    One(&'a StatementKind),
    /// The same, after a `BEGIN` if no transaction is open.
    Begun(&'a StatementKind),
    Script(&'a str),
}

impl Plan<'_> {
    /// What would be open after the whole call, and whether it could have left anything for good.
    fn outlook(self, mut nesting: Nesting) -> (Nesting, bool) {
        if let Self::Begun(_) = self {
            nesting.follow(&StatementKind::Begin);
        }
        let may_last = match self {
            Self::One(kind) | Self::Begun(kind) => {
                let may_last = nesting.lasts(kind);
                nesting.follow(kind);
                may_last
            }
            Self::Script(script) => {
                text::statements(script).for_each(|sql| nesting.follow(&StatementKind::of(sql)));
                true
            }
        };
        (nesting, may_last)
    }

    fn is_lone(self, nesting: &Nesting) -> bool {
        !nesting.is_open() && matches!(self, Self::One(kind) if !kind.is_control())
    }
}

impl Connection {
    pub(crate) fn enter(&self) -> Result<Access<'_>> {
        self.shared.enter(self.closure)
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
        let commits = matches!(plan, Plan::One(kind) if before.is_committed_by(kind));
        let result =
            work(&mut session).map_err(|error| of_whole_call(&mut session, was_open, error));
        if !session.trace.tells {
            if commits {
                session.note_commit(result.as_ref().err());
            }
            return Withheld::new(result, None);
        }
        let is_lone = plan.is_lone(&before);
        let (after, may_last) = plan.outlook(before);
        let gate = Gate::after(&session, &self.shared.released, may_last && is_alive);
        if is_lone {
            return Withheld::new(result, Some(gate));
        }
        let passed = pass(&mut session, gate, was_open, after);
        let result = passed.and(result);
        if commits {
            session.note_commit(result.as_ref().err());
        }
        Withheld::new(result, None)
    }

    /// Fails if this instance knows that it has ended. It asks the mesh nothing.
    pub(crate) fn check_alive(&self) -> Result<()> {
        Ok(self.shared.volume.read_unconfirmed(|_| ())?)
    }
}

/// Waits for the gate. Its failure fails the transaction, so no other call may come between.
pub fn pass(session: &mut SqlSession, gate: Gate, was_open: bool, after: Nesting) -> Result<()> {
    gate.watch().block_on(gate).map_err(|error| {
        let is_undone = !error.in_doubt() && (was_open || after.is_open());
        session.fail_as(after, error.clone());
        if is_undone { error.undone() } else { error }
    })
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
