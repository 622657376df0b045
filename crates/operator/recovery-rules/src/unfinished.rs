//! A successor that was sent to the nodes, and is not known to have been activated. The next plan
//! either goes on from it, which drops the old logs, or starts from those, which drops it.
//!
//! Neither is done unasked beside a sign of loss in what it would drop. No verdict is kept: only the
//! plans that were sent, and the objections to them.

use crate::directory::{CellDirectory, Objection};
use crate::error::SuccessionError;
use crate::late_logs::tips;
use crate::planning::{PlanOptions, most_founders, saw_more_committed};
use crate::proposal::Proposal;
use crate::seat_offer::SeatOffer;
use std::collections::BTreeSet;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{
    Charter, ReadLog, Recovery, VerifiedCharter, check_intact_logs_suffice, choose_log, is_shut_out,
};
use tallyguard_protocol::ids::{CellId, MachineTag, SeatId};

/// Whether the cell may go on from a successor.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SuccessorVerdict {
    Stands,
    /// These seats could have a sign of loss, and have neither made an offer nor been named.
    Unheard(Vec<SeatId>),
    /// These seats have shown one, now or earlier.
    Objected(Vec<SeatId>),
}

/// Why a plan may not take the place of an earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Setback {
    #[error(
        "the earlier plan {0:.16} read logs that are not on offer now, and that may hold acked writes \
         which these lack. Bring them back. Failing that, add --accept-damage"
    )]
    HoldsLess(CellId),
    #[error(
        "the successor {0:.16} began with logs that are not on offer now, and that may hold acked writes \
         which these lack. Bring them back, or go on from its own logs with `--go-on-from {0}`. No \
         flag drops those while their files are there. Only if a node with that successor's charter \
         has logged that they \"hold no readable log\", move the files with {0:.16} in their names out \
         of its data directory, start it again, and give both `--abandon {0}` and --accept-damage"
    )]
    HoldsLessThanSuccessor(CellId),
    #[error(
        "{0:.16} cannot be abandoned, since it may have served: seat {1} has its logs, and no longer \
         the old ones, which an activation deletes"
    )]
    MayHaveServed(CellId, SeatId),
}

/// None if `offers` show enough logs of `successor` to recover it. Otherwise the silent seats that
/// could make them enough, if any could.
pub fn lack_of_logs(
    successor: &Charter,
    options: &PlanOptions,
    offers: &[SeatOffer],
) -> Option<Vec<SeatId>> {
    // Its activation has deleted the old logs, and its founders may have lost their votes since.
    let (emptied, with_old): (Vec<_>, Vec<_>) =
        offers.iter().partition(|it| it.offer().logs.is_empty());
    if emptied.iter().filter(|it| it.shows_logs_of(successor)).count() > with_old.len() {
        return None;
    }
    let is_silent =
        |seat: &SeatId| !options.without.contains(seat) && offers.iter().all(|it| it.seat != *seat);
    let silent = Vec::from_iter(successor.real_founders().map(|it| it.seat).filter(is_silent));
    let shows = |seat| offers.iter().any(|it| it.seat == seat && it.shows_logs_of(successor));
    let could_help = most_founders(successor, |seat| shows(seat) || silent.contains(&seat));
    (!most_founders(successor, shows)).then_some(if could_help { silent } else { Vec::new() })
}

impl CellDirectory {
    /// The identity to recover, before any log is weighed. A successor that no quorum is known to have
    /// confirmed is taken only if it is beyond doubt.
    pub fn presumed_source(&self, waiver: bool) -> Result<VerifiedCharter, SuccessionError> {
        match &self.confirmation {
            Some(it) if !it.is_complete() && !self.is_beyond_doubt(&it.charter) => {
                Self { confirmation: None, ..self.clone() }.source()
            }
            _ if waiver => self.source_under_waiver(),
            _ => self.source(),
        }
    }

    /// Whether a quorum of the holders has confirmed it, which leaves no way back.
    pub fn is_confirmed(&self, successor: CellId) -> bool {
        self.confirmation.iter().any(|it| it.charter.id() == successor && it.is_complete())
    }

    /// Whether the records of a quorum of holders show that they have confirmed it, or one that follows from it.
    pub fn is_reported(&self, id: CellId) -> bool {
        let confirmed = self.refusals.iter().filter_map(|record| record.confirmed.as_ref());
        let its = confirmed.filter(|it| it.id() == id || it.predecessors().contains(&id));
        its.count() >= self.rules.authority.quorum()
    }

