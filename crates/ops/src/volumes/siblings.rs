//! What each cell of several is told: which the others are and were, so that any copy of the directory learns
//! that it is old, and that it is to create only the volumes that are entered in it.
//!
//! Each is a program floor of 0. That shuts no program out, and a cell keeps it for good, carries it
//! through recoveries and signs for it.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::elders::Seniority;
use crate::policy::{deciding, elders};
use crate::records::register::Register;
use crate::volumes::births::{self, Entering, NumberRun};
use crate::volumes::old_cells;
use crate::waiting::in_parallel;
use crate::{MeshDir, unavailable};
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::{Action, ENTERED_ONLY, OTHER_CELL};
use tallyguard_protocol::status::CellView;
use tallyguard_serve::logging::say;

/// A cell that is down must not hold up the founding of another for long.
const MAX_WAIT: Duration = Duration::from_secs(5);
const ATTEMPTS: u32 = 12;

/// Tells the cells that `new` has been founded. Returns a line for each that was not told.
pub fn introduce(
    mesh: &MeshDir,
    new: &Cell,
    signer: &Signer,
    timeout: Duration,
) -> Result<Vec<String>> {
    let (cells, timeout) = (mesh.founded_cells(None)?, timeout.min(MAX_WAIT));
    let again = format!("run `tallyguard cell install --cell {}` while all serve", new.name);
    let mut known = gaps::founded_lineages(mesh)?;
    let is_gone = |&lineage: &Lineage| gaps::gone_path(mesh, lineage).exists();
    known.extend(gaps::former_birthplaces(mesh)?.into_iter().filter(is_gone));
    let untold = in_parallel(&cells, |cell| {
        let why = tell_of_others(mesh, cell, &known, signer, timeout).err()?;
        Some(format!(
            "cell {} may have no record of another, so it cannot stop a mesh directory that is older \
             than that; {again} ({why:#})",
            cell.name
        ))
    });
    let mut untold = Vec::from_iter(untold.into_iter().flatten());
    if untold.is_empty() && births::need_entries(mesh)? {
        untold.extend(prepare_for_entries(mesh, signer, timeout).err().map(|why| {
            format!("an old mesh directory can still create a used name again; {again} ({why:#})")
        }));
    }
    Ok(untold)
}

fn tell_of_others(
    mesh: &MeshDir,
    cell: &Cell,
    all: &BTreeSet<Lineage>,
    signer: &Signer,
    timeout: Duration,
) -> Result<()> {
    let mut others = all.clone();
    others.remove(&cell.rules()?.lineage());
    if others.is_empty() {
        return Ok(());
    }
    let mut leader = Leader::of(cell.clone(), timeout)?;
    gaps::siblings_in(&leader.review()?.view).for_each(|known| _ = others.remove(&known));
    let tell = |&other: &Lineage| {
        let record = note(format!("{OTHER_CELL}{other}"));
        match elders::seniority(mesh, cell, other)? {
            Seniority::Younger(new) => tell_after(&mut leader, &record, signer, |view| {
                elders::pass_on_floors(view, &new, signer, timeout)
            }),
            Seniority::Unknown(other) => tell_after(&mut leader, &record, signer, |view| {
                elders::check_has_revocations(mesh, view, &other, timeout)
            }),
            Seniority::OwesNothing => deciding::order(&mut leader, signer, &record).map(drop),
        }
    };
    // A younger cell that is down keeps no other off the record.
    Vec::from_iter(others.iter().map(tell)).into_iter().collect()
}

/// The record takes the number that follows the view which `settle` was given, so no floor comes between.
fn tell_after(
    elder: &mut Leader,
    record: &Action,
    signer: &Signer,
    settle: impl Fn(&CellView) -> Result<()>,
) -> Result<()> {
    for _ in 0..ATTEMPTS {
        let view = elder.review()?.view;
        settle(&view)?;
        if deciding::order_numbered(elder, signer, (view.next_order, record.clone()), &view)? {
            return Ok(());
        }
        elder.turn_to_next_seat();
    }
    Err(unavailable!("other orders keep taking the next number"))
}

fn note(program: String) -> Action {
    Action::ProgramFloor { program, version: 0 }
}

/// Has every cell know the others, and create only the volumes that are entered in it.
pub(crate) fn prepare_for_entries(
    mesh: &MeshDir,
    signer: &Signer,
    timeout: Duration,
) -> Result<()> {
    let runs = NumberRun::in_every_cell(mesh, timeout)?;
    let all = births::all_birthplaces(mesh, &runs)?;
    let ready = births::check_are_ready(mesh, &runs);
    if ready.is_ok() || keys::check_may_sign(signer, "that", |_| false).is_err() {
        return ready;
    }
    old_cells::check_take_entered_only(mesh, timeout)?;
    for NumberRun { mut leader, view, .. } in runs {
        let cell = leader.cell().clone();
        tell_of_others(mesh, &cell, &all, signer, timeout)?;
        if !births::takes_entered_only(&view) {
            enter_registered(mesh, &cell, signer, timeout)?;
            deciding::order(&mut leader, signer, &note(ENTERED_ONLY.into()))
                .with_context(|| format!("cannot tell cell {} to await entries", cell.name))?;
        }
    }
    Ok(())
}

/// Keeps good the manifests of the volumes that have been signed for `cell`, and have yet to boot.
fn enter_registered(mesh: &MeshDir, cell: &Cell, signer: &Signer, timeout: Duration) -> Result<()> {
    let registered = Register::read(&mesh.path)?.born_in(cell.rules()?.lineage())?;
    let unborn = births::without_record(cell, &registered, timeout)?;
    let view = Leader::of(cell.clone(), timeout)?.review()?.view;
    let room = usize::try_from(view.volume_limit.saturating_sub(view.volumes))?;
    let volumes = &unborn[..unborn.len().min(room)];
    let entering = Entering {
        volumes,
        program: None,
        to_leave: false,
        needs_entered_only: false,
        may_pass_over: &|_, _| true,
    };
    let used = births::enter(mesh, signer, &entering, timeout)?;
    if let Some(name) = used.keys().min() {
        say(format_args!(
            "warning: {} names that this register has in cell {} were created in another, such as \
             {name:?}; the manifests that were signed for them here will not boot",
            used.len(),
            cell.name
        ));
    }
    if volumes.len() < unborn.len() {
        say(format_args!(
            "warning: cell {} has no room for {} volumes that have yet to boot; move them, or raise \
             its limit and sign them again with --new",
            cell.name,
            unborn.len() - volumes.len()
        ));
    }
    Ok(())
}
