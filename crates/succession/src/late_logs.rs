//! Whether a saved plan, or a successor that never served, still stands, given the logs that are on offer now.

use crate::directory::CellDirectory;
use crate::error::SuccessionError;
use crate::planning::saw_more_committed;
use crate::proposal::Proposal;
use crate::seat_offer::SeatOffer;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::founding::{
    Charter, LogEnd, LogSummary, ReadLog, Recovery, VerifiedCharter, check_intact_logs_suffice,
    choose_log, is_shut_out,
};
use tallyguard_protocol::ids::{CellId, Hash, MachineTag, SeatId};

/// What a new plan would gain from a log that the saved one has not read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LateLog {
    /// Its signers would have less to vouch for.
    Agrees,
    MayKeepMore,
}

/// What becomes of a successor beside old logs that have something which it did not begin with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SuccessorVerdict {
    /// The logs that it was planned from are an intact majority, so it has every acked write.
    BorneOut,
    /// Too few of those are on offer to tell.
    InDoubt,
    Outdone,
}

impl CellDirectory {
    /// The plan on file, unless its successor or another has become the current identity.
    pub fn saved_plan(&self) -> Option<&Proposal> {
        let (plan, current) = (self.proposal.as_ref()?, self.current.as_ref()?);
        (plan.succeeds.as_ref()?.id() == current.id()).then_some(plan)
    }

    pub fn has_sent(&self, plan: &Proposal) -> bool {
        self.sent.iter().any(|sent| sent.id() == plan.charter.id())
    }

    /// The identity to recover, before any log is weighed. A successor that no quorum is known to have
    /// confirmed is taken unseen only if no log that turns up could improve on it.
    pub fn presumed_source(&self, waiver: bool) -> Result<VerifiedCharter, SuccessionError> {
        let is_beyond_doubt = |charter: &Charter| {
            let plan = self.proposal.as_ref().filter(|it| it.charter.id() == charter.id());
            plan.is_some_and(|it| it.damaged_logs().is_empty())
                && charter.body.recovery.iter().all(Recovery::is_complete)
        };
        match &self.confirmation {
            Some(it) if !it.is_complete() && !is_beyond_doubt(&it.charter) => {
                Self { confirmation: None, ..self.clone() }.source()
            }
            _ if waiver => self.source_under_waiver(),
            _ => self.source(),
        }
    }

    pub fn has_chosen(&self, identity: CellId) -> bool {
        self.chosen.iter().any(|it| it.cell == identity)
    }

    /// `None` unless `offers` of the current identity's logs make a plan that keeps more than `successor`
    /// did. No verdict says whether it has served.
    pub fn weigh_successor(
        &self,
        successor: &Charter,
        offers: &[SeatOffer],
    ) -> Option<SuccessorVerdict> {
        let old = self.current.as_ref()?;
        let plan = successor.body.recovery.as_ref().filter(|plan| plan.from == old.id())?;
        let floors = [&successor.floors(), &self.floors];
        let believed =
            offers.iter().filter(|it| !floors.iter().any(|of| is_shut_out(&it.quote, of)));
        let lacks_a_commit = believed.clone().any(|it| saw_more_committed(it, &plan.chosen));
        let logs = Vec::from_iter(believed.flat_map(|it| it.reported().read_logs()));
        let vacant = old.vacant_members();
        let is_new = |tips| plan.detail.iter().flat_map(|it| &it.tips).all(|it| it.1 != tips);
        // `None` if they are too few for a plan.
        let keep_more = |logs: &[ReadLog]| {
            let logs = Vec::from_iter(logs.iter().map(|it| it.0));
            let best = logs[choose_log(&logs, &vacant).ok()?].log.position;
            let has_new_tips = logs.iter().filter_map(|it| tips(it.log)).any(is_new);
            Some((best.rank(), has_new_tips) > (plan.chosen.rank(), false))
        };
        let (unread, read): (Vec<ReadLog>, Vec<ReadLog>) = logs
            .iter()
            .partition(|it| plan.missing.iter().any(|of| of.member == it.0.log.position.member));
        let is_intact = check_intact_logs_suffice(&read, &unread, &vacant).is_ok();
        keep_more(&logs)?.then(|| match keep_more(&read) {
            None if !lacks_a_commit => SuccessorVerdict::InDoubt,
            Some(false) if !lacks_a_commit && is_intact => SuccessorVerdict::BorneOut,
            _ => SuccessorVerdict::Outdone,
        })
    }

