//! Picking up a volume's trail where it leads into a cell that has been given up.
//!
//! A cell gives a volume away before another takes it, and every move has a higher number. So the
//! record with the highest is the last word of the cells that remain. But no redirect vouches for it,
//! and a compromised cell can claim any number. So where two cells' claims conflict, neither counts,
//! and any other needs the operator's word.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::exists;
use crate::records::floor_records;
use crate::volumes::redirects::{LOST, former_cell};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::leavers::leaver_in;
use tallyguard_protocol::record::VolumeState;

#[derive(Debug, thiserror::Error)]
#[error("the volume was lost with a cell that has been given up")]
pub(crate) struct LostWithCell;

/// The remaining cell that has the volume, or that has sent it on to another of them. The trail
/// has led to the cell on `gone`, of which no redirects are on file. The operator may have `vouched` for a cell.
pub(super) fn find(
    mesh: &MeshDir,
    (id, gone): (VolumeId, Route),
    vouched: Option<&Cell>,
    timeout: Duration,
) -> Result<Cell> {
    let (mut cells, given_up) = (mesh.founded_cells(None)?, gaps::given_up(mesh)?);
    let is_lost = former_cell(mesh, gone)?.map_or(Ok(false), |it| exists(&it.dir.join(LOST)))?;
    let check = |floors| if is_lost { Ok(()) } else { check_was_not_leaving(gone, floors) };
    check(floor_records::for_every_cell(&mesh.path)?)?;
    let ask = |cell: &Cell| {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        let floors = if is_lost { None } else { Some(FloorLevels::from(&leader.review()?.view)) };
        let seen = leader.inspect(id)?;
        Ok((floors, (cell.rules()?.lineage().route(), seen.statement.unverified().volume_state)))
    };
    let answers = in_parallel(&cells, ask).into_iter().collect::<Result<(Vec<_>, Vec<_>)>>();
    let (floors, claims) =
        answers.context("every cell must answer, to find what has left a given-up one")?;
    floors.into_iter().flatten().try_for_each(check)?;
    match last_word(&claims, &given_up) {
        Ok(Some(at)) if vouched.is_some_and(|it| it.name == cells[at].name) => {
            Ok(cells.swap_remove(at))
        }
        Ok(Some(at)) => Err(lone_claim(&cells[at], id)),
        Err([one, other]) => Err(conflict([one, other].map(|at| (&cells[at], claims[at].1)))),
        Ok(None) => {
            gaps::every_cell(mesh, None, timeout)?;
            Err(invalid!("no other cell holds it").context(LostWithCell))
        }
    }
}

pub(crate) fn lone_claim(cell: &Cell, volume: VolumeId) -> anyhow::Error {
    invalid!(
        "volume {volume} was last seen in a cell that is lost, and only cell {0} says that it has had \
         it since, which a compromised cell could make up. {1}. Or if you know that it moved there, \
         sign it with `tallyguard manifest program --cell {0}`",
        cell.name,
        gaps::HOW_TO_MERGE
    )
}

/// A retired cell's tombstones are only on file. Without them, a compromised cell's claim would
/// bring a destroyed volume back.
fn check_was_not_leaving(gone: Route, floors: FloorLevels) -> Result<()> {
    if floors.programs.keys().filter_map(|it| leaver_in(it)).any(|it| it.route() == gone) {
        return Err(invalid!(
            "this mesh directory lacks the redirects of the retired cell {gone}. {}. Only if that \
             cell was lost before its retirement ended, create the empty file cells/NAME/{LOST}",
            gaps::HOW_TO_MERGE
        ));
    }
    Ok(())
}

/// The error for two cells' claims that cannot both be true.
pub(super) fn conflict([(one, its), (other, others)]: [(&Cell, VolumeState); 2]) -> anyhow::Error {
    let words = |state| match state {
        VolumeState::Destroyed => "destroyed",
        VolumeState::Live(_) => "live",
        VolumeState::Moved { .. } | VolumeState::Unknown => "moving",
    };
    invalid!(
        "the volume is {} in cell {}, yet cell {} claims that it is {}. One of them is compromised, \
         or has lost a move in a recovery, so neither is believed",
        words(its),
        one.name,
        other.name,
        words(others)
    )
}

