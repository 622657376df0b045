//! What the volume keeps for one account under one rule: how much it has spent, and by when.
//!
//! A record is the byte [`VERSION`], and then its postcard encoding.

use serde::{Deserialize, Serialize};
use tallyguard_sdk::protocol::Secret;
use tallyguard_sdk::{Error, Transaction, View};

const VERSION: u8 = 1;
/// No wait from this stamp ever ends. It is also the widest, so a real one needs no more room.
pub const UNSTAMPED: u64 = u64::MAX;
/// Stamps in the same part of a period become the later one, which keeps a record small.
const PARTS: u64 = 96;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendTally {
    /// Random, so that a stamp for a deleted record cannot land on its successor.
    id: [u8; 16],
    /// The running total of the spends that no longer count.
    released: u128,
    /// Running totals in rising order, each with a time by which it had been acked.
    marks: Vec<(u128, u64)>,
}

/// The spends that a record held at one point.
#[derive(Debug, Clone, Copy)]
pub struct SeenSpends {
    id: [u8; 16],
    total: u128,
}

impl SpendTally {
    pub fn new() -> Self {
        let id = *Secret::random().expose().first_chunk().expect("a secret has 32 bytes");
        Self { id, released: 0, marks: Vec::new() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        match postcard::take_from_bytes(bytes) {
            Ok(((VERSION, tally), [])) => Ok(tally),
            _ => Err(Error::BadRequest("another program or release wrote this limit".into())),
        }
    }

    pub fn load(view: &View, key: &str) -> Result<Option<Self>, Error> {
        view.get(key).map(Self::decode).transpose()
    }

    pub fn save(&self, tx: &mut Transaction, key: &str) -> Result<(), Error> {
        tx.put(key, postcard::to_stdvec(&(VERSION, self)).expect("a tally encodes"))
    }

    fn total(&self) -> u128 {
        self.marks.last().map_or(self.released, |&(total, _)| total)
    }

    pub fn used(&self) -> u64 {
        (self.total() - self.released).try_into().unwrap_or(u64::MAX)
    }

    pub fn stamps(&self) -> impl Iterator<Item = u64> {
        self.marks.iter().map(|&(_, stamp)| stamp)
    }

    /// The time by which the oldest `amount` of the spends that count had been acked.
    pub fn stamp_of(&self, amount: u64) -> u64 {
        let covers = |mark: &&(u128, u64)| mark.0 - self.released >= amount.into();
        self.marks.iter().find(covers).map_or(UNSTAMPED, |&(_, stamp)| stamp)
    }

    pub fn spend(&mut self, amount: u64) {
        let total = self.total() + u128::from(amount);
        self.marks.pop_if(|(_, stamp)| *stamp == UNSTAMPED);
        self.marks.push((total, UNSTAMPED));
    }

    pub fn release(&mut self, is_over: impl Fn(u64) -> bool) {
        let over = self.stamps().take_while(|&stamp| is_over(stamp)).count();
        self.released = self.marks.drain(..over).next_back().map_or(self.released, |mark| mark.0);
    }

    pub fn seen(&self) -> SeenSpends {
        SeenSpends { id: self.id, total: self.total() }
    }

    /// Notes that `seen` had been acked by `upper`. False if that is no news.
    pub fn stamp(&mut self, seen: SeenSpends, upper: u64, period: u64) -> bool {
        let is_known =
            self.marks.iter().any(|&(total, stamp)| total >= seen.total && stamp <= upper);
        if seen.id != self.id || seen.total <= self.released || is_known {
            return false;
        }
        let part = period.div_ceil(PARTS);
        self.marks.retain(|&(total, stamp)| total > seen.total || stamp / part < upper / part);
        let place = self.marks.partition_point(|&(total, _)| total < seen.total);
        self.marks.insert(place, (seen.total, upper));
        // A liar can keep the lower bound still while the upper one runs.
        if self.marks.len() as u64 > 2 * PARTS {
            self.marks.remove(0);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const PERIOD: u64 = 500;

    proptest! {
        /// The host delivers any query's answer at any later time, as often as it likes, and a liar
        /// may have raised it.
        #[test]
        fn each_spend_counts_for_its_whole_period_and_one_true_stamp_ends_them_all(
            steps in prop::collection::vec((0..16u8, 0..300u64), 0..200),
        ) {
            let (mut tally, mut now) = (SpendTally::new(), 0);
            let (mut spends, mut queries) = (Vec::new(), Vec::new());
            for (step, number) in steps {
                match step {
                    0 => (tally, spends) = (SpendTally::new(), Vec::new()),
                    1..5 => now += number,
                    5..9 => {
                        tally.spend(number % 3 + 1);
                        spends.push((now, number % 3 + 1));
                    }
                    9..11 => queries.push((tally.seen(), now)),
                    11 => queries.push((tally.seen(), now + number * 1000)),
                    _ if queries.is_empty() => {}
                    _ => {
                        let (seen, upper) = queries[number as usize % queries.len()];
                        tally.stamp(seen, upper, PERIOD);
                    }
                }
                tally.release(|stamp| stamp.saturating_add(PERIOD) <= now);
                let recent = spends.iter().filter(|it| it.0 + PERIOD > now).map(|it| it.1);
                prop_assert!(tally.used() >= recent.sum());
            }
            tally.stamp(tally.seen(), now, PERIOD);
            tally.release(|stamp| stamp <= now);
            prop_assert_eq!(tally.used(), 0);
        }
    }

    #[test]
    fn a_busy_record_stays_small_and_refills_at_most_one_part_late() {
        let (mut tally, day) = (SpendTally::new(), 86_400);
        for now in 0..3 * day {
            tally.release(|stamp| stamp + day <= now);
            tally.spend(1);
            tally.stamp(tally.seen(), now, day);
            assert!(tally.marks.len() as u64 <= PARTS + 1 && tally.used() <= day + day / PARTS);
        }
    }

    #[test]
    fn the_stored_form_stays_the_same() {
        let stored = [&[1][..], &[7; 16], &[2, 1, 5, 0x80, 1]].concat();
        let tally = SpendTally { id: [7; 16], released: 2, marks: vec![(5, 128)] };
        assert_eq!(SpendTally::decode(&stored), Ok(tally));
    }
}
