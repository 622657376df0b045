//! Whether a saved plan still stands, given the logs that are on offer now.

use crate::directory::{CellDirectory, Objection};
use crate::planning::saw_more_committed;
use crate::proposal::Proposal;
use crate::seat_offer::SeatOffer;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{
    LaterIdentity, LogEnd, LogSummary, ReadLog, check_intact_logs_suffice, damage_to, is_shut_out,
};
use tallyguard_protocol::ids::{CellId, Hash, MachineTag, MemberId, SeatId};

/// What a new plan would gain from a log that the saved one has not read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LateLog {
    /// Its signers would have less to vouch for.
    Agrees,
    MayKeepMore,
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

    pub fn objectors(&self, plan: CellId) -> BTreeSet<SeatId> {
        self.objections.iter().filter(|it| it.plan == plan).map(|it| it.seat).collect()
    }

    /// The seats whose `offers` have a log that `plan` has not read, and that matters.
    ///
    /// Any such log may hold an acked write. But a host can make them up without end. So once the
    /// plan has been sent, or has heard a seat that is `named`, it takes a sign of loss.
    pub fn late_logs(
        &self,
        plan: &Proposal,
        offers: &[SeatOffer],
        named: &BTreeSet<SeatId>,
    ) -> BTreeMap<SeatId, LateLog> {
        let (read, floors) = (plan.read_logs(), plan.charter.floors());
        let weigh = |offer: &SeatOffer| {
            let is_shut_out =
                [&floors, &self.floors].iter().any(|it| is_shut_out(&offer.quote, it));
            let was_heard =
                read.iter().any(|(it, _)| MachineTag::new(it.machine) == offer.machine());
            let logs = Vec::from_iter(offer.reported().read_logs());
            let shows_loss = || plan.is_outdone_by(&logs);
            if is_shut_out || logs.iter().all(|&log| is_among(log, &read)) {
                None
            } else if plan.withheld.contains(&offer.seat) && !offer.has_handed_over() {
                plan.lacks_what_committed(&logs).then_some(LateLog::MayKeepMore)
            } else if self.has_sent(plan) || (was_heard && named.contains(&offer.seat)) {
                shows_loss().then_some(LateLog::MayKeepMore)
            } else if shows_loss() || logs.iter().any(|&log| adds_to(log, &read)) {
                Some(LateLog::MayKeepMore)
            } else {
                Some(LateLog::Agrees)
            }
        };
        offers.iter().filter_map(|offer| Some((offer.seat, weigh(offer)?))).collect()
    }

    /// The other successors whose files have turned up on a seat since it made its offer to `plan`,
    /// and that could have had the plan refused. Its activation would delete those files.
    ///
    /// Under a waiver any of them may have served. Otherwise it takes one that began with more.
    pub fn late_successors(
        &self,
        plan: &Proposal,
        offers: &[SeatOffer],
        named: &BTreeSet<SeatId>,
    ) -> Vec<(SeatId, LaterIdentity)> {
        let began_with_more = |later: &LaterIdentity| {
            let sent = self.sent.iter().filter(|it| later.is(it.id()));
            let mut plans = sent.filter_map(|it| self.sent_plan(it.id()));
            plans.any(|it| plan.is_outdone_by(&it.read_logs()))
        };
        let matters = |later: &&LaterIdentity| {
            !later.is(plan.charter.id()) && (plan.charter.has_waiver() || began_with_more(later))
        };
        let mut late = Vec::new();
        for offer in offers.iter().filter(|it| !named.contains(&it.seat)) {
            let mut weighed = plan.offers.iter();
            let Some(earlier) = weighed
                .find(|it| MachineTag::new(it.token.unverified().machine) == offer.machine())
            else {
                continue;
            };
            let is_new = |it: &&LaterIdentity| !earlier.statement.unverified().later.contains(it);
            let news = offer.offer().later.iter().filter(is_new).filter(matters);
            late.extend(news.map(|&later| (offer.seat, later)));
        }
        late
    }
}