/// Which of the cells' `claims` stands for the volume, or which two conflict. None if it ended in a
/// given-up cell.
fn last_word(
    claims: &[(Route, VolumeState)],
    given_up: &[Route],
) -> Result<Option<usize>, [usize; 2]> {
    let those = |wanted: fn(VolumeState) -> bool| {
        Vec::from_iter((0..claims.len()).filter(|&at| wanted(claims[at].1)))
    };
    let live = those(|state| matches!(state, VolumeState::Live(_)));
    let retired = those(|state| state == VolumeState::Destroyed);
    // The same move leaves a redirect in one cell, and then the record in another.
    let age = |&at: &usize| match claims[at].1 {
        VolumeState::Live(record) => (record.moves, true),
        VolumeState::Moved { moves, .. } => (moves, false),
        VolumeState::Unknown | VolumeState::Destroyed => (0, false),
    };
    let stands = |&at: &usize| match claims[at].1 {
        // It has been in another cell, so a record that never moved is from before that.
        VolumeState::Live(record) => record.moves > 0,
        VolumeState::Moved { to, .. } => {
            !given_up.contains(&to.route) && retired.iter().all(|&it| claims[it].0 != to.route)
        }
        VolumeState::Unknown | VolumeState::Destroyed => false,
    };
    let latest = (0..claims.len()).max_by_key(age).filter(stands);
    match (retired.first(), &live[..], latest) {
        (Some(&tombstone), &[rival, ..], _) | (Some(&tombstone), _, Some(rival)) => {
            Err([tombstone, rival])
        }
        (None, &[one, other, ..], _) => Err([one, other]),
        (None, &[one], Some(other)) if one != other => Err([one, other]),
        (tombstone, _, latest) => Ok(tombstone.copied().or(latest)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use VolumeState::{Destroyed, Unknown};
    use tallyguard_protocol::cell::CellRef;
    use tallyguard_protocol::ids::{CellId, Lineage};
    use tallyguard_protocol::record::Record;

    #[test]
    fn only_the_latest_move_stands_for_a_volume_and_never_against_another_cells_claim() {
        let [gone, first, second, third] = [1, 2, 3, 4].map(|byte| Lineage([byte; 32]).route());
        let live = |moves| VolumeState::Live(Record { moves, ..Record::UNBORN });
        let sent =
            |route, moves| VolumeState::Moved { to: CellRef { id: CellId([0; 32]), route }, moves };
        for (states, stands) in [
            ([sent(gone, 1), live(2)], Ok(Some(1))),
            ([live(2), sent(first, 2)], Ok(Some(0))),
            ([sent(second, 3), sent(gone, 1)], Ok(Some(0))),
            ([sent(gone, 1), Destroyed], Ok(Some(1))),
            ([sent(second, 2), Destroyed], Ok(Some(1))),
            ([Unknown, Unknown], Ok(None)),
            ([sent(gone, 1), Unknown], Ok(None)),
            ([sent(second, 1), sent(gone, 2)], Ok(None)),
            ([live(1), sent(gone, 3)], Ok(None)),
            ([Unknown, live(0)], Ok(None)),
            ([live(1), live(2)], Err([0, 1])),
            ([live(9), Destroyed], Err([1, 0])),
            ([sent(first, 9), Destroyed], Err([1, 0])),
            ([sent(third, 9), Destroyed], Err([1, 0])),
            ([live(1), sent(second, 9)], Err([0, 1])),
        ] {
            let claims = [(first, states[0]), (second, states[1]), (third, Unknown)];
            assert_eq!(last_word(&claims, &[gone]), stands, "{states:?}");
        }
    }
}
