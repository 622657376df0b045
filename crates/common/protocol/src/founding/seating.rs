//! Choosing the first voters of a successor.
//!
//! They need not be the old voters. A successor takes its whole state from the plan, so the old
//! voters matter only for whose logs must be read.

use super::{Charter, DraftError, LogSummary, VerifiedOffer};
use crate::cell::{Seat, Seated, check_seats};
use crate::ids::{Hash, MemberId, SeatId, prefix};
use std::cmp::Reverse;

/// No launch has this id, so it never holds a log or casts a vote.
fn vacant_member(bootstrap_node: MemberId, seat: SeatId) -> MemberId {
    MemberId(prefix(&Hash::of("tallyguard vacant seat", &(bootstrap_node, seat)).0))
}

impl Charter {
    /// It has the seat's vote if the seat was absent from the plan, or if its founder never wrote.
    pub fn vacant_member(&self, seat: SeatId) -> MemberId {
        vacant_member(self.body.bootstrap_node, seat)
    }

    /// Every member that may have a vote in this identity, and that never runs.
    pub fn vacant_members(&self) -> Vec<MemberId> {
        self.body.founders.iter().map(|it| self.vacant_member(it.seat)).collect()
    }

    /// The founders that are not vacant, each of which made an offer.
    pub fn real_founders(&self) -> impl Iterator<Item = &Seated> {
        self.body
            .founders
            .iter()
            .filter(|founder| founder.member != self.vacant_member(founder.seat))
    }
}

/// The seats that a successor may vote on, and the nodes that run on them.
pub(super) struct Seating<'a> {
    /// The old voters' seats come first.
    seats: Vec<&'a Seat>,
    /// The seats that only the operator lists, and that the successor will add.
    pub added: Vec<&'a Seat>,
    /// How many of `seats` are old voters', and how many voters there are to be.
    old_voters: usize,
    size: usize,
    nodes: &'a [VerifiedOffer<'a>],
}

impl<'a> Seating<'a> {
    /// A closed cell takes no order to add a seat. So if too few of the seats in `log` have a node,
    /// those of `listed` that `log` does not know are added. At any other time such a seat is a
    /// sign that the logs are old.
    pub fn new(
        log: &'a LogSummary,
        bootstrap_node: &VerifiedOffer,
        nodes: &'a [VerifiedOffer<'a>],
        listed: impl Iterator<Item = &'a Seat>,
    ) -> Result<Self, DraftError> {
        let newest = log.voter_sets.first().map(Vec::as_slice);
        let voters = log.voter_set_seating(bootstrap_node.machine).or(newest).unwrap_or_default();
        let mut seats: Vec<_> = voters.iter().filter_map(|voter| log.seat(voter.seat)).collect();
        let (old_voters, size) = (seats.len(), voters.len());
        let is_spare = |seat: &&Seat| {
            log.is_open_to(seat.machine) && voters.iter().all(|voter| voter.seat != seat.id)
        };
        seats.extend(log.seats.iter().filter(is_spare));
        let mut seating = Self { seats, added: Vec::new(), old_voters, size, nodes };
        if !seating.runs_a_majority(&seating.seats) {
            seating.add(log, listed)?;
        }
        Ok(seating)
    }

    /// A listed seat replaces one of the same number, whose machine has then been replaced.
    fn add(
        &mut self,
        log: &LogSummary,
        listed: impl Iterator<Item = &'a Seat>,
    ) -> Result<(), DraftError> {
        let is_new = |seat: &&Seat| log.machine_of(seat.id) != Some(seat.machine);
        self.added = listed.filter(is_new).filter(|seat| self.node_on(seat).is_some()).collect();
        for &added in &self.added {
            match self.seats.iter_mut().find(|seat| seat.id == added.id) {
                Some(replaced) => *replaced = added,
                None => self.seats.push(added),
            }
        }
        let kept = log.seats.iter().filter(|seat| self.added.iter().all(|it| it.id != seat.id));
        let all: Vec<_> = kept.chain(self.added.iter().copied()).collect();
        Ok(check_seats(&all, self.size as u8)?)
    }

    fn node_on(&self, seat: &Seat) -> Option<&'a VerifiedOffer<'a>> {
        self.nodes.iter().find(|node| node.machine == seat.machine)
    }

    fn runs_a_majority(&self, seats: &[&Seat]) -> bool {
        2 * seats.iter().filter(|seat| self.node_on(seat).is_some()).count() > self.size
    }

    /// Every set of as many seats as there were voters, each with how many old voters it keeps.
    fn voter_sets(&self) -> impl Iterator<Item = (Vec<&'a Seat>, u32)> {
        let sets = 0..1u32 << self.seats.len();
        sets.filter(|set| set.count_ones() as usize == self.size).map(|set| {
            let seats = (0..).zip(&self.seats).filter(|(bit, _)| set >> bit & 1 == 1);
            let kept = set & ((1 << self.old_voters) - 1);
            (seats.map(|(_, &seat)| seat).collect(), kept.count_ones())
        })
    }

    /// Seats the node that holds the chosen log, and a running majority. Within that it spreads the
    /// voters over the zones as far as it can, and then changes as few as it can.
    ///
    /// An absent seat gets a member that never runs, for a joiner to replace.
    pub fn founders(&self, bootstrap_node: &VerifiedOffer) -> Result<Vec<Seated>, DraftError> {
        if !self.runs_a_majority(&self.seats) {
            let absent = self.seats.iter().filter(|seat| self.node_on(seat).is_none());
            return Err(DraftError::TooFewNodes(absent.map(|seat| seat.id).collect()));
        }
        let is_bootstrap_seat = |seat: &Seat| seat.machine == bootstrap_node.machine;
        let can_open = |seats: &[&Seat]| {
            seats.iter().any(|seat| is_bootstrap_seat(seat)) && self.runs_a_majority(seats)
        };
        let fullest_zone = |seats: &[&Seat]| {
            let in_zone = |zone| seats.iter().filter(|seat| seat.zone == zone).count();
            let counts = seats.iter().map(|seat| in_zone(seat.zone.as_str()));
            counts.fold(self.size / 2, usize::max)
        };
        let running = |seats: &[&Seat]| seats.iter().filter_map(|seat| self.node_on(seat)).count();
        let (seats, _) = self
            .voter_sets()
            .filter(|(seats, _)| can_open(seats))
            .min_by_key(|(seats, kept)| (fullest_zone(seats), Reverse((*kept, running(seats)))))
            .ok_or(DraftError::BestLogHasNoSeat(bootstrap_node.member))?;
        let founder = |seat: &Seat| {
            let node = is_bootstrap_seat(seat).then_some(bootstrap_node).or(self.node_on(seat));
            let member = node.map_or(vacant_member(bootstrap_node.member, seat.id), |it| it.member);
            Seated { seat: seat.id, member }
        };
        Ok(seats.into_iter().map(founder).collect())
    }
}
