//! The volumes over which a replaced group still has power.
//!
//! A host can launch any manifest that was ever signed, and only a head that names a later group shuts one
//! out. So a volume has left a group when its head says so, whatever has been signed since.

use super::counting::{self, CopyCount};
use super::plan::StorePlan;
use crate::MeshDir;
use crate::records::register::RegisteredCopies;
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::record::VolumeState;

/// Those of `volumes` that must still be signed or launched for their latest group, in the order of their names.
/// It asks the mesh only about those that have been signed both for that group and for an earlier one.
pub fn among(
    mesh: &MeshDir,
    plan: &StorePlan,
    volumes: Vec<RegisteredCopies>,
    timeout: Duration,
) -> Result<Vec<RegisteredCopies>> {
    let (mut outdated, mut signed_anew) = (Vec::new(), Vec::new());
    for volume in volumes {
        let latest = plan.latest(volume.copies.group)?.number;
        if volume.copies.group != latest {
            outdated.push(volume);
        } else if volume.copies.first_group != latest {
            signed_anew.push(volume);
        }
    }
    let has_left = |it: &CopyCount| {
        it.is_named && it.group == it.volume.copies.group || it.state == VolumeState::Destroyed
    };
    let counts = counting::count_by(mesh, plan, signed_anew, timeout)?;
    outdated.extend(counts.into_iter().filter(|it| !has_left(it)).map(|it| it.volume));
    outdated.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(outdated)
}
