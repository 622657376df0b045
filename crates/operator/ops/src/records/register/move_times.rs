//! When volumes moved, while the cells have no tags. Release 0.4's tools could not read that in a shard.
//!
//! Earlier releases move volumes without touching this file. So a time counts only while the entry still has the
//! two cells that it was noted with.

use super::RegisterEntry;
use crate::files::document::Document;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallyguard_protocol::ids::Lineage;

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TimedMove {
    from: Option<Lineage>,
    to: Lineage,
    /// As in [`RegisterEntry::moved_at`].
    at: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct MoveTimes(BTreeMap<String, TimedMove>);

impl Document for MoveTimes {
    const FORMAT: &'static str = "times of moves";
}

impl MoveTimes {
    /// The time of the move that `entry` shows.
    pub fn of(&self, volume: &str, entry: &RegisterEntry) -> Option<u64> {
        let shown = (entry.came_from, entry.home.kept_by);
        self.0.get(volume).filter(|it| (it.from, it.to) == shown).map(|it| it.at)
    }

    /// With None it forgets the time.
    pub fn set(&mut self, volume: &str, entry: &RegisterEntry, at: Option<u64>) {
        let (from, to) = (entry.came_from, entry.home.kept_by);
        match at {
            Some(at) => self.0.insert(volume.into(), TimedMove { from, to, at }),
            None => self.0.remove(volume),
        };
    }

    /// Notes a new move, as later than the one before whatever the clock says.
    pub fn note(&mut self, volume: &str, entry: &RegisterEntry, now: u64) {
        let earliest = self.0.get(volume).map_or(0, |it| it.at.saturating_add(1));
        self.set(volume, entry, Some(now.max(earliest)));
    }
}
