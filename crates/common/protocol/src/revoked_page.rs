//! How a store asks a cell which machines are revoked.
//!
//! A node of release 0.7 takes a command that it does not know for a forgery. So the question travels as the reading
//! of a volume that no name hashes to, which such a node calls unknown.

use crate::ids::{MachineTag, VolumeId, prefix};
use serde::{Deserialize, Serialize};

const QUESTION_MARK: [u8; 8] = *b"revoked?";
const PAGE: usize = 6;

/// Asks for the revoked machines from this one on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RevocationsFrom(pub MachineTag);

/// The first of them, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RevokedPage {
    pub machines: [Option<MachineTag>; PAGE],
    /// Of the cell's whole list, so that a store reads a long one only when it has changed.
    pub checksum: u64,
    /// The highest of this cell and of all that its volumes have come from. None below level 8, which loses track.
    pub highest_generation: Option<u16>,
}

impl RevocationsFrom {
    pub const FIRST: Self = Self(MachineTag([0; 8]));

    pub fn to_volume(self) -> VolumeId {
        VolumeId(prefix(&[QUESTION_MARK, self.0.0].concat()))
    }

    pub fn of_volume(volume: VolumeId) -> Option<Self> {
        volume.0.strip_prefix(&QUESTION_MARK).map(|tag| Self(MachineTag(prefix(tag))))
    }

    /// `revoked` may be in any order.
    pub fn answer(self, revoked: impl IntoIterator<Item = MachineTag>) -> RevokedPage {
        let (mut machines, mut checksum) = ([None; PAGE], 0_u64);
        for machine in revoked {
            checksum = checksum.wrapping_add(u64::from_le_bytes(machine.0));
            if machine >= self.0 && machines[PAGE - 1].is_none_or(|last| machine < last) {
                machines[PAGE - 1] = Some(machine);
                machines.sort_by_key(|it| (it.is_none(), *it));
            }
        }
        RevokedPage { machines, checksum, highest_generation: None }
    }
}

impl RevokedPage {
    /// None if this is the last.
    pub fn next(&self) -> Option<RevocationsFrom> {
        let next = u64::from_be_bytes(self.machines[PAGE - 1]?.0).checked_add(1)?;
        Some(RevocationsFrom(MachineTag(next.to_be_bytes())))
    }
}