    /// Whether anything here shows that the holders have chosen it for good.
    pub fn is_settled(&self, id: CellId) -> bool {
        self.is_confirmed(id) || self.is_reported(id) || self.chosen.iter().any(|it| it.cell == id)
    }

    /// The plan of a successor that was sent from here, unless that is settled.
    pub fn unconfirmed_plan(&self, id: CellId) -> Option<&Proposal> {
        self.sent_plan(id).filter(|_| !self.is_settled(id))
    }

    /// The identity that the cell could still go back to from the `current` one.
    pub fn source_before(&self, current: CellId) -> Option<&Charter> {
        let is_built_on = self.sent.iter().any(|it| it.predecessors().contains(&current));
        let source = self.unconfirmed_plan(current)?.succeeds.as_ref()?;
        (!is_built_on && self.check_is_latest(source).is_ok()).then_some(source)
    }

    /// Weighs `successor` against `offers` of the current identity's logs. The caller keeps the
    /// objections.
    pub fn weigh_successor(
        &self,
        successor: &Charter,
        options: &PlanOptions,
        offers: &[SeatOffer],
    ) -> (SuccessorVerdict, Vec<Objection>) {
        let (id, recovery) = (successor.id(), successor.body.recovery.as_ref());
        let is_chosen = self.chosen.iter().any(|it| it.cell == id);
        let step = self.current.as_ref().zip(recovery);
        let Some((old, recovery)) = step.filter(|(old, it)| it.from == old.id() && !is_chosen)
        else {
            return (SuccessorVerdict::Stands, Vec::new());
        };
        let (mut objectors, raised) = (self.objectors(id), self.objections_from(old, offers));
        objectors.extend(raised.iter().filter(|it| it.plan == id).map(|it| it.seat));
        if self.plans_to_recover(old).all(|it| it.charter.id() != id) {
            objectors.extend(self.doubts_by_charter(old, successor, recovery, offers));
        }
        let is_unheard = |seat: &&Seat| {
            !options.without.contains(&seat.id)
                && !self.floors.revoked.contains(&MachineTag::new(seat.machine))
                && offers.iter().all(|offer| offer.seat != seat.id)
        };
        let unheard = Vec::from_iter(options.seats.iter().filter(is_unheard).map(|seat| seat.id));
        let verdict = if !objectors.is_empty() {
            SuccessorVerdict::Objected(Vec::from_iter(objectors))
        } else if unheard.is_empty() || self.is_beyond_doubt(successor) {
            SuccessorVerdict::Stands
        } else {
            SuccessorVerdict::Unheard(unheard)
        };
        (verdict, raised)
    }

    /// What `offers` of `old`'s logs show against each plan that was sent.
    pub fn objections_from(&self, old: &Charter, offers: &[SeatOffer]) -> Vec<Objection> {
        let raise =
            |plan: &Proposal| plan.objections(&self.late_logs(plan, offers, &BTreeSet::new()));
        self.plans_to_recover(old).flat_map(raise).collect()
    }

    fn plans_to_recover(&self, old: &Charter) -> impl Iterator<Item = &Proposal> {
        let plans = self.sent.iter().filter_map(|sent| self.sent_plan(sent.id()));
        plans.filter(|it| it.succeeds.as_ref().is_some_and(|it| it.id() == old.id()))
    }

    /// Weighs a `fresh` plan against the logs that each earlier plan of its source has read. The cell
    /// could go on from those that have [`Self::started`], so no loss is accepted in their place.
    pub fn check_is_no_setback(
        &self,
        fresh: &Proposal,
        started: &[CellId],
        options: &PlanOptions,
    ) -> Result<(), Setback> {
        for earlier in fresh.succeeds.iter().flat_map(|old| self.plans_to_recover(old)) {
            let (id, read) = (earlier.charter.id(), earlier.read_logs());
            let is_by_choice = started.contains(&id) && options.abandon.contains(&id);
            if fresh.is_outdone_by(&read) && !(is_by_choice && has_later_witnesses(fresh, &read)) {
                if started.contains(&id) {
                    return Err(Setback::HoldsLessThanSuccessor(id));
                } else if !options.accept_damage {
                    return Err(Setback::HoldsLess(id));
                }
            }
            if let Some(seat) = emptied_seat(fresh, earlier).filter(|_| is_by_choice) {
                return Err(Setback::MayHaveServed(id, seat));
            }
        }
        Ok(())
    }

