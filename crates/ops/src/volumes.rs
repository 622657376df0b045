//! Finding volumes by name, and the orders that retire and move them.

use crate::cell::Cell;
use crate::document::read_text;
use crate::orders::Leader;
use crate::register::{Home, Register};
use crate::{MeshDir, invalid};
use anyhow::{Result, bail};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::order::{Action, Destination, MovingVolume};
use tallyguard_protocol::record::Standing;

/// An order for this many volumes fits one admin request, even with the longest names.
pub const PER_ORDER: usize = 512;
/// Only a volume that moves as fast as it is followed takes more.
const MAX_HOPS: usize = 64;

pub struct Located {
    pub id: VolumeId,
    pub born_in: Lineage,
    pub cell: Cell,
    pub standing: Standing,
}

/// A file with one volume name on each line. Blank lines, and blanks round a name, are ignored.
pub fn read_list(path: &Path) -> Result<Vec<String>> {
    let text = read_text(path)?;
    Ok(text
        .split(['\r', '\n'])
        .map(str::trim)
        .filter(|name| !name.is_empty())
        .map(Into::into)
        .collect())
}

/// Asks the cell that the register names, and follows any moves that the register has missed.
pub fn locate(mesh: &MeshDir, name: &str, timeout: Duration) -> Result<Located> {
    let home = match (Register::read(mesh)?.home(name), mesh.cell(None)) {
        (Some(home), _) => home,
        (None, Ok(only)) => {
            let lineage = only.rules()?.lineage();
            Home { born_in: lineage, kept_by: lineage }
        }
        (None, Err(_)) => return Err(unregistered(name)),
    };
    let found = follow(mesh, (home.born_in, name), home.kept_by, timeout)?;
    if found.standing == Standing::Unknown && home.kept_by != home.born_in {
        // A tombstone stays where it is, and a volume in transit is known only to its old cell.
        return follow(mesh, (home.born_in, name), home.born_in, timeout);
    }
    Ok(found)
}

fn follow(
    mesh: &MeshDir,
    (born_in, name): (Lineage, &str),
    from: Lineage,
    timeout: Duration,
) -> Result<Located> {
    let id = VolumeId::new(born_in, name);
    let mut cell = mesh.cell_on(from.route())?;
    for _ in 0..MAX_HOPS {
        match Leader::of(cell.clone(), timeout)?.inspect(id)? {
            Standing::Moved { to, .. } => cell = mesh.cell_on(to.route)?,
            standing => return Ok(Located { id, born_in, cell, standing }),
        }
    }
    bail!("volume {id} is between two cells; ask again once `tallyguard status` shows no move")
}

/// The orders that destroy these volumes for ever, each with the cell that it is for.
pub fn retirements(mesh: &MeshDir, names: &[String]) -> Result<Vec<(Cell, Action)>> {
    in_batches(mesh, names, None, |volumes| {
        Action::Destroy(volumes.iter().map(|it| VolumeId::new(it.born_in, &it.name)).collect())
    })
}

/// The orders that bring these volumes to the cell `to`, each with the cell that it is for.
pub fn moves(mesh: &MeshDir, names: &[String], to: &Cell) -> Result<Vec<(Cell, Action)>> {
    let charter = to.charter()?;
    let lineage = charter.terms.rules.lineage();
    let to = Box::new(Destination { card: charter.card, addresses: to.client_addresses() });
    in_batches(mesh, names, Some(lineage), |volumes| Action::Move {
        volumes: volumes.to_vec(),
        to: to.clone(),
    })
}

/// Notes where moved volumes now are, so that their next manifests pin that cell.
pub(crate) fn record_moves<'a>(
    mesh: &MeshDir,
    done: impl Iterator<Item = &'a Action>,
) -> Result<()> {
    let mut done = done.filter(|action| matches!(action, Action::Move { .. })).peekable();
    if done.peek().is_none() {
        return Ok(());
    }
    Register::update(mesh, |register| {
        for action in done {
            if let Action::Move { volumes, to } = action {
                let lineage = to.card.unverified().lineage;
                volumes.iter().for_each(|volume| register.record_move(&volume.name, lineage));
            }
        }
        Ok(())
    })
}

/// Groups volumes by the cell that keeps them, passing over those that `except` keeps.
fn in_batches(
    mesh: &MeshDir,
    names: &[String],
    except: Option<Lineage>,
    action: impl Fn(&[MovingVolume]) -> Action,
) -> Result<Vec<(Cell, Action)>> {
    let register = Register::read(mesh)?;
    let mut kept = BTreeMap::<Lineage, Vec<MovingVolume>>::new();
    for name in names {
        let Home { born_in, kept_by } = register.home(name).ok_or_else(|| unregistered(name))?;
        kept.entry(kept_by).or_default().push(MovingVolume { born_in, name: name.clone() });
    }
    let mut orders = Vec::new();
    for (lineage, volumes) in kept.into_iter().filter(|&(lineage, _)| Some(lineage) != except) {
        let cell = mesh.cell_on(lineage.route())?;
        orders.extend(volumes.chunks(PER_ORDER).map(|batch| (cell.clone(), action(batch))));
    }
    Ok(orders)
}

fn unregistered(name: &str) -> anyhow::Error {
    invalid!("no manifest for a volume {name:?} has been signed in this mesh directory")
}
