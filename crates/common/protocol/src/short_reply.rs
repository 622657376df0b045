//! The usual reply to an advance, without the parts that repeat its request.
//!
//! A relay still holds the request, and restores the reply from it. The MAC is the whole reply's,
//! so a program checks the same bytes as ever, and a wrong restoration is just another forgery.

use crate::frame::{self, Answer, Reply, ReplyTo, Request};
use crate::ids::Route;
use crate::record::{Command, Record, VolumeState};
use crate::wire::{self, Malformed};
use serde::{Deserialize, Serialize};

/// A probe with this route asks a node for short replies.
pub const SHORT_REPLIES_WANTED: Route = Route(*b"shorter?");

/// What a record holds that the advance which made it does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortReply {
    epoch: u64,
    moves: u32,
}

impl ShortReply {
    /// None unless `answer` is the very record that `request` asked for.
    pub fn new(request: &Request, answer: Answer) -> Option<Self> {
        let Answer::VolumeState(VolumeState::Live(Record { epoch, moves, .. })) = answer else {
            return None;
        };
        Some(Self { epoch, moves }).filter(|short| short.answer_to(request) == Some(answer))
    }

    fn answer_to(self, request: &Request) -> Option<Answer> {
        let Command::Advance { counter, digest } = request.command else { return None };
        let (Self { epoch, moves }, sender) = (self, request.caller.sender);
        let (owner, security_version) = (Some(sender.owner), sender.security_version);
        let record = Record { counter, digest, owner, epoch, security_version, moves };
        Some(Answer::VolumeState(VolumeState::Live(record)))
    }

    /// Appends this to `out`, in place of the frame that would give `answer`.
    pub fn seal(self, reply_to: &ReplyTo, answer: Answer, out: &mut Vec<u8>) {
        let start = out.len();
        let mac = reply_to.seal(answer, out);
        out.truncate(start);
        wire::FRAME.encode_into(&self, out);
        out.extend_from_slice(&mac.0);
    }

    /// Appends to `out` the reply frame that `short` stands for. Neither MAC is checked.
    pub fn restore(short: &[u8], request: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let ((short, mac), (request, request_mac)) = (frame::split(short)?, frame::split(request)?);
        let (short, request): (Self, Request) =
            (wire::FRAME.decode(short)?, wire::FRAME.decode(request)?);
        let answer = short.answer_to(&request).ok_or(Malformed::Encoding)?;
        let reply = Reply { serial: request.serial, request: request_mac, answer };
        wire::FRAME.encode_into(&reply, out);
        out.extend_from_slice(&mac.0);
        Ok(())
    }
}