    /// The tools of release 0.5 kept only the latest proposal.
    pub fn sent_plan(&self, id: CellId) -> Option<&Proposal> {
        let mut plans = self.sent_plans.iter().chain(&self.proposal);
        plans.find(|it| it.charter.id() == id && !it.is_plan_of_earlier_release())
    }

    /// Whether it read every seat's own disk, and nothing has shown any of them to be damaged or old.
    fn is_beyond_doubt(&self, successor: &Charter) -> bool {
        self.sent_plan(successor.id()).is_some_and(|it| it.damaged_logs().is_empty())
            && successor.body.recovery.iter().all(Recovery::is_complete)
            && self.objectors(successor.id()).is_empty()
    }

    /// A charter has no marks, so without its proposal the logs that it read must be on offer, and an
    /// intact majority. Failing that, any other log is a doubt, if there are enough for a plan.
    fn doubts_by_charter(
        &self,
        old: &Charter,
        successor: &Charter,
        plan: &Recovery,
        offers: &[SeatOffer],
    ) -> Vec<SeatId> {
        let (floors, vacant) = ([&successor.floors(), &self.floors], old.vacant_members());
        let believed =
            offers.iter().filter(|it| !floors.iter().any(|of| is_shut_out(&it.quote, of)));
        let has_tips = |tips| plan.detail.iter().flat_map(|it| &it.tips).any(|it| it.1 == tips);
        let was_read = |(it, _): &ReadLog| {
            plan.found.iter().any(|found| found.1 == it.log.position)
                && tips(it.log).is_none_or(has_tips)
        };
        let make_a_plan = |logs: &[ReadLog]| {
            choose_log(&Vec::from_iter(logs.iter().map(|it| it.0)), &vacant).is_ok()
        };
        let logs = Vec::from_iter(believed.clone().flat_map(|it| it.reported().read_logs()));
        let (read, unread): (Vec<_>, Vec<_>) = logs.iter().copied().partition(was_read);
        let is_borne_out = make_a_plan(&read)
            && check_intact_logs_suffice(&read, &unread, &vacant).is_ok()
            && !unread.iter().any(|&log| saw_more_committed(log, &plan.chosen));
        if is_borne_out || !make_a_plan(&logs) {
            return Vec::new();
        }
        let doubts = believed.filter(|it| !it.reported().read_logs().all(|log| was_read(&log)));
        doubts.map(|it| it.seat).collect()
    }
}

/// Two plans that rest on one damaged log each put the other in doubt. The fresh one is the better if
/// its marks show an earlier log to be short, and no earlier mark is news to it.
fn has_later_witnesses(fresh: &Proposal, earlier: &[ReadLog]) -> bool {
    let last_write = |logs: &[ReadLog], member| {
        let mark = |(it, end): &ReadLog| {
            let marks = end.marks.as_ref()?;
            if it.log.position.member == member {
                Some(marks.own)
            } else {
                marks.heard.get(&member).copied()
            }
        };
        logs.iter().filter_map(mark).max()
    };
    let read = fresh.read_logs();
    let compare = |member| last_write(&read, member).cmp(&last_write(earlier, member));
    earlier.iter().any(|(it, _)| compare(it.log.position.member).is_gt())
        && read.iter().all(|(it, _)| compare(it.log.position.member).is_ge())
        && !fresh.lacks_what_committed(earlier)
}

/// A seat on which `earlier` read a log, and which now has only that successor's.
fn emptied_seat(fresh: &Proposal, earlier: &Proposal) -> Option<SeatId> {
    let (id, read) = (earlier.charter.id(), earlier.read_logs());
    let mut emptied = fresh.offers.iter().filter_map(|it| {
        let (offer, machine) = (it.statement.unverified(), it.token.unverified().machine);
        (offer.logs.is_empty() && offer.later.iter().any(|it| it.is(id))).then_some(machine)
    });
    let machine = emptied.find(|&machine| read.iter().any(|(log, _)| log.machine == machine))?;
    earlier
        .charter
        .operator_records()?
        .seats
        .iter()
        .find(|it| it.machine == machine)
        .map(|it| it.id)
}
