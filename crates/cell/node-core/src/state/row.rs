//! What a cell keeps for one volume, and what a program's command does to it.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::admin::{ListedState, ListedVolume};
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::event::{Event, EventKind};
use tallyguard_protocol::frame::{Caller, Request};
use tallyguard_protocol::ids::{MachineTag, ProgramId, VolumeId};
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::transfer::Binding;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub volume_state: VolumeState,
    pub binding: Binding,
    /// The record as it left for another cell. It is never served, only exported again.
    pub exported: Option<Box<Record>>,
}

/// A program's command, as the log holds it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub volume: VolumeId,
    pub sender: Sender,
    pub command: Command,
    pub claimant: ClaimantToken,
}

/// What a command depends on in its sender's token, besides the security version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClaimantToken {
    pub program: ProgramId,
    pub signer_serial: u32,
    pub machine: MachineTag,
}

impl From<&Caller> for ClaimantToken {
    fn from(&Caller { program, signer_serial, machine, .. }: &Caller) -> Self {
        Self { program, signer_serial, machine }
    }
}

impl From<ClaimantToken> for Binding {
    fn from(ClaimantToken { program, signer_serial, machine }: ClaimantToken) -> Self {
        Self { program: Some(program), signer_serial, machine: Some(machine) }
    }
}

impl From<&Request> for Operation {
    fn from(Request { caller, command, .. }: &Request) -> Self {
        let &Caller { volume, sender, .. } = caller;
        Self { volume, sender, command: *command, claimant: caller.into() }
    }
}

impl Operation {
    /// What goes on record if it succeeds.
    pub fn event(&self) -> Option<Event> {
        let kind = match self.command {
            Command::Claim { .. } => EventKind::Claimed,
            Command::Fence { .. } => EventKind::Interrupted,
            _ => return None,
        };
        Some(Event {
            kind,
            volume: self.volume,
            program: self.claimant.program,
            machine: self.claimant.machine,
            launch: self.sender.owner,
        })
    }
}

impl Default for Row {
    fn default() -> Self {
        Self::UNKNOWN
    }
}

impl Row {
    pub const UNKNOWN: Self = Self {
        volume_state: VolumeState::Unknown,
        binding: Binding { program: None, signer_serial: 0, machine: None },
        exported: None,
    };

    pub fn new(volume_state: VolumeState, binding: Binding) -> Self {
        Self { volume_state, binding, exported: None }
    }

    pub fn listed_as(&self, volume: VolumeId) -> ListedVolume {
        let state = match self.volume_state {
            VolumeState::Live(Record { security_version, .. }) => {
                ListedState::Live { security_version }
            }
            VolumeState::Destroyed => ListedState::Destroyed,
            // A volume that is unknown has no row.
            VolumeState::Moved { .. } | VolumeState::Unknown => ListedState::Moved,
        };
        ListedVolume { volume, state, program: self.binding.program, machine: self.binding.machine }
    }

    /// None for a volume that is unknown.
    pub fn whereabouts(&self) -> Option<Whereabouts> {
        Some(match self.volume_state {
            VolumeState::Unknown => return None,
            VolumeState::Live(Record { counter, .. }) => {
                Whereabouts::Here { machine: self.binding.machine, counter }
            }
            VolumeState::Moved { to, moves } => {
                let owned_at = self.exported.as_ref().and_then(|it| it.owner.map(|_| it.counter));
                Whereabouts::Left { to: to.route, moves, owned_at }
            }
            VolumeState::Destroyed => Whereabouts::Destroyed,
        })
    }

    /// Whether the volume is live and belongs to another program than this one.
    pub fn excludes(&self, program: ProgramId) -> bool {
        matches!(self.volume_state, VolumeState::Live(_))
            && self.binding.program.is_some_and(|bound| bound != program)
    }

    /// The row that `operation` would leave in a cell at `generation`, or none if it would fail.
    pub fn after(&self, operation: &Operation, generation: u16) -> Option<Self> {
        let binding = match operation.command {
            _ if self.excludes(operation.claimant.program) => return None,
            Command::Claim { .. } => operation.claimant.into(),
            _ => self.binding,
        };
        let mut volume_state = self.volume_state;
        volume_state.apply(&operation.sender, &operation.command, generation);
        (volume_state != self.volume_state).then(|| Self::new(volume_state, binding))
    }
}
