//! What each signing key may use of a cell's room for revocations and program floors.
//!
//! Those are never freed, and they travel in every charter, review and move, which must each fit one
//! message. A key adds no more than it leaves free, so its successor has room whatever it has done.
//! A cell can also inherit a full room, so from level 6 each unlimited key has a reserve beyond it.

use super::{Outcome, State};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::{ProgramId, PublicKey};
use tallyguard_protocol::order::{MAX_REVOKED, OrderRefused, PROGRAM_FLOOR_BYTES};

/// The most that a floor's version and the length of its name take, encoded.
const BESIDE_A_NAME: usize = 8;
/// So many reserves make a room. All keys together add about an eighth more than the room at most.
const RESERVES: usize = 64;

/// How much of one room each key has taken.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct TakenByKeys(BTreeMap<PublicKey, u64>);

impl TakenByKeys {
    /// Charges `signer` for `new`, if that is within its share of a `room` of which `used` is gone.
    fn take(
        &mut self,
        signer: &Delegation,
        new: usize,
        used: usize,
        room: usize,
        level: u8,
    ) -> bool {
        let has_reserves = level >= 6 && self.0.values().sum::<u64>() < (room + room / 8) as u64;
        let (room, reserve) = match signer.limits {
            Some(_) => (room - room / 4, 0),
            None => (room, if has_reserves { room / RESERVES } else { 0 }),
        };
        let taken = self.0.get(&signer.key).unwrap_or(&0).saturating_add(new as u64);
        let fits = taken <= room.saturating_sub(used + new).max(reserve) as u64;
        if fits {
            self.0.insert(signer.key, taken);
        }
        fits
    }
}

impl State {
    /// Call just before adding one.
    pub(super) fn take_room_for_revocation(&mut self, signer: &Delegation) -> Outcome {
        let used = self.floors.revoked.len();
        let Some(added) = &mut self.level_4 else { return Ok(()) };
        let fits = added.revocations.take(signer, 1, used, 2 * MAX_REVOKED, self.level);
        fits.then_some(()).ok_or(OrderRefused::TooManyRevoked)
    }

    /// Call just before setting it. A floor that exists can always rise.
    pub(super) fn take_room_for_floor(&mut self, signer: &Delegation, program: &str) -> Outcome {
        let programs = &self.floors.programs;
        let is_new = !programs.contains_key(&ProgramId::new(program));
        let Some(added) = self.level_4.as_mut().filter(|_| is_new) else { return Ok(()) };
        let size = |name: &str| name.len() + BESIDE_A_NAME;
        let used = programs.values().map(|(name, _)| size(name)).sum();
        let fits = added.program_floors.take(
            signer,
            size(program),
            used,
            2 * PROGRAM_FLOOR_BYTES,
            self.level,
        );
        fits.then_some(()).ok_or(OrderRefused::TooManyFloors)
    }
}
