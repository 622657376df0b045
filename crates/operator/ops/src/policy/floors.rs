//! What the tools check before a floor rises, and how floors reach other cells.
//!
//! A floor never falls, so one that is raised too early or by a slip cannot be taken back.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::policy::stranded::{Bar, Stranded};
use crate::records::floor_advice::command;
use crate::records::floor_records::{
    DIR, for_every_cell, for_later_cells, highest_in_any_cell, recorded,
};
use crate::records::names::Names;
use crate::records::register::Register;
use crate::records::withdrawals;
use crate::waiting::retry;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::manifest::STORE_PROGRAM;
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::status::CellView;

const OLD_STORES: &str = " A store below the floor cannot mend or accept a new owner, so restart \
    every store with a new manifest first.";

/// Refuses a floor that no signed manifest meets. Otherwise says what it will do, for a question.
/// Only with the cell's own list of `volumes` does it say anything about them all.
pub fn describe(
    mesh: &MeshDir,
    signer: &Signer,
    (cell, volumes): (&Cell, Option<VolumePages>),
    floor: &Action,
) -> Result<String> {
    let register = Register::read(&mesh.path)?;
    let effect = match *floor {
        Action::NodeFloor(version) => format!("admit a node below security version {version}."),
        Action::SignerFloor(serial) if serial > signer.delegation.unverified().serial => {
            return Err(OrderRefused::RetiresItself.into());
        }
        Action::SignerFloor(serial) => format!(
            "accept what a key with a serial below {serial} has signed. Such programs stop at \
             once. {}{}",
            Stranded::count(&register, cell, volumes, Bar::Signer(serial))?,
            if mesh.config.hosts.is_empty() { "" } else { OLD_STORES }
        ),
        Action::ProgramFloor { ref program, version } if program == STORE_PROGRAM => {
            check_signed(&register, program, version)?;
            format!("answer a store below security version {version}.{OLD_STORES}")
        }
        Action::ProgramFloor { ref program, version } => {
            check_signed(&register, program, version)?;
            format!(
                "serve {program:?} below security version {version}. Such instances stop at once. {}",
                Stranded::count(&register, cell, volumes, Bar::Program(program, version))?
            )
        }
        _ => unreachable!("the caller passes a floor"),
    };
    Ok(format!("A floor never falls. Cell {} will never again {effect}", cell.name))
}

fn check_signed(register: &Register, program: &str, floor: u32) -> Result<()> {
    match register.releases().find(|&(name, _)| name == program) {
        Some((_, highest)) if highest >= floor => Ok(()),
        Some((_, highest)) => Err(invalid!(
            "the highest security version of {program:?} that this mesh directory has signed is \
             {highest}, so a floor of {floor} would stop every release; sign the new one first"
        )),
        None => Err(invalid!(
            "this mesh directory has signed no program {program:?}; it has signed {:?}",
            register.releases().map(|(name, _)| name).collect::<Vec<_>>()
        )),
    }
}

/// Refuses a move to `to`, whose view is `there`, unless it has the floors that are `needed`.
pub(crate) fn check_move(
    mesh: &MeshDir,
    needed: &FloorLevels,
    to: &Cell,
    there: &CellView,
) -> Result<()> {
    let missing = FloorLevels::from(there).orders_to_reach(needed);
    if missing.is_empty() {
        return Ok(());
    }
    let names = Names::read(mesh)?;
    Err(invalid!(
        "cell {} has lower floors than the volumes' old cell, and takes none of them until you \
         raise them:\n  {}",
        to.name,
        Vec::from_iter(missing.iter().map(|floor| command(floor, to, &names))).join("\n  ")
    ))
}

/// The highest floors of the other cells, given-up ones too, which a new one starts with.
pub(crate) fn of_other_cells(
    mesh: &MeshDir,
    cell: &Cell,
    timeout: Duration,
) -> Result<FloorLevels> {
    gaps::check_lacks_no_cell_but(mesh, cell, timeout)?;
    let (on_file, mut fleet) = (highest_in_any_cell(&mesh.path)?, for_later_cells(&mesh.path)?);
    for other in mesh.cells().iter().filter(|it| it.name != cell.name && it.is_founded()) {
        let ask = || Leader::of(other.clone(), timeout)?.review();
        let review = match recorded(other)? {
            Some(_) => gaps::review_unless_down(other, timeout)?,
            None => Some(retry(timeout, ask).with_context(|| {
                format!(
                    "a new cell needs every cell's floors. If cell {} is lost for good, merge in every \
                     other mesh directory, and then make the folder {:?}",
                    other.name,
                    other.dir.join(DIR)
                )
            })?),
        };
        fleet.raise_to(&review.map(|review| FloorLevels::from(&review.view)).unwrap_or_default());
    }
    let mut owed = for_every_cell(&mesh.path)?;
    owed.raise_to(&on_file);
    for pending in fleet.orders_to_reach(&owed) {
        withdrawals::check(mesh, None, &pending)?;
    }
    fleet.raise_to(&on_file);
    Ok(fleet)
}
