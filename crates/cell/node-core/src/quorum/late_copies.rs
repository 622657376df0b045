//! The advances for voters that a round has done without.
//!
//! No ack waits for them, but a recovery from old or cut logs may need every copy. So each such voter
//! gets a few milliseconds' rounds at once, for the price of one packet and one sync. To the rules
//! these are slow messages.

use super::effect::Effect;
use super::flow::Flow;
use super::messages::Round;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// Once a voter stores this many advances in a millisecond, the cell has no time for spare copies.
const HEAVY: usize = 1000;
/// Without them it stores a little over half as many.
const LIGHT_AGAIN: usize = HEAVY / 2;
const STOPPED_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Default)]
pub(super) struct LateCopies {
    kept: Vec<(MemberId, Round)>,
    stored: Flow,
    is_heavy: bool,
    last_stored: Duration,
}

impl LateCopies {
    pub fn count_stored(&mut self, advances: usize, now: Duration) {
        self.stored.count(advances, now);
        self.last_stored = now;
        self.is_heavy = self.stored.per_milli() >= if self.is_heavy { LIGHT_AGAIN } else { HEAVY };
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    /// Only a round updates the count, so this also asks whether rounds have stopped.
    pub fn is_still_heavy(&self, now: Duration) -> bool {
        self.is_heavy && now < self.last_stored + STOPPED_AFTER
    }

    pub fn keep(&mut self, copies: impl Iterator<Item = (MemberId, Round)>) {
        if !self.is_heavy {
            self.kept.extend(copies.filter(|(_, round)| round.question.advances().is_some()));
        }
    }

    /// Asks `voter` about `round`, behind all that was kept for it.
    pub fn ask<T>(&mut self, voter: MemberId, round: Round, effects: &mut Vec<Effect<T>>) {
        let its = self.kept.extract_if(.., |(to, _)| *to == voter).map(|(_, kept)| kept);
        let others = its.filter(|kept| kept.number != round.number);
        effects.extend(others.map(|kept| Effect::Ask(voter, kept)));
        effects.push(Effect::Ask(voter, round));
    }

    pub fn send_all<T>(&mut self, effects: &mut Vec<Effect<T>>) {
        effects.extend(self.kept.drain(..).map(|(voter, round)| Effect::Ask(voter, round)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quorum::Question;

    #[test]
    fn only_a_heavy_cell_does_without_its_copies() {
        let (mut copies, mut now) = (LateCopies::default(), Duration::ZERO);
        let round = Round { number: 1, settled: 0, question: Question::Store(Default::default()) };
        let sent = [HEAVY - 1, HEAVY, LIGHT_AGAIN, LIGHT_AGAIN - 1].map(|per_milli| {
            for _ in 0..2 {
                now += Duration::from_millis(10);
                copies.count_stored(10 * per_milli, now);
            }
            let mut effects = Vec::<Effect<()>>::new();
            copies.keep([(MemberId([1; 8]), round.clone())].into_iter());
            copies.send_all(&mut effects);
            effects.len()
        });
        assert_eq!(sent, [1, 0, 0, 1]);
    }
}
