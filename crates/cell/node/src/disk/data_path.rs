//! Whether the host's data path leads to the directory that the log is written in.
//!
//! A recovery reads what the path leads to, which may be a copy that looks whole. So no sync
//! counts while it leads elsewhere. The log goes on meanwhile, and the node can still park.

use crate::input::PathChange;

#[derive(Default)]
pub struct DataPath {
    latest: PathChange,
    /// The last change for which the node has locked the directory that the path led to.
    followed: PathChange,
    /// How often the log has been told to move.
    moves: u64,
    /// The last sync in the present directory, if it has yet to count.
    uncounted: Option<u64>,
}

impl DataPath {
    pub fn leads_elsewhere(&self) -> bool {
        self.followed < self.latest
    }

    pub fn note_change(&mut self, change: PathChange) {
        self.latest = change;
    }

    pub fn note_followed(&mut self, change: PathChange) {
        self.followed = change;
    }

    pub fn note_move(&mut self) {
        (self.moves, self.uncounted) = (self.moves + 1, None);
    }

    /// One from before the last move never counts. The new directory's checkpoint stands for it.
    pub fn note_sync(&mut self, sequence_number: u64, moves: u64) {
        if moves == self.moves {
            self.uncounted = Some(sequence_number);
        }
    }

    /// The sync that votes may now rest on, if there is a new one.
    pub fn take_sync(&mut self) -> Option<u64> {
        if self.leads_elsewhere() { None } else { self.uncounted.take() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_waits_until_the_latest_change_has_led_back() {
        let mut path = DataPath::default();
        [1, 2].into_iter().for_each(|change| path.note_change(change));
        path.note_sync(7, 0);
        path.note_followed(1);
        assert_eq!(path.take_sync(), None);
        path.note_followed(2);
        assert_eq!([path.take_sync(), path.take_sync()], [Some(7), None]);
    }

    #[test]
    fn no_sync_in_the_old_directory_counts_after_a_move() {
        let mut path = DataPath::default();
        path.note_change(1);
        path.note_sync(7, 0);
        path.note_move();
        path.note_followed(1);
        assert_eq!(path.take_sync(), None);
        path.note_sync(8, 0);
        assert_eq!(path.take_sync(), None);
        path.note_sync(9, 1);
        assert_eq!(path.take_sync(), Some(9));
    }
}
