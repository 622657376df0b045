//! Tells the host's log of a healing: why it began, what it lacks, and that it has ended.

use super::host_log::{tell_host, tell_host_before_exit};
use crate::disk::{is_full, is_shortage};
use std::io::{self, ErrorKind::NotFound};

#[derive(Default)]
pub(super) struct DamageReport {
    /// It is told only once the instance knows that it is the owner, and so that no successor did it.
    untold: Option<io::Error>,
    is_healing: bool,
    /// The files are written afresh after a recovery too, which is no news to the host.
    has_told_of_damage: bool,
    lacks_room: bool,
    /// The longest that this healing's checkpoint has tried to be, when it filled the disk.
    least_room: u64,
}

impl DamageReport {
    pub fn note_damage(&mut self, damage: io::Error) {
        // In an outage this is all that explains why a close waits.
        if self.untold.is_none() && !self.is_healing {
            tell_host(
                "the volume's files have changed. Keep this program running until the mesh has \
                 said whether a successor did that",
            );
        }
        self.untold.get_or_insert(damage);
    }

    pub fn note_attempt(&mut self) {
        self.is_healing = true;
        if let Some(damage) = self.untold.take() {
            self.has_told_of_damage = true;
            tell_host(format_args!(
                "warning: the volume is damaged: {damage}. It is healing from memory, and may be \
                 lost if this program ends first"
            ));
        }
    }

    pub fn is_healing(&self) -> bool {
        self.is_healing
    }

    pub fn note_failure(&mut self, error: &io::Error) {
        let is_tried_again =
            is_shortage(error) || self.has_told_of_damage && error.kind() != NotFound;
        if self.is_healing && is_tried_again && !std::mem::replace(&mut self.lacks_room, true) {
            tell_host(match is_full(error) {
                true => {
                    "warning: the volume has no room to heal. Keep this program running, and make \
                         room on its disk for another copy of its data"
                        .into()
                }
                false => format!(
                    "warning: the volume cannot heal yet: {error}. Keep this program running, and \
                     put that right"
                ),
            });
        }
    }

    pub fn note_overflow(&mut self, length: u64) {
        self.least_room = if self.is_healing { self.least_room.max(length) } else { 0 };
    }

    /// An attempt that is sure to fail would only take the last room from others for a moment. The disk's word
    /// alone would not do, since it may take more than it says.
    pub fn is_worth_trying(&self, room: impl FnOnce() -> u64) -> bool {
        self.least_room == 0 || room() >= self.least_room
    }

    pub fn note_end(&mut self) {
        (self.is_healing, self.least_room) = (false, 0);
        if std::mem::take(&mut self.has_told_of_damage) | std::mem::take(&mut self.lacks_room) {
            tell_host_before_exit("the volume has healed");
        }
    }
}
