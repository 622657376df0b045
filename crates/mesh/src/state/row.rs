//! What a cell keeps for one volume, and what a program's command does to it.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::admin::{ListedState, ListedVolume};
use tallyguard_protocol::event::{Event, EventKind};
use tallyguard_protocol::frame::{Caller, Request};
use tallyguard_protocol::ids::{MachineTag, ProgramId, VolumeId};
use tallyguard_protocol::record::{Command, Record, Sender, Standing};
use tallyguard_protocol::transfer::Binding;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub standing: Standing,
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
    pub claimant: Claimant,
}

/// What a command depends on in its sender's token, besides the security version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claimant {
    pub program: ProgramId,
    pub signer_serial: u32,
    pub machine: MachineTag,
}

impl From<&Caller> for Claimant {
    fn from(&Caller { program, signer_serial, machine, .. }: &Caller) -> Self {
        Self { program, signer_serial, machine }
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
        matches!(self.command, Command::Claim { .. }).then_some(Event {
            kind: EventKind::Claimed,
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
        standing: Standing::Unknown,
        binding: Binding { program: None, signer_serial: 0, machine: None },
        exported: None,
    };

    pub fn new(standing: Standing, binding: Binding) -> Self {
        Self { standing, binding, exported: None }
    }

    pub fn listed_as(&self, volume: VolumeId) -> ListedVolume {
        let state = match self.standing {
            Standing::Live(Record { security_version, .. }) => {
                ListedState::Live { security_version }
            }
            Standing::Destroyed => ListedState::Destroyed,
            // A volume that is unknown has no row.
            Standing::Moved { .. } | Standing::Unknown => ListedState::Moved,
        };
        ListedVolume { volume, state, program: self.binding.program, machine: self.binding.machine }
    }

    /// Whether the volume is live and belongs to another program than this one.
    pub fn excludes(&self, program: ProgramId) -> bool {
        matches!(self.standing, Standing::Live(_))
            && self.binding.program.is_some_and(|bound| bound != program)
    }

    /// The row that `operation` would leave in a cell at `generation`, or none if it would fail.
    pub fn after(&self, operation: &Operation, generation: u16) -> Option<Self> {
        let Claimant { program, signer_serial, machine } = operation.claimant;
        let binding = match operation.command {
            _ if self.excludes(program) => return None,
            Command::Claim { .. } => {
                Binding { program: Some(program), signer_serial, machine: Some(machine) }
            }
            _ => self.binding,
        };
        let mut standing = self.standing;
        standing.apply(&operation.sender, &operation.command, generation);
        (standing != self.standing).then(|| Self::new(standing, binding))
    }
}
