//! Limits how many volumes do something at once, which bounds their memory and their share of the disk.

use std::collections::{BTreeMap, VecDeque};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Size;

const TURNS: usize = 16;
/// The most that a chore reads at a time.
pub(crate) const CHORE_PIECE: Size = Size { usual: 512 << 10, shrunk: 300 };

#[derive(Debug, Default)]
pub(crate) struct ChoreTurns {
    taken: usize,
    line: VecDeque<VolumeId>,
    /// Each volume in the line, and whether it has gone to the front.
    waiting: BTreeMap<VolumeId, bool>,
    called: Option<VolumeId>,
}

impl ChoreTurns {
    /// Takes a turn, or else a place in the line. A volume that someone waits for goes to the front.
    pub fn take(&mut self, volume: VolumeId, is_urgent: bool) -> bool {
        if self.taken < TURNS && (self.called.take() == Some(volume) || self.waiting.is_empty()) {
            self.taken += 1;
            return true;
        }
        match (self.waiting.get(&volume), is_urgent) {
            (None | Some(false), true) => self.line.push_front(volume),
            (None, false) => self.line.push_back(volume),
            _ => return false,
        }
        self.waiting.insert(volume, is_urgent);
        false
    }

    /// How many things each volume that has a turn may do at once, so that all together do no more.
    pub fn share(&self) -> usize {
        TURNS / self.taken.max(1)
    }

    pub fn give_back(&mut self) {
        self.taken -= 1;
    }

    /// The next volume that may take a turn.
    pub fn call(&mut self) -> Option<VolumeId> {
        self.called = None;
        while self.called.is_none() && self.taken < TURNS {
            let volume = self.line.pop_front()?;
            self.called = self.waiting.remove(&volume).map(|_| volume);
        }
        self.called
    }
}
