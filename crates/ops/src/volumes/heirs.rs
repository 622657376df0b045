//! Picking up a volume's trail where it leads into a cell that has been given up.
//!
//! A cell gives a volume away before another takes it, and every move has a higher number. So the
//! record with the highest is the last word of the cells that remain.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::record::VolumeState;

/// The remaining cell that has the volume, or that has sent it on to another of them.
pub(super) fn find(mesh: &MeshDir, id: VolumeId, timeout: Duration) -> Result<Cell> {
    let (mut cells, given_up) = (mesh.founded_cells(None)?, gaps::given_up(mesh)?);
    let ask = |cell: &Cell| {
        Ok(Leader::of(cell.clone(), timeout)?.inspect(id)?.statement.unverified().volume_state)
    };
    let states = in_parallel(&cells, ask).into_iter().collect::<Result<Vec<_>>>();
    let states = states.context("every cell must answer, to find what has left a given-up one")?;
    if let Some(at) = last_word(&states, &given_up)? {
        return Ok(cells.swap_remove(at));
    }
    gaps::every_cell(mesh, None, timeout)?;
    Err(invalid!("the volume was lost with a cell that has been given up: no other cell holds it"))
}

/// Which of the cells' `states` stands for the volume. None if it ended in a given-up cell.
fn last_word(states: &[VolumeState], given_up: &[Route]) -> Result<Option<usize>> {
    if states.iter().filter(|state| matches!(state, VolumeState::Live(_))).count() > 1 {
        return Err(invalid!("the volume is live in several cells, so a recovery has lost a move"));
    }
    // The same move leaves a redirect in one cell, and then the record in another.
    let age = |&at: &usize| match states[at] {
        VolumeState::Live(record) => (record.moves, true),
        VolumeState::Moved { moves, .. } => (moves, false),
        VolumeState::Unknown | VolumeState::Destroyed => (0, false),
    };
    let stands = |&at: &usize| match states[at] {
        // It has been in another cell, so a record that never moved is from before that.
        VolumeState::Live(record) => record.moves > 0,
        VolumeState::Moved { to, .. } => !given_up.contains(&to.route),
        VolumeState::Unknown | VolumeState::Destroyed => false,
    };
    let retired = states.iter().position(|&state| state == VolumeState::Destroyed);
    Ok((0..states.len()).max_by_key(age).filter(stands).or(retired))
}

#[cfg(test)]
mod tests {
    use super::*;
    use VolumeState::{Destroyed, Unknown};
    use tallyguard_protocol::cell::CellRef;
    use tallyguard_protocol::ids::{CellId, Lineage};
    use tallyguard_protocol::record::Record;

    #[test]
    fn only_the_latest_move_stands_for_a_volume() {
        let [gone, serving] = [1, 2].map(|byte| Lineage([byte; 32]).route());
        let live = |moves| VolumeState::Live(Record { moves, ..Record::UNBORN });
        let sent =
            |route, moves| VolumeState::Moved { to: CellRef { id: CellId([0; 32]), route }, moves };
        for (states, stands) in [
            ([sent(gone, 1), live(2)], Some(1)),
            ([live(2), sent(serving, 2)], Some(0)),
            ([sent(serving, 3), sent(gone, 1)], Some(0)),
            ([sent(gone, 1), Destroyed], Some(1)),
            ([live(1), Destroyed], Some(0)),
            ([Unknown, Unknown], None),
            ([sent(gone, 1), Unknown], None),
            ([sent(serving, 1), sent(gone, 2)], None),
            ([live(1), sent(gone, 3)], None),
            ([Unknown, live(0)], None),
        ] {
            assert_eq!(last_word(&states, &[gone]).unwrap(), stands, "{states:?}");
        }
        assert!(last_word(&[live(1), live(2)], &[gone]).is_err());
    }
}
