//! Drafting a proposal from a directory and the nodes' offers.

use crate::directory::CellDirectory;
use crate::proposal::{Proposal, parts_of};
use crate::seat_offer::SeatOffer;
use std::collections::BTreeSet;
use tallyguard_protocol::admin::check_fits;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Charter, DraftError, LaterIdentity, LogDamage, LogPosition, Offer, OperatorRecords, ReadLog,
    Recovery, VerifiedCharter, check_intact_logs_suffice, check_not_shut_out, damage_to,
    draft_genesis, draft_recovery, floors_in_logs, is_shut_out,
};
use tallyguard_protocol::ids::{CellId, MachineTag, SeatId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::token::EnclaveSigned;

/// What the operator says, beside what the directory holds.
#[derive(Debug, Clone, Default)]
pub struct PlanOptions {
    /// Every seat of the cell, spares too.
    pub seats: Vec<Seat>,
    /// The seats to leave out of the successor. The logs of one that hands them over are still used.
    pub without: BTreeSet<SeatId>,
    pub waiver: bool,
    /// Count the first part of a damaged log as the whole.
    pub accept_damage: bool,
    /// The machines whose revocations the operator withdrew, and still trusts.
    pub cleared: BTreeSet<MachineTag>,
    /// What other cells enforce beyond the plan was never meant for this one.
    pub other_cells_differ: bool,
    /// Successors that no holder has confirmed, so that a waiver need not go on from them.
    pub abandon: Vec<CellId>,
    /// A successor to go on from, though it may lack acked writes.
    pub go_on_from: Option<CellId>,
    /// The highest of any cell in the mesh. A volume's arrival may have raised this cell to it, and logs that are
    /// older than that arrival do not show the counters which were then used.
    pub generation_in_the_mesh: u16,
}

/// Why an offer is no part of the plan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SetAside {
    /// Whoever has its secrets can forge both its offer and its logs.
    #[error("its machine is revoked")]
    Revoked,
    #[error("it was named with --without, and no log of it is used")]
    Named,
}

#[derive(Debug)]
pub struct Drafted {
    pub set_aside: Vec<(SeatId, SetAside)>,
    /// Later identities that have files on a seat's disk, and that may have served.
    pub later: Vec<(SeatId, LaterIdentity)>,
    pub plan: Result<Proposal, DraftError>,
    /// The seat whose revocation stops the plan, if only the uncommitted end of a log has that.
    pub doubted: Option<SeatId>,
    /// A successor from this directory that a majority of its founders have logs of. It stops a
    /// plan with a waiver, so it is the identity to recover, though no file shows that it opened.
    pub opened: Option<VerifiedCharter>,
}

impl CellDirectory {
    /// Drafts a new cell's charter. Its floors must hold those of the mesh's other cells.
    pub fn found(&self, offers: Vec<EnclaveSigned<Offer>>) -> Result<Proposal, DraftError> {
        let mut charter = draft_genesis(&self.rules, &offers)?;
        if self.floors != FloorLevels::default() {
            charter = charter.with_safeguards(self.floors.clone(), false, None, &offers)?;
        }
        Ok(Proposal::new(charter, offers, None))
    }

