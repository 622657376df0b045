//! What a cell records of programs' claims, fencings and refused boots, so that its operator can
//! see who attacked. No answer to a program depends on it.

use crate::frame::{Answer, Caller, Request};
use crate::ids::{MachineTag, OwnerId, ProgramId, VolumeId};
use crate::record::{AlarmReason, Command, VolumeState};
use serde::{Deserialize, Serialize};

/// The names in it were attested in the launch's handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    pub kind: EventKind,
    pub volume: VolumeId,
    pub program: ProgramId,
    pub machine: MachineTag,
    pub launch: OwnerId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EventKind {
    Claimed,
    /// The launch learnt that it no longer owns the volume.
    Fenced,
    Refused(Reason),
    /// The launch stopped a busy owner, so as to claim the volume. It may never have claimed.
    Interrupted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    /// The program's own word, with its MAC.
    Reported(AlarmReason),
    Destroyed,
    VersionTooLow,
    SignerRetired,
    WrongProgram,
    MachineRevoked,
    CellFull,
}

/// An event, with its place among all that the cell has recorded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordedEvent {
    pub number: u64,
    pub event: Event,
}

/// Seconds since 1970, on a host's word. They are only ever shown.
pub type UnixTime = u32;

/// A recorded event, with what a cell keeps beside it from level 3 on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetailedEvent {
    pub recorded: RecordedEvent,
    /// For a claim or an interruption, the volume's last claimant's machine, if that is another.
    pub taken_from: Option<MachineTag>,
    pub time: Option<UnixTime>,
}

impl From<RecordedEvent> for DetailedEvent {
    fn from(recorded: RecordedEvent) -> Self {
        Self { recorded, taken_from: None, time: None }
    }
}

impl Event {
    fn new(kind: EventKind, caller: &Caller) -> Self {
        let &Caller { volume, program, machine, sender, .. } = caller;
        Self { kind, volume, program, machine, launch: sender.owner }
    }

    /// What a program reports of itself in `request`, if anything.
    pub fn reported_in(request: &Request) -> Option<Self> {
        let kind = match request.command {
            Command::Alarm(AlarmReason::Fenced) => EventKind::Fenced,
            Command::Alarm(why) => EventKind::Refused(Reason::Reported(why)),
            _ => return None,
        };
        Some(Self::new(kind, &request.caller))
    }

    /// The refusal or fencing that `answer` amounts to for the sender of `request`, if any.
    pub fn answered(request: &Request, answer: &Answer) -> Option<Self> {
        let (sender, refused) = (&request.caller.sender, EventKind::Refused);
        let kind = match (answer, request.command) {
            (_, Command::Alarm(_))
            | (Answer::VolumeState(_), Command::HeadForStore)
            | (Answer::Revocations(_), _) => {
                return None;
            }
            (Answer::CellFull, _) => refused(Reason::CellFull),
            (Answer::VersionTooLow { .. }, _) => refused(Reason::VersionTooLow),
            // The program ends with the same `error` for both.
            (Answer::SignerRetired | Answer::NotEntered, _) => refused(Reason::SignerRetired),
            (Answer::WrongProgram, _) => refused(Reason::WrongProgram),
            (Answer::MachineRevoked, _) => refused(Reason::MachineRevoked),
            (Answer::VolumeState(VolumeState::Destroyed), Command::Destroy) => return None,
            (Answer::VolumeState(VolumeState::Destroyed), _) => refused(Reason::Destroyed),
            (Answer::VolumeState(VolumeState::Unknown | VolumeState::Moved { .. }), _) => {
                return None;
            }
            (Answer::VolumeState(VolumeState::Live(record)), command) => match command {
                _ if record.owner == Some(sender.owner) => return None,
                Command::Advance { .. } | Command::Destroy => EventKind::Fenced,
                _ if record.security_version > sender.security_version => {
                    refused(Reason::VersionTooLow)
                }
                // A boot reads the head, and tries again after a claim that it lost.
                _ => return None,
            },
        };
        Some(Self::new(kind, &request.caller))
    }
}

impl EventKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Claimed => "claimed",
            Self::Fenced => "fenced",
            Self::Refused(_) => "refused",
            Self::Interrupted => "interrupted",
        }
    }

    /// The `error` value that the program ended with.
    pub fn reason(self) -> Option<&'static str> {
        Some(match self {
            Self::Claimed | Self::Interrupted => return None,
            Self::Fenced => "fenced",
            Self::Refused(Reason::Reported(why)) => why.as_str(),
            Self::Refused(Reason::Destroyed) => "destroyed",
            Self::Refused(Reason::VersionTooLow) => "version_too_low",
            Self::Refused(Reason::SignerRetired) => "not_attested",
            Self::Refused(Reason::WrongProgram) => "wrong_program",
            Self::Refused(Reason::MachineRevoked) => "revoked",
            Self::Refused(Reason::CellFull) => "cell_full",
        })
    }
}
