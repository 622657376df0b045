//! Following many volumes' redirects at once. It asks only the cells on their trails.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::asking::whereabouts::SignedRows;
use crate::cell::Cell;
use crate::records::register::{Home, Register};
use crate::volumes::redirects;
use crate::volumes::shares;
use crate::waiting::in_parallel;
use crate::{MeshDir, unavailable};
use anyhow::Result;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::record::{Record, VolumeState};

/// Asking for one volume costs a cell about as much as listing this many.
const ROWS_PER_INSPECTION: u64 = 200;

type RowsById = HashMap<VolumeId, Whereabouts>;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Trail {
    pub volume: VolumeId,
    /// The cell that it has been followed to.
    pub at: Route,
    /// The cell whose redirect led there, and the number of that move.
    pub sent: Option<(Route, u32)>,
    /// None if that cell has no record, or could not be asked.
    pub row: Option<Whereabouts>,
}

impl Trail {
    pub fn from(volume: VolumeId, at: Route) -> Self {
        Self { volume, at, sent: None, row: None }
    }
}

/// Takes each trail to its end, or to a cell that is down, lost, or not in this directory.
pub(crate) fn follow(mesh: &MeshDir, trails: &mut [Trail], timeout: Duration) -> Result<()> {
    follow_by(trails, |at, volumes| rows_in(mesh, at, volumes, timeout))
}

/// The same, where `rows_in` gives what a cell has of some volumes.
pub(crate) fn follow_by(
    trails: &mut [Trail],
    rows_in: impl Fn(Route, &[VolumeId]) -> Result<RowsById> + Sync,
) -> Result<()> {
    let mut open = Vec::from_iter(trails);
    for _ in 0..super::MAX_HOPS {
        let mut by_cell = BTreeMap::<Route, Vec<&mut Trail>>::new();
        open.drain(..).for_each(|trail| by_cell.entry(trail.at).or_default().push(trail));
        let asked = in_parallel(by_cell, |(at, trails)| {
            let volumes = Vec::from_iter(trails.iter().map(|trail| trail.volume));
            (rows_in(at, &volumes), trails)
        });
        for (rows, trails) in asked {
            let rows = rows?;
            for trail in trails {
                match rows.get(&trail.volume).copied() {
                    // A cell that a volume is returning to still shows its earlier move.
                    Some(Whereabouts::Left { to, moves, .. })
                        if trail.sent.is_none_or(|(_, seen)| moves > seen) =>
                    {
                        (trail.at, trail.sent) = (to, Some((trail.at, moves)));
                        open.push(trail);
                    }
                    row => trail.row = row,
                }
            }
        }
    }
    Ok(())
}

/// Nothing, if the cell is silent or lost.
pub(crate) fn rows_in(
    mesh: &MeshDir,
    at: Route,
    volumes: &[VolumeId],
    timeout: Duration,
) -> Result<RowsById> {
    let Some(cell) = mesh.cell_on(at).ok().filter(Cell::is_founded) else {
        let saved = redirects::of_retired(mesh, at)?;
        return Ok(saved.map(|(_, saved)| saved.rows().collect()).unwrap_or_default());
    };
    let Some(review) = gaps::review_unless_down(&cell, timeout)? else {
        return Ok(RowsById::new());
    };
    rows_of(&cell, &review, volumes, timeout)
}

/// What `cell` has of `volumes`, and perhaps of others, as of its `review` or later.
pub(crate) fn rows_of(
    cell: &Cell,
    review: &Review,
    volumes: &[VolumeId],
    timeout: Duration,
) -> Result<RowsById> {
    if review.view.level >= 5 && review.view.volumes < ROWS_PER_INSPECTION * volumes.len() as u64 {
        return Ok(SignedRows::read(cell, review.index, timeout)?.rows().collect());
    }
    inspect(cell, volumes, timeout)
}

/// Unlike a list, this shows the latest counters. It does not show who owned a volume that has left.
pub(crate) fn inspect(cell: &Cell, volumes: &[VolumeId], timeout: Duration) -> Result<RowsById> {
    let inspect_share = |share: &[VolumeId]| {
        let (mut leader, mut rows) = (Leader::of(cell.clone(), timeout)?, Vec::new());
        for &volume in share {
            let seen = leader.inspect(volume)?.statement.unverified().clone();
            let row = match seen.volume_state {
                VolumeState::Unknown => continue,
                VolumeState::Live(Record { counter, .. }) => {
                    Whereabouts::Here { machine: seen.machine, counter }
                }
                VolumeState::Moved { to, moves } => {
                    Whereabouts::Left { to: to.route, moves, owned_at: None }
                }
                VolumeState::Destroyed => Whereabouts::Destroyed,
            };
            rows.push((volume, row));
        }
        Ok(rows)
    };
    let rows = in_parallel(shares(volumes), inspect_share).into_iter().collect::<Result<Vec<_>>>();
    Ok(rows?.into_iter().flatten().collect())
}

/// Fails if the register has a volume as sent by the cell `from`, and `to` has no record of it.
pub(crate) fn check_have_arrived(
    mesh: &MeshDir,
    from: &Cell,
    to: &Cell,
    timeout: Duration,
) -> Result<()> {
    let (sender, keeper) = (from.rules()?.lineage(), to.rules()?.lineage());
    let (mut register, mut sent) = (Register::read(&mesh.path)?, HashMap::new());
    for (name, home) in register.kept_by(&[keeper])? {
        if register.get(&name)?.is_some_and(|entry| entry.came_from == Some(sender)) {
            sent.insert(VolumeId::new(home.born_in, &name), name);
        }
    }
    let review = Leader::of(to.clone(), timeout)?.review()?;
    let rows = rows_of(to, &review, &Vec::from_iter(sent.keys().copied()), timeout)?;
    match sent.iter().find(|(volume, _)| !rows.contains_key(volume)) {
        None => Ok(()),
        Some((_, name)) => Err(unavailable!(
            "the volume {name:?} is on its way into cell {} from cell {}; finish that move, and run this again",
            to.name,
            from.name
        )),
    }
}

/// Notes in the register where these volumes have gone from the homes that it has for them.
pub(crate) fn correct_register(
    mesh: &MeshDir,
    volumes: &[(String, Home)],
    timeout: Duration,
) -> Result<()> {
    let start = |(name, home): &(String, Home)| {
        Trail::from(VolumeId::new(home.born_in, name), home.kept_by.route())
    };
    let mut trails = Vec::from_iter(volumes.iter().map(start));
    follow(mesh, &mut trails, timeout)?;
    let moved = Vec::from_iter(volumes.iter().zip(trails).filter(|(_, it)| it.sent.is_some()));
    if moved.is_empty() {
        return Ok(());
    }
    let cells: HashMap<_, _> = mesh.birthplaces()?.into_keys().map(|it| (it.route(), it)).collect();
    if let Some(((name, _), _)) = moved.iter().find(|(_, it)| !cells.contains_key(&it.at)) {
        say(format_args!(
            "warning: volumes such as {name:?} have moved to a cell that this mesh directory lacks. {}",
            gaps::HOW_TO_MERGE
        ));
    }
    Register::update(&mesh.path, |register| {
        for ((name, home), trail) in moved {
            // Another command may have noted a later move meanwhile.
            if let Some(mut entry) = register.get(name)?.filter(|entry| entry.home == *home)
                && let Some(&keeper) = cells.get(&trail.at)
            {
                entry.home.kept_by = keeper;
                entry.came_from = trail.sent.and_then(|(sender, _)| cells.get(&sender).copied());
                register.set(name, entry)?;
            }
        }
        Ok(())
    })
}