impl Proposal {
    /// Whether any of the plan's logs shows that the identity being recovered was activated.
    pub fn reads_an_activation(&self) -> bool {
        let logs = self.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
        logs.flat_map(|log| &log.detail).any(|log| log.activated)
    }

    /// The seats that may hold a log which this plan has not weighed, and that do not say.
    ///
    /// A recovery node stops when a log turns up on its disk, and is silent until it has read that.
    /// So a seat that gave the plan no intact log must make a new offer, or show that the launch
    /// which made the last one still `runs`. So must every seat if the plan rests on damage, since
    /// a log that looks intact may then be an old copy, or have been joined by another seat's.
    pub fn unheard_seats(
        &self,
        offers: &[SeatOffer],
        runs: impl Fn(MemberId) -> bool,
    ) -> Vec<SeatId> {
        let (Some(records), Some(plan)) =
            (self.charter.operator_records(), &self.charter.body.recovery)
        else {
            return Vec::new();
        };
        let (read, is_sound) = (self.read_logs(), !self.rests_on_damage(&[]));
        let gave_its_log = |seat: &Seat| {
            let is_intact = |&log: &ReadLog| damage_to(log, &read).is_none();
            read.iter().filter(|(it, _)| it.machine == seat.machine).any(is_intact)
                && plan.missing.iter().all(|voter| voter.seat != seat.id)
        };
        let is_heard = |seat: &Seat| {
            let mut launches = self.offers.iter().map(|it| it.token.unverified());
            offers.iter().any(|it| it.seat == seat.id)
                || launches.all(|it| it.machine != seat.machine || runs(it.key.member_id()))
        };
        let is_awaited = |seat: &&Seat| !(is_sound && gave_its_log(seat) || is_heard(seat));
        let seats = records.seats_not_left_out().filter(is_awaited);
        seats.map(|seat| seat.id).collect()
    }

    /// Those that the `late` logs raise.
    pub fn objections(&self, late: &BTreeMap<SeatId, LateLog>) -> Vec<Objection> {
        let Some(old) = &self.succeeds else { return Vec::new() };
        let (source, plan) = (old.id(), self.charter.id());
        let seats = late.iter().filter(|it| *it.1 == LateLog::MayKeepMore);
        seats.map(|(&seat, _)| Objection { source, plan, seat }).collect()
    }

    /// The seats on which `earlier` read a log that this plan does not have in full.
    pub fn seats_lost_since(&self, earlier: &Self) -> Vec<SeatId> {
        let (read, mut lost) = (self.read_logs(), earlier.read_logs());
        lost.retain(|&log| !is_among(log, &read));
        let seats = earlier.charter.operator_records().into_iter().flat_map(|it| &it.seats);
        let seats = seats.filter(|seat| lost.iter().any(|(log, _)| log.machine == seat.machine));
        seats.map(|seat| seat.id).collect()
    }

    /// Whether `logs` are a sign of loss: one is unread, and they saw more committed, or leave the
    /// plan's intact logs no majority.
    pub(crate) fn is_outdone_by(&self, logs: &[ReadLog]) -> bool {
        let read = self.read_logs();
        logs.iter().any(|&log| !is_among(log, &read))
            && (self.rests_on_damage(logs) || self.lacks_what_committed(logs))
    }

    /// Whether its intact logs are no majority, once the notes in the `witnesses` are counted.
    fn rests_on_damage(&self, witnesses: &[ReadLog]) -> bool {
        let mut vacant = self.succeeds.iter().map(|old| old.vacant_members());
        vacant.any(|it| check_intact_logs_suffice(&self.read_logs(), witnesses, &it).is_err())
    }

    pub(crate) fn lacks_what_committed(&self, logs: &[ReadLog]) -> bool {
        let mut plan = self.charter.body.recovery.iter();
        plan.any(|plan| logs.iter().any(|&log| saw_more_committed(log, &plan.chosen)))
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

pub(crate) fn tips(log: &LogSummary) -> Option<Hash> {
    log.detail.as_ref()?.tips
}
