//! How many more voters a cell can lose once its worst zone has gone dark.
//!
//! A zone's loss takes most of a cell's margin, and one later crash then closes it. A spare gives
//! that back, but only where no zone would get half of the votes.

use crate::ids::SeatId;
use crate::status::{CellView, SeatState};
use std::collections::BTreeSet;

/// A seat whose node runs, and either votes or could.
#[derive(Debug, Clone, Copy)]
pub struct LiveSeat<'a> {
    pub id: SeatId,
    pub zone: &'a str,
    pub votes: bool,
}

pub struct ZoneLayout<'a> {
    pub seats: Vec<LiveSeat<'a>>,
    /// How many voters the cell has, running or not.
    pub voters: u8,
}

impl<'a> ZoneLayout<'a> {
    /// Leaves out the seats that are not `trusted`.
    pub fn of_view(view: &'a CellView, trusted: impl Fn(SeatId) -> bool) -> Self {
        let live = view.seats.iter().filter(|seen| trusted(seen.seat.id)).filter_map(|seen| {
            let votes = seen.state == SeatState::Voter;
            let counts = votes || (seen.state == SeatState::Spare && !seen.retired);
            counts.then_some(LiveSeat { id: seen.seat.id, zone: &seen.seat.zone, votes })
        });
        Self { seats: live.collect(), voters: view.voters }
    }

    pub fn margin_at_once(&self) -> u8 {
        self.least(|lost| self.voting_outside(lost))
    }

    /// Once spares have come in, which takes a majority of the present voters.
    pub fn margin_with_spares(&self) -> u8 {
        self.least(|lost| match self.voting_outside(lost) {
            voting if voting < self.majority() => voting,
            _ => {
                let others = self.zones().into_iter().filter(|&zone| zone != lost);
                others.map(|zone| self.most_voting_in(zone)).sum::<u8>().min(self.voters)
            }
        })
    }

    /// The spares whose zone has all the votes that it may. They can only replace a voter there.
    pub fn spares_in_full_zones(&self) -> Vec<SeatId> {
        let is_full = |zone| self.count(|it| it.votes && it.zone == zone) >= self.voters / 2;
        self.seats.iter().filter(|it| !it.votes && is_full(it.zone)).map(|it| it.id).collect()
    }

    /// The present zones in which one more spare would raise the margin.
    pub fn zones_for_a_spare(&self) -> Vec<&'a str> {
        let helps = |zone: &&'a str| {
            let spare = LiveSeat { id: 0, zone, votes: false };
            let seats = self.seats.iter().copied().chain([spare]).collect();
            Self { seats, ..*self }.margin_with_spares() > self.margin_with_spares()
        };
        self.zones().into_iter().filter(helps).collect()
    }

    fn least(&self, left_after: impl Fn(&str) -> u8) -> u8 {
        let fewest = self.zones().into_iter().map(left_after).min().unwrap_or(0);
        fewest.saturating_sub(self.majority())
    }

    /// A recovery can leave more voters in a zone than the rule allows, and they stay.
    fn most_voting_in(&self, zone: &str) -> u8 {
        let allowed = self.count(|it| it.zone == zone).min(self.voters / 2);
        allowed.max(self.count(|it| it.votes && it.zone == zone))
    }

    fn voting_outside(&self, zone: &str) -> u8 {
        self.count(|it| it.votes && it.zone != zone)
    }

    fn majority(&self) -> u8 {
        self.voters / 2 + 1
    }

    fn zones(&self) -> BTreeSet<&'a str> {
        self.seats.iter().map(|it| it.zone).collect()
    }

    /// A host can forge a view with any number of seats.
    fn count(&self, test: impl Fn(&LiveSeat) -> bool) -> u8 {
        self.seats.iter().take(crate::cell::MAX_SEATS).filter(|it| test(it)).count() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a seat's zone. Capitals vote.
    fn layout(voters: u8, seats: &str) -> ZoneLayout<'static> {
        let seat = |(id, letter): (_, u8)| {
            let zone = ["a", "b", "c", "d"][usize::from(letter.to_ascii_lowercase() - b'a')];
            LiveSeat { id, zone, votes: letter.is_ascii_uppercase() }
        };
        ZoneLayout { seats: (0..).zip(seats.bytes()).map(seat).collect(), voters }
    }

    #[test]
    fn a_spare_gives_a_margin_only_where_it_may_vote() {
        for (voters, seats, margins, full, advised) in [
            (5, "AABBC", [0, 0], &[][..], &["c"][..]),
            (5, "AABBCc", [0, 1], &[], &[]),
            (5, "AABBCa", [0, 0], &[5], &["c"]),
            (5, "AABBCcd", [0, 2], &[], &[]),
            (3, "ABC", [0, 0], &[], &[]),
            (3, "ABCa", [0, 0], &[3], &[]),
            (3, "ABCd", [0, 1], &[], &[]),
            (7, "AABBCCD", [1, 1], &[], &[]),
            // With a voter down, the zone's loss leaves no majority to bring a spare in.
            (5, "AABCbcd", [0, 0], &[], &[]),
        ] {
            let it = layout(voters, seats);
            assert_eq!([it.margin_at_once(), it.margin_with_spares()], margins, "{seats}");
            assert_eq!(it.spares_in_full_zones(), full, "{seats}");
            if margins[1] == 0 {
                assert_eq!(it.zones_for_a_spare(), advised, "{seats}");
            }
        }
    }
}