    /// The seats whose `offers` have a log that the saved plan has not read, and that matters.
    ///
    /// Any such log may hold an acked write. But a host can make them up without end. So once the
    /// plan has been sent, or has heard a seat that is `named`, it takes a sign of loss.
    pub fn late_logs(
        &self,
        offers: &[SeatOffer],
        named: &BTreeSet<SeatId>,
    ) -> BTreeMap<SeatId, LateLog> {
        let Some(plan) = self.saved_plan() else { return BTreeMap::new() };
        let (read, floors) = (plan.read_logs(), plan.charter.floors());
        let weigh = |offer: &SeatOffer| {
            let is_shut_out =
                [&floors, &self.floors].iter().any(|it| is_shut_out(&offer.quote, it));
            let was_heard =
                read.iter().any(|(it, _)| MachineTag::new(it.machine) == offer.machine());
            let shows_loss = || plan.lacks_what_committed(offer) || plan.rests_on_damage(offer);
            if is_shut_out || offer.reported().read_logs().all(|log| is_among(log, &read)) {
                None
            } else if plan.withheld.contains(&offer.seat) && !offer.has_handed_over() {
                plan.lacks_what_committed(offer).then_some(LateLog::MayKeepMore)
            } else if self.has_sent(plan) || (was_heard && named.contains(&offer.seat)) {
                shows_loss().then_some(LateLog::MayKeepMore)
            } else if shows_loss() || offer.reported().read_logs().any(|log| adds_to(log, &read)) {
                Some(LateLog::MayKeepMore)
            } else {
                Some(LateLog::Agrees)
            }
        };
        offers.iter().filter_map(|offer| Some((offer.seat, weigh(offer)?))).collect()
    }
}

impl Proposal {
    /// Whether any of the plan's logs shows that the identity being recovered was activated.
    pub fn reads_an_activation(&self) -> bool {
        let logs = self.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
        logs.flat_map(|log| &log.detail).any(|log| log.activated)
    }

    /// The seats on which `earlier` read a log that this plan does not have in full.
    pub fn seats_lost_since(&self, earlier: &Self) -> Vec<SeatId> {
        let (read, mut lost) = (self.read_logs(), earlier.read_logs());
        lost.retain(|&log| !is_among(log, &read));
        let seats = earlier.charter.operator_records().into_iter().flat_map(|it| &it.seats);
        let seats = seats.filter(|seat| lost.iter().any(|(log, _)| log.machine == seat.machine));
        seats.map(|seat| seat.id).collect()
    }

    fn lacks_what_committed(&self, offer: &SeatOffer) -> bool {
        self.charter.body.recovery.iter().any(|plan| saw_more_committed(offer, &plan.chosen))
    }

    fn rests_on_damage(&self, witness: &SeatOffer) -> bool {
        let (read, unused) = (self.read_logs(), Vec::from_iter(witness.reported().read_logs()));
        let mut vacant = self.succeeds.iter().map(|old| old.vacant_members());
        vacant.any(|vacant| check_intact_logs_suffice(&read, &unused, &vacant).is_err())
    }
}

/// Whether `read` has this very log, or a later state of it.
fn is_among((offered, end): ReadLog, read: &[ReadLog]) -> bool {
    let writes = |end: &LogEnd| end.marks.as_ref().map(|marks| marks.own);
    let position = offered.log.position;
    read.iter().filter(|(it, _)| it.log.position.member == position.member).any(|(it, its_end)| {
        (it.log == offered.log && writes(its_end) == writes(end))
            || (writes(its_end) > writes(end) && !position.halted)
            || it.log.position.halted
    })
}

/// Whether the log has entries or tips that none in `read` has.
fn adds_to((offered, _): ReadLog, read: &[ReadLog]) -> bool {
    let (log, others) = (offered.log, || read.iter().map(|(it, _)| it.log));
    others().all(|it| it.position.rank() < log.position.rank())
        || (tips(log).is_some() && others().all(|it| tips(it) != tips(log)))
}

fn tips(log: &LogSummary) -> Option<Hash> {
    log.detail.as_ref()?.tips
}