    /// Drafts the successor of `old`, which is [`Self::source`].
    pub fn plan<'a>(
        &'a self,
        old: &VerifiedCharter,
        options: &PlanOptions,
        offers: &[SeatOffer],
    ) -> Drafted {
        let (mut used, mut named, mut set_aside) = (Vec::new(), Vec::new(), Vec::new());
        for offer in offers {
            if self.floors.revoked.contains(&offer.machine()) {
                set_aside.push((offer.seat, SetAside::Revoked));
            } else if options.without.contains(&offer.seat) {
                named.push(offer);
            } else {
                used.push(offer);
            }
        }
        let (carried, withheld) = self.sort_named(&used, &named, options);
        let unused = named.iter().filter(|it| carried.iter().all(|other| other.seat != it.seat));
        set_aside.extend(unused.map(|offer| (offer.seat, SetAside::Named)));
        let never_committed =
            |sent| most_founders_lack_its_logs(sent, &used) && !has_had_a_joiner(sent, &used);
        let is_abandoned = |sent: &&'a VerifiedCharter| {
            sent.generation() > old.generation()
                && (self.check_is_latest(sent).is_err()
                    || never_committed(sent)
                    || options.abandon.contains(&sent.id()))
        };
        let operator = OperatorRecords {
            seats: options.seats.clone(),
            without: options.without.clone(),
            last_order: self.last_order,
            activated: self.activated.contains(&old.id()),
            abandoned: self.sent.iter().filter(is_abandoned).map(|sent| sent.id()).collect(),
        };
        let later = |it: &&SeatOffer| Some((it.seat, operator.unknown_successor(it.offer())?));
        let read = [&used[..], &carried].concat();
        let plan = self.draft(old, &operator, options, &read).and_then(|mut plan| {
            check_nothing_is_left_out(&plan, &withheld)?;
            if !options.accept_damage {
                check_damage(old, &read, &withheld)?;
            }
            plan.withheld = seats_with_unread_logs(&withheld, &read);
            Ok(plan)
        });
        let may_be_superseded = match plan {
            Err(DraftError::Superseded { .. }) => true,
            // A successor of release 0.1 deleted its source's logs as soon as it opened.
            Err(DraftError::NoLogs | DraftError::TooFewLogs(_)) => options.waiver,
            _ => false,
        };
        let is_doubted = |it: &&SeatOffer| {
            matches!(plan, Err(DraftError::Revoked(seat)) if seat == it.seat)
                && offers
                    .iter()
                    .all(|any| !any.reported().report.floors.revoked.contains(&it.machine()))
        };
        Drafted {
            doubted: used.iter().copied().find(is_doubted).map(|it| it.seat),
            opened: self
                .started(old, &used)
                .filter(|_| may_be_superseded)
                .max_by_key(|it| it.generation())
                .cloned(),
            set_aside,
            later: used.iter().chain(&named).filter_map(later).collect(),
            plan,
        }
    }

    /// The successors of `old` that the cell could go on from, since enough of their logs are there.
    pub fn started<'a>(
        &'a self,
        old: &Charter,
        offers: &[&SeatOffer],
    ) -> impl Iterator<Item = &'a VerifiedCharter> {
        self.sent.iter().filter(|sent| {
            sent.predecessors().contains(&old.id())
                && self.check_is_latest(sent).is_ok()
                && has_enough_logs(sent, offers)
        })
    }

    /// Sorts the named seats into those that have handed over their logs and those that have not.
    /// A node that is shut out is in neither, since it may say anything.
    fn sort_named<'a>(
        &self,
        used: &[&'a SeatOffer],
        named: &[&'a SeatOffer],
        options: &PlanOptions,
    ) -> (Vec<&'a SeatOffer>, Vec<&'a SeatOffer>) {
        let is_admitted = |offers: &[&SeatOffer]| {
            let floors = self.floors_with(&[used, offers].concat(), &options.cleared);
            move |offer: &&SeatOffer| !is_shut_out(&offer.quote, &floors)
        };
        let believed = Vec::from_iter(named.iter().copied().filter(is_admitted(&[])));
        believed
            .iter()
            .copied()
            .filter(is_admitted(&believed))
            .partition(|offer| offer.has_handed_over() && !Bug::LeftOutLogsAreDropped.is_planted())
    }

    fn floors_with(&self, offers: &[&SeatOffer], cleared: &BTreeSet<MachineTag>) -> FloorLevels {
        let mut floors = self.floors.clone();
        let reported = Vec::from_iter(offers.iter().map(|it| it.reported()));
        floors.raise_to(&floors_in_logs(&reported, cleared));
        floors
    }

    fn draft(
        &self,
        old: &Charter,
        operator: &OperatorRecords,
        options: &PlanOptions,
        used: &[&SeatOffer],
    ) -> Result<Proposal, DraftError> {
        let offers = Vec::from_iter(used.iter().map(|it| it.quote.clone()));
        let floors = self.floors_with(used, &options.cleared);
        // Before their logs are weighed, or a forged one would be given as the reason.
        offers.iter().try_for_each(|offer| check_not_shut_out(offer, &floors, Some(operator)))?;
        let generation =
            self.generation_used().max(options.generation_in_the_mesh).saturating_add(1);
        let charter = draft_recovery(old, operator, &offers, generation)?.with_safeguards(
            floors,
            options.waiver,
            Some(old),
            &offers,
        )?;
        check_fits(&charter, operator, &offers)?;
        let mut proposal = Proposal::new(charter, offers, Some(old.clone()));
        // The signers are asked only for what the plan rests on.
        let otherwise_revoked = self.floors_with(used, &BTreeSet::new()).revoked;
        let dropped = &otherwise_revoked - &proposal.charter.floors().revoked;
        proposal.cleared = &options.cleared & &dropped;
        proposal.reports = used.iter().map(|it| it.report.clone()).collect();
        for (offer, cargo) in proposal.charter.cargoes(&proposal.offers) {
            proposal
                .carried
                .extend(used.iter().flat_map(|it| parts_of(&it.parts, offer, cargo)).cloned());
        }
        Ok(proposal)
    }
}

