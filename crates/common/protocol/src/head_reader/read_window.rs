//! The reads that a store has with one cell at a time.
//!
//! A cell cannot tell that a read is no longer wanted, and thousands of stores share it. So a request keeps
//! its place until it is answered, however late that is, and a cell that answers late is sent fewer.

use crate::ids::VolumeId;
use std::time::Duration;

const NARROWEST: usize = 4;
const WIDEST: usize = 32;
/// An answer has queued if it takes this much longer than twice the quickest.
const SHORT_QUEUE: Duration = Duration::from_millis(50);
/// A request that is turned away keeps its place for this long, or refusals would speed the store up.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_millis(200);

struct WindowPlace {
    volume: VolumeId,
    serial: u64,
    sent: Duration,
    is_refused: bool,
}

#[derive(Default)]
pub(super) struct ReadWindow {
    places: Vec<WindowPlace>,
    /// The room beyond [`NARROWEST`].
    earned: usize,
    quickest: Option<Duration>,
}

impl ReadWindow {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.places.len() < NARROWEST + self.earned
    }

    pub fn take_place(&mut self, volume: VolumeId, serial: u64, sent: Duration) {
        self.places.push(WindowPlace { volume, serial, sent, is_refused: false });
    }

    /// The serial of the volume's request, if an answer may yet come.
    pub fn awaited(&self, volume: VolumeId) -> Option<u64> {
        self.places.iter().find(|it| it.volume == volume && !it.is_refused).map(|it| it.serial)
    }

    pub fn answered(&mut self, serial: u64, now: Duration) {
        let Some(at) = self.places.iter().position(|it| it.serial == serial) else { return };
        let took = now - self.places.swap_remove(at).sent;
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        self.earned = match took < 2 * quickest + SHORT_QUEUE {
            true => (self.earned + 1).min(WIDEST - NARROWEST),
            false => self.earned / 2,
        };
    }

    pub fn refused(&mut self, serial: u64) {
        if let Some(place) = self.places.iter_mut().find(|it| it.serial == serial) {
            place.is_refused = true;
            self.earned /= 2;
        }
    }

    /// Frees the places of the requests that are no longer `wanted`.
    pub fn review(&mut self, wanted: impl Fn(u64) -> bool, now: Duration) {
        let has_lapsed = |it: &WindowPlace| it.is_refused && it.sent + REFUSAL_COUNTS_FOR <= now;
        self.places.retain(|it| wanted(it.serial) && !has_lapsed(it));
    }
}
