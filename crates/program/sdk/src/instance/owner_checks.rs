//! Asking the mesh who owns the volume, without waiting for the writes that are under way.
//!
//! An answer on the channel overtakes every earlier request, so there a confirmation cannot pass an advance.
//! A *check* goes beside the channel, with a serial below the channel's first. It is sent once, and its answer
//! can only say yes. The channel takes over whatever is left after a tick, or after any other answer.

use super::channel::MeshChannel;
use super::{Output, Outputs};
use tallyguard_protocol::frame::{Answer, MAX_FRAME};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, VolumeState};

/// A check has the number of its call, and its serial is that far below `base`.
pub(super) struct OwnerChecks {
    base: u64,
    last: u64,
    /// The mesh has named this owner after each call up to this one began.
    confirmed: u64,
    /// The channel confirms those up to this one.
    handed_over: u64,
}

impl OwnerChecks {
    /// The channel must not have sent anything.
    pub fn beside(channel: &MeshChannel) -> Self {
        Self { base: channel.next_serial(), last: 0, confirmed: 0, handed_over: 0 }
    }

    pub fn send(&mut self, call: u64, channel: &MeshChannel, out: &mut Outputs) {
        self.last = call;
        if let Some((route, session)) = channel.session() {
            let (serial, mut frame) = (self.base.wrapping_sub(call), Vec::with_capacity(MAX_FRAME));
            session.seal_request(serial, Command::Head, &mut frame);
            out.push_back(Output::Request { route, serial, frame });
        }
    }

    /// Takes any frame. Returns whether the channel must now confirm the owner.
    pub fn hear(&mut self, frame: &[u8], channel: &MeshChannel) -> bool {
        let session = channel.session().filter(|_| self.are_open());
        let Some(reply) = session.and_then(|(_, it)| it.open_reply(frame).ok()) else {
            return false;
        };
        let call = match Bug::EarlierCheckCounts.is_planted() {
            false => self.base.wrapping_sub(reply.serial),
            true => self.last,
        };
        match reply.answer {
            _ if call <= self.confirmed || call > self.last => false,
            Answer::VolumeState(VolumeState::Live(record))
                if channel.owns(&record) || Bug::CheckTakesAnyOwner.is_planted() =>
            {
                self.confirmed = call;
                false
            }
            _ => self.hand_over(),
        }
    }

    /// Returns whether the channel must now confirm the owner.
    pub fn hand_over(&mut self) -> bool {
        let were_open = self.are_open();
        self.handed_over = self.last;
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
