//! The programs that a move would harm, because the new cell shuts them out or has other records.
//!
//! Such a move cannot be taken back, since no cell takes volumes from one with higher floors.

use crate::asking::leader::Leader;
use crate::asking::standing::CellStanding;
use crate::cell::Cell;
use crate::records::floor_advice;
use crate::records::floor_records;
use crate::records::names::Names;
use crate::records::register::Register;
use crate::volumes::moves::BRIEF_TIMEOUT;
use crate::volumes::{inspect_each, trails};
use crate::{MeshDir, unavailable};
use anyhow::Result;
use std::collections::{BTreeMap, HashMap, btree_map};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::admin::{Inspection, Review};
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{ProgramId, VolumeId};
use tallyguard_protocol::order::{Action, MovingVolume};
use tallyguard_protocol::record::VolumeState;

/// What harm the moves among these orders, all to one cell, could do, for a question. None if nothing.
pub fn describe(
    mesh: &MeshDir,
    orders: &[(Cell, Action)],
    timeout: Duration,
) -> Result<Option<String>> {
    let harms = [stopped_programs(mesh, orders, timeout)?, second_records(mesh, orders, timeout)?];
    Ok(harms.into_iter().flatten().reduce(|one, other| one + "\n" + &other))
}

/// A cell keeps a record that it has, and the old cell's redirect would then lead programs to that.
fn second_records(
    mesh: &MeshDir,
    orders: &[(Cell, Action)],
    timeout: Duration,
) -> Result<Option<String>> {
    let moves = Vec::from_iter(orders.iter().filter_map(|(from, action)| match action {
        Action::Move { volumes, to } => Some((from, volumes, to)),
        _ => None,
    }));
    let Some((.., to)) = moves.first() else { return Ok(None) };
    let to = mesh.cell_on(to.certificate.unverified().lineage.route())?;
    let rows_in = |cell: &Cell, volumes: &[VolumeId]| match review_of(cell, timeout)? {
        Some(review) => trails::rows_of(cell, &review, volumes, timeout),
        None => Ok(HashMap::new()),
    };
    let ids = Vec::from_iter(moves.iter().flat_map(|it| it.1).map(MovingVolume::id));
    let (mut there, mut twice) = (rows_in(&to, &ids)?, Vec::new());
    there.retain(|_, row| !matches!(row, Whereabouts::Left { .. }));
    for (from, volumes, _) in moves {
        let known = volumes.iter().filter(|it| there.contains_key(&it.id()));
        let ids = Vec::from_iter(known.clone().map(MovingVolume::id));
        if !ids.is_empty() {
            let here = rows_in(from, &ids)?;
            twice.extend(
                known.filter(|it| matches!(here.get(&it.id()), Some(Whereabouts::Here { .. }))),
            );
        }
    }
    Ok(twice.first().map(|first| {
        format!(
            "Cell {} has a record of its own for {} of these volumes, such as {:?}, and will keep \
             that. This is right if a recovery of the old cell has lost a move. If not, a \
             compromised cell may have planted it.",
            to.name,
            twice.len(),
            first.name
        )
    }))
}

fn stopped_programs(
    mesh: &MeshDir,
    orders: &[(Cell, Action)],
    timeout: Duration,
) -> Result<Option<String>> {
    let (mut known, mut stopped) = (BTreeMap::new(), BTreeMap::<String, Vec<String>>::new());
    for (from, action) in orders {
        let Action::Move { volumes, to } = action else { continue };
        let to = mesh.cell_on(to.certificate.unverified().lineage.route())?;
        for cell in [from, &to] {
            if let btree_map::Entry::Vacant(place) = known.entry(cell.name.to_string()) {
                place.insert(floors_of(cell, timeout)?);
            }
        }
        let higher = known[&*from.name].orders_to_reach(&known[&*to.name]);
        if !higher.is_empty() {
            let names = Names::read(mesh)?;
            for (floor, volume) in shut_out(mesh, from, volumes, &higher, timeout)? {
                stopped.entry(floor_advice::command(floor, &to, &names)).or_default().push(volume);
            }
        }
    }
    let line = |(floor, names): (&String, &Vec<String>)| {
        let first = names.iter().min().expect("each floor here stops one");
        format!("\n  {} volumes, such as {:?}, since `{floor}`", names.len(), first)
    };
    Ok((!stopped.is_empty()).then(|| {
        format!(
            "The new cell may shut out the programs of these volumes. They would stop at once, and \
             could not move back:{}",
            stopped.iter().map(line).collect::<String>()
        )
    }))
}

/// Fails if `to` has a floor that is neither among the `known` ones, nor the old cell's too.
pub(crate) fn check_has_not_grown(from: &mut Leader, to: &Cell, known: &FloorLevels) -> Result<()> {
    let there = FloorLevels::from(&Leader::of(to.clone(), from.timeout())?.review()?.view);
    let mut harmless = FloorLevels::from(&from.review()?.view);
    harmless.raise_to(known);
    match harmless.cover(&there.for_a_move()) {
        true => Ok(()),
        false => {
            Err(unavailable!("a floor of cell {} has risen meanwhile; run this again", to.name))
        }
    }
}

/// The directory's record stands in for a cell that does not answer.
pub fn floors_of(cell: &Cell, timeout: Duration) -> Result<FloorLevels> {
    match review_of(cell, timeout)? {
        Some(review) => Ok(FloorLevels::from(&review.view)),
        None => Ok(floor_records::recorded(cell)?.unwrap_or_default()),
    }
}

/// A move may be signed offline.
fn review_of(cell: &Cell, timeout: Duration) -> Result<Option<Review>> {
    Ok(CellStanding::within(cell, timeout, timeout.min(BRIEF_TIMEOUT))?.review(cell).ok())
}

/// Each of `floors` with each volume whose last instance, or newest manifest, may be below it.
fn shut_out<'a>(
    mesh: &MeshDir,
    from: &Cell,
    volumes: &[MovingVolume],
    floors: &'a [Action],
    timeout: Duration,
) -> Result<Vec<(&'a Action, String)>> {
    let (mut register, mut entries) = (Register::read(&mesh.path)?, HashMap::new());
    for MovingVolume { name, .. } in volumes {
        entries.extend(register.get(name)?.map(|entry| (name, entry)));
    }
    let is_shut_out = |floor: &Action, volume: &MovingVolume, seen: &Inspection| {
        let signed = entries.get(&volume.name);
        let booted = match seen.volume_state {
            VolumeState::Live(record) => seen.machine.map(|_| record.security_version),
            VolumeState::Unknown => None,
            VolumeState::Destroyed | VolumeState::Moved { .. } => return false,
        };
        match floor {
            // No cell shows which key signed the manifest that an instance runs on.
            Action::SignerFloor(serial) => {
                booted.is_some() || signed.is_some_and(|it| it.signer_serial < *serial)
            }
            Action::ProgramFloor { program, version } => {
                let is_its = seen.program == Some(ProgramId::new(program))
                    || signed.is_some_and(|it| it.program.as_ref() == Some(program));
                is_its && booted.or(signed.map(|it| it.security_version)) < Some(*version)
            }
            Action::RevokeMachine(machine) => seen.machine == Some(*machine),
            _ => false,
        }
    };
    let found = Mutex::new(Vec::new());
    inspect_each(from, volumes, timeout, |volume, seen| {
        let its = floors.iter().filter(|floor| is_shut_out(floor, volume, seen));
        found.lock().expect("no holder panics").extend(its.map(|it| (it, volume.name.clone())));
        Ok(())
    })?;
    Ok(found.into_inner().expect("no holder panics"))
}
