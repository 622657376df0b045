//! Whose order may have the cell's next number.
//!
//! All keys share one sequence, so the one nearest the leader could take every number. A key whose
//! order has lost its number is therefore owed the next, and the leader holds other keys' orders
//! back until it has had it. Stronger keys go first, and equals in turn. Only progress depends on it.
//!
//! Every member keeps this from the entries that it applies, so it outlasts a leader.

use crate::state::{State, strength};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::order::SignedOrder;

/// How long others wait for a key that has gone quiet.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct OrderTurns {
    /// The next number, as of the last entry seen here. A snapshot can put the state ahead of it.
    next: u64,
    /// The first number whose order was seen here.
    seen_from: u64,
    /// How many orders of unlimited keys have used or lost a number since.
    unlimited_orders: u64,
    /// The latest number that each key has used or lost, so that a replay earns no turn.
    last_of: BTreeMap<PublicKey, u64>,
    /// The earliest first.
    waiting: Vec<OwedTurn>,
}

struct OwedTurn {
    signer: Delegation,
    until: Duration,
}

impl OrderTurns {
    /// Changes with each new order of an unlimited key, and when a snapshot may hide one.
    pub fn mark_of_unlimited_orders(&self, state: &State) -> [u64; 2] {
        match state.next_order() == self.next {
            true => [self.seen_from, self.unlimited_orders],
            false => [state.next_order(), 0],
        }
    }

    /// Call for each order that `state` has just applied. The next number was `before` until then.
    pub fn applied(&mut self, signed: &SignedOrder, before: u64, state: &State, now: Duration) {
        if before != self.next {
            (self.seen_from, self.unlimited_orders) = (before, 0);
        }
        self.next = state.next_order();
        let (signer, sequence) = (signed.delegation(), signed.unverified().sequence);
        let is_news = self.last_of.get(&signer.key).is_none_or(|&last| last < sequence)
            && (self.seen_from..self.next).contains(&sequence);
        if !is_news || signer.serial < state.floors.signer {
            return;
        }
        self.last_of.insert(signer.key, sequence);
        // One that lost counts too, since it is told of success if a limited key gave its like.
        self.unlimited_orders += u64::from(signer.limits.is_none());
        self.forget_the_absent(state, now);
        match self.next == before {
            true => _ = self.place_of(signer, now),
            false => self.waiting.retain(|owed| owed.signer.key != signer.key),
        }
    }

    /// Whether this verified order's number is used, and an entry for it would tell nobody anything.
    pub fn is_replay(&self, signed: &SignedOrder, state: &State) -> bool {
        let (signer, sequence, next) =
            (signed.delegation(), signed.unverified().sequence, state.next_order());
        let [seen_from, _] = self.mark_of_unlimited_orders(state);
        let is_known = self.last_of.get(&signer.key).is_some_and(|&last| sequence <= last);
        let is_old = sequence < seen_from.min(next - 1);
        sequence < next
            && !state.is_a_new_try(signed)
            && (is_known || is_old || signer.serial < state.floors.signer)
    }

    /// Whether the leader must hold this verified order back. If so, its key waits its turn too.
    pub fn must_wait(&mut self, signed: &SignedOrder, state: &State, now: Duration) -> bool {
        self.forget_the_absent(state, now);
        let signer = signed.delegation();
        let place = self.waiting.iter().position(|owed| owed.signer.key == signer.key);
        let goes_first = |(at, other): (usize, &OwedTurn)| {
            let (theirs, ours) = (strength(&other.signer), strength(signer));
            theirs > ours || (theirs == ours && place.is_none_or(|place| at < place))
        };
        let must_wait = signed.unverified().sequence >= state.next_order()
            && self.waiting.iter().enumerate().any(goes_first);
        if must_wait {
            self.place_of(signer, now).until = now + PATIENCE;
        }
        must_wait
    }

    fn place_of(&mut self, signer: &Delegation, now: Duration) -> &mut OwedTurn {
        let place = self.waiting.iter().position(|owed| owed.signer.key == signer.key);
        let place = place.unwrap_or_else(|| {
            self.waiting.push(OwedTurn { signer: signer.clone(), until: now + PATIENCE });
            self.waiting.len() - 1
        });
        &mut self.waiting[place]
    }

    fn forget_the_absent(&mut self, state: &State, now: Duration) {
        self.waiting.retain(|it| now < it.until && it.signer.serial >= state.floors.signer);
    }
}
