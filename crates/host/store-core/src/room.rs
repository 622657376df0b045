//! Nobody tells a store that a volume is retired, and it may read an idle volume's head only minutes later. Signing
//! hands that room out at once, so a store that lacks room reads its heads again.

use std::time::Duration;

/// A store may lack room for good, and is then asked for it again and again. These bound what that costs the mesh.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_FOR_A_VOLUME: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(crate) struct RoomSearch {
    is_wanted: bool,
    next_at: Duration,
}

impl RoomSearch {
    /// One that comes too soon is forgotten, since whoever was refused asks again.
    pub fn note_refusal(&mut self, volumes: usize, now: Duration) {
        if self.next_at <= now {
            self.is_wanted = true;
            self.next_at = now + LEAST_PAUSE.max(PAUSE_FOR_A_VOLUME * volumes as u32);
        }
    }

    /// Whether to begin a pass over all volumes.
    pub fn begins(&mut self) -> bool {
        std::mem::take(&mut self.is_wanted)
    }
}
