//! The room that volumes need beside their files, to go on writing at their present size.
//!
//! A log grows until a *rewrite* replaces it, which is a checkpoint, a spill or a merge. Only then do the old files go.

use std::collections::BTreeMap;
use tallyguard_copies::{LEAST_LOG, MAX_UNTAKEN};
use tallyguard_protocol::ids::VolumeId;

/// What one owner may have on its way. A disk of under eight times this needs an eighth of its size.
const LEAST_ROOM: u64 = MAX_UNTAKEN as u64;
/// A volume with segments rewrites a table and a few of those at a time. That is less than this and a share of its files.
const TABLES: u64 = 128 << 20;
const MERGED_SHARE: u64 = 4;

/// For a volume whose files take `bytes`. Its owner keeps within its `space`.
pub(crate) fn room_for_a_rewrite(bytes: u64, space: u64) -> u64 {
    (2 * bytes)
        .max(LEAST_LOG as u64)
        .min(TABLES + bytes / MERGED_SHARE)
        .min(space.saturating_sub(bytes))
}

/// What a disk has beyond the least, or None if it is full.
pub(super) fn spare_room(free: u64, size: u64) -> Option<u64> {
    free.checked_sub(LEAST_ROOM.min(size / 8))
}

#[derive(Debug, Default)]
pub(crate) struct Headroom {
    /// By the last probe.
    pub(super) spare: Option<u64>,
    /// What each volume with an owner needed at its last look. They may all rewrite at once.
    needs: BTreeMap<VolumeId, u64>,
    total: u64,
}

impl Headroom {
    pub fn note_need(&mut self, volume: VolumeId, need: Option<u64>) {
        self.total = self.total_with(volume, need.unwrap_or(0));
        match need {
            Some(need) => self.needs.insert(volume, need),
            None => self.needs.remove(&volume),
        };
    }

    fn total_with(&self, volume: VolumeId, need: u64) -> u64 {
        self.total - self.needs.get(&volume).unwrap_or(&0) + need
    }

    pub(super) fn is_short(&self) -> bool {
        self.spare.is_some_and(|it| it < self.total)
    }

    /// Whether this volume could be written too, whether or not it is now.
    pub fn suffices_for(&self, volume: VolumeId, need: u64) -> bool {
        self.spare.is_none_or(|it| self.total_with(volume, need) <= it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_volumes_share_the_room_and_a_stopped_one_gives_it_back() {
        let [one, other] = [1, 2].map(|it| VolumeId([it; 16]));
        let mut headroom = Headroom { spare: Some(100), ..Headroom::default() };
        [70, 60].into_iter().for_each(|need| headroom.note_need(one, Some(need)));
        assert_eq!([40, 41].map(|need| headroom.suffices_for(other, need)), [true, false]);
        assert!(headroom.suffices_for(one, 100));
        headroom.note_need(one, None);
        assert!(headroom.suffices_for(other, 100));
    }

    #[test]
    fn no_volume_needs_more_than_its_space() {
        let need = |mebibytes: u64| room_for_a_rewrite(mebibytes << 20, 100 << 20) >> 20;
        assert_eq!([30, 90, 110].map(need), [60, 10, 0]);
    }

    #[test]
    fn a_tiny_volume_needs_room_for_a_whole_log() {
        assert_eq!(room_for_a_rewrite(100_000, 100 << 20), LEAST_LOG as u64);
    }
}
