//! How an idle owner shows through its cell that it lives, with no record and no store.
//!
//! A *pulse* is an advance to the next counter with the digest that the head already has. Every cell takes one, and only
//! from the owner. Stores and files know a head by its digest, so a recovery that loses a pulse loses nothing.
//!
//! A pulse that came after a write could put the head back, so every later write has a higher counter.
//!
//! It goes beside the channel, once. So no call waits for it, and its answer ends nothing.

use tallyguard_protocol::planted::Size;
use tallyguard_protocol::record::WINDOW;

/// Pulses stop this far past the last ack, since the next record must lie within a window of that.
const MOST: u64 = WINDOW / 2;
/// So at twice this distance, the owner counts on from the pulse this far back, as it does from a claim. The next log's
/// name proves that pulse, which is why it is an old one.
const STRIDE: Size = Size { usual: WINDOW as usize / 8, shrunk: 2 };

#[derive(Default)]
pub(super) struct Pulses {
    /// The counter of the last that was begun.
    pub last: u64,
    /// That of the last that the mesh was heard to hold.
    heard: u64,
}

impl Pulses {
    /// The counter to send, while the mesh is not known to have it or a later one.
    pub fn unheard(&self, mesh_counter: u64) -> Option<u64> {
        (self.last > self.heard.max(mesh_counter)).then_some(self.last)
    }

    /// Call it only once every write is acked. An owner that the mesh's answers do not reach gets no further.
    pub fn begin(&mut self, mesh_counter: u64) {
        if self.unheard(mesh_counter).is_none() && self.last < mesh_counter + MOST {
            self.last = self.last.max(mesh_counter) + 1;
        }
    }

    pub fn hear(&mut self, counter: u64) {
        self.heard = if counter == self.last { counter } else { self.heard };
    }

    /// The counter to count on from, once the last ack is too far behind.
    pub fn new_base(&self, mesh_counter: u64) -> Option<u64> {
        let stride = STRIDE.get() as u64;
        (self.heard >= mesh_counter + 2 * stride).then(|| self.heard - stride)
    }
}
