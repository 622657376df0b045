//! Asking the mesh who owns the volume, without waiting for the writes that are under way.
//!
//! An answer on the channel overtakes every earlier request, so there a confirmation cannot pass an advance.
//! A *check* goes beside the channel, with a serial that the channel then skips. It is sent once, and its answer
//! can only say yes. The channel takes over whatever is left after a tick, or after any other answer.

use super::Outputs;
use super::channel::MeshChannel;
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, VolumeState};

/// A check has the number of its call.
#[derive(Default)]
pub(super) struct OwnerChecks {
    /// The serial and the call of each that is open, oldest first.
    sent: Vec<(u64, u64)>,
    last: u64,
    /// The mesh has named this owner after each call up to this one began.
    confirmed: u64,
    /// The channel confirms those up to this one.
    handed_over: u64,
}

impl OwnerChecks {
    pub fn send(&mut self, call: u64, channel: &mut MeshChannel, out: &mut Outputs) {
        self.last = call;
        self.sent.extend(channel.send_beside(Command::Head, out).map(|serial| (serial, call)));
    }

    /// Takes any frame. Returns whether the channel must now confirm the owner.
    pub fn hear(&mut self, frame: &[u8], channel: &MeshChannel) -> bool {
        let session = channel.session().filter(|_| self.are_open());
        let Some(reply) = session.and_then(|it| it.open_reply(frame).ok()) else { return false };
        let is_answered =
            |it: &(u64, u64)| it.0 == reply.serial || Bug::EarlierCheckCounts.is_planted();
        let Some(at) = self.sent.iter().rposition(is_answered) else { return false };
        match reply.answer {
            Answer::VolumeState(VolumeState::Live(record))
                if channel.owns(&record) || Bug::CheckTakesAnyOwner.is_planted() =>
            {
                self.confirmed = self.sent[at].1;
                self.sent.drain(..=at);
                false
            }
            _ => self.hand_over(),
        }
    }

    /// Returns whether the channel must now confirm the owner.
    pub fn hand_over(&mut self) -> bool {
        let were_open = self.are_open();
        self.handed_over = self.last;
        self.sent.clear();
        were_open
    }

    /// Whether a call waits for nothing but its check.
    pub fn are_open(&self) -> bool {
        self.last > self.confirmed.max(self.handed_over)
    }

    pub fn cover(&self, call: u64) -> bool {
        call <= self.confirmed
    }
}