/// Whether a majority of `successor`'s founders are vacant, or on a seat that `counts`.
pub(crate) fn most_founders(successor: &Charter, counts: impl Fn(SeatId) -> bool) -> bool {
    let others = successor.real_founders().filter(|founder| !counts(founder.seat));
    2 * others.count() < successor.body.founders.len()
}

fn most_founders_lack_its_logs(successor: &Charter, offers: &[&SeatOffer]) -> bool {
    let lacks = |seat| offers.iter().any(|it| it.seat == seat && !it.shows_logs_of(successor));
    most_founders(successor, lacks)
}

/// A plan counts a vacant founder's log as read.
fn has_enough_logs(successor: &Charter, offers: &[&SeatOffer]) -> bool {
    let shows = |seat| offers.iter().any(|it| it.seat == seat && it.shows_logs_of(successor));
    most_founders(successor, shows)
}

/// Whether a seat with no founder of `successor` has logs of it. Only a majority admits a joiner.
fn has_had_a_joiner(successor: &Charter, offers: &[&SeatOffer]) -> bool {
    let mut others =
        offers.iter().filter(|offer| successor.real_founders().all(|it| it.seat != offer.seat));
    others.any(|offer| offer.shows_logs_of(successor))
}

fn check_damage(
    old: &Charter,
    read: &[&SeatOffer],
    withheld: &[&SeatOffer],
) -> Result<(), DraftError> {
    let (seats, logs): (Vec<_>, Vec<_>) =
        read.iter().flat_map(|it| it.reported().read_logs().map(|log| (it.seat, log))).unzip();
    let witnesses = Vec::from_iter(withheld.iter().flat_map(|it| it.reported().read_logs()));
    check_intact_logs_suffice(&logs, &witnesses, &old.vacant_members()).map_err(|damaged| {
        let is_unchecked = |&at: &usize| damage_to(logs[at], &logs) == Some(LogDamage::Unchecked);
        let error = if damaged.iter().all(is_unchecked) {
            DraftError::Unchecked
        } else {
            DraftError::Damaged
        };
        error(BTreeSet::from_iter(damaged.into_iter().map(|at| seats[at])).into_iter().collect())
    })
}

fn seats_with_unread_logs(withheld: &[&SeatOffer], read: &[&SeatOffer]) -> Vec<SeatId> {
    let is_read = |log| read.iter().any(|offer| offer.offer().logs.contains(log));
    let unread = withheld.iter().filter(|offer| !offer.offer().logs.iter().all(is_read));
    unread.map(|offer| offer.seat).collect()
}

/// Refuses a plan if a log that was withheld has seen an entry committed that the chosen one lacks.
///
/// Entries that may never have committed show nothing, or one host could block every plan.
fn check_nothing_is_left_out(plan: &Proposal, withheld: &[&SeatOffer]) -> Result<(), DraftError> {
    let Some(Recovery { chosen, .. }) = &plan.charter.body.recovery else { return Ok(()) };
    let is_later = |log| saw_more_committed(log, chosen);
    match withheld.iter().find(|offer| offer.reported().read_logs().any(is_later)) {
        Some(offer) => Err(DraftError::LaterLogLeftOut(offer.seat)),
        None => Ok(()),
    }
}

pub(crate) fn saw_more_committed((offered, end): ReadLog, chosen: &LogPosition) -> bool {
    let committed = offered.log.position.committed;
    (end.committed_term, committed) > chosen.rank() || committed > chosen.last_index
}
