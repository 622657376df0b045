//! Makes two launches ask one keeper for one baton at the same moment.

use std::sync::{Condvar, Mutex};
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::ids::{CellId, Hash, MemberId};
use tallyguard_protocol::parking::{Parked, ToKeeper};
use tallyguard_protocol::wire::KEEPER_LINK;

const RIVALS: usize = 2;
const NOISE_TAG: usize = 16;
/// What the numbers in a request may add to its length.
const LONGER_NUMBERS: usize = 12;

/// The taps on both launches' links share one.
#[derive(Default)]
pub struct BatonRace {
    asking: Mutex<usize>,
    has_begun: Condvar,
}

impl BatonRace {
    /// Holds up a request for the baton until the rival has made one too. A host knows it by its length.
    pub fn hold_if_a_request(&self, sent: &[u8]) {
        let (start, end) = (LogLink::FIRST, LogLink::FIRST);
        let log = SyncedLog { checkpoint: 0, contents: Hash([0; 32]), start, end };
        let parked = Parked { cell: CellId([0; 32]), member: MemberId([0; 8]), hop: 0, log };
        let shortest = KEEPER_LINK.encode(&ToKeeper::Take(parked)).len() + NOISE_TAG;
        if lengths(sent).any(|it| (shortest..shortest + LONGER_NUMBERS).contains(&it)) {
            let mut asking = self.asking.lock().unwrap();
            *asking += 1;
            self.has_begun.notify_all();
            drop(self.has_begun.wait_while(asking, |asking| *asking < RIVALS));
        }
    }

    pub fn has_begun(&self) -> bool {
        *self.asking.lock().unwrap() >= RIVALS
    }
}

/// A node sends each message whole, after its length.
fn lengths(mut sent: &[u8]) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let (length, rest) = sent.split_first_chunk()?;
        let length = u16::from_le_bytes(*length).into();
        sent = rest.get(length..)?;
        Some(length)
    })
}
