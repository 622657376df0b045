//! Ties a halt order to one launch of a node and to its present situation, so that a kept order is
//! worthless.

use std::time::Duration;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::keys::Secret;

const HOUR: Duration = Duration::from_secs(60 * 60);
const HOURS_TO_SIGN: u32 = 24;

/// No host can foresee a challenge, so none can get an order signed for a later outage.
pub(super) struct HaltChallenge {
    seed: Secret,
    issued: u64,
    current: Option<Hash>,
}

impl HaltChallenge {
    pub fn new(entropy: &Secret) -> Self {
        Self { seed: entropy.derive("tallyguard halt seed", &[]), issued: 0, current: None }
    }

    /// For the roots. It changes with each order of an unlimited key, which is how they withdraw theirs.
    pub fn for_roots(&self, orders_mark: [u64; 2], host_time: Duration) -> Hash {
        let hour = host_time.as_secs() / HOUR.as_secs();
        let situation = [orders_mark[0], orders_mark[1], hour].map(u64::to_le_bytes);
        Hash(*self.seed.derive("tallyguard root halt challenge", situation.as_flattened()).expose())
    }

    /// Whether any of `challenges` was issued to the roots within a day, and since the last such order.
    ///
    /// A host that stops its clock keeps an order alive only for its own node, which it could kill.
    pub fn is_fresh_for_roots(
        &self,
        challenges: &[Hash],
        orders_mark: [u64; 2],
        host_time: Duration,
    ) -> bool {
        let mut times = (0..=HOURS_TO_SIGN).filter_map(|hours| host_time.checked_sub(hours * HOUR));
        times.any(|then| challenges.contains(&self.for_roots(orders_mark, then)))
    }

    /// For a signing key. Every caller gets the same challenge until it expires, so none can void another's order.
    pub fn issue(&mut self) -> Hash {
        *self.current.get_or_insert_with(|| {
            self.issued += 1;
            let derived = self.seed.derive("tallyguard halt challenge", &self.issued.to_le_bytes());
            Hash(*derived.expose())
        })
    }

    pub fn current(&self) -> Option<Hash> {
        self.current
    }

    pub fn expire(&mut self) {
        self.current = None;
    }
}
