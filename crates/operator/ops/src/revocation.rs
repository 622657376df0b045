//! Shutting a machine out of every cell, or raising a floor in them all.

use crate::asking::gaps::{self, HOW_TO_MERGE};
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::{admission, deciding, pending};
use crate::records::floor_notes::FloorEvent;
use crate::records::floor_records::{self, Scope};
use crate::records::mesh_dir::CONFIG;
use crate::records::{enrolment, exported};
use crate::succession::founding;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, Unavailable};
use crate::{invalid, unavailable};
use anyhow::{Context, Result, anyhow};
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::order::{Action, Order};

/// What revoking the machine of this name in `cells` would do, for a question.
pub fn describe(mesh: &MeshDir, name: &str, cells: &[Cell]) -> Result<String> {
    let (machine, names) = (mesh.machine(name)?, Vec::from_iter(cells.iter().map(|it| &*it.name)));
    let mut meaning = format!(
        "The cells {names:?} will never again serve machine {name} ({machine:.16}). Its programs \
         stop at once."
    );
    for cell in cells {
        for seat in cell.seats.iter().filter(|seat| *seat.machine == *name) {
            meaning += &format!(" The node on seat {} of cell {} is cut off.", seat.id, cell.name);
        }
    }
    Ok(meaning)
}

/// Gives all of `cells` a floor or a revocation at once, so that one which is down holds up no other.
///
/// If it is for all cells, it succeeds only once they have shown that there is no other.
pub fn carry_out(
    mesh: &MeshDir,
    signer: &Signer,
    action: &Action,
    (cells, scope): (&[Cell], Scope),
    timeout: Duration,
) -> Result<Vec<Order>> {
    keys::check_may_order(signer, action)?;
    exported::check_can_note(&mesh.path, action)?;
    let (has, lacks) = match action {
        Action::RevokeMachine(_) => ("revoked the machine", "MAY STILL SERVE the machine"),
        _ => ("raised the floor", "MAY STILL LACK the floor"),
    };
    let outcomes = in_parallel(cells, |cell| {
        pending::around(cell, (action, scope), FloorEvent::Given, || {
            deciding::order(&mut Leader::of(cell.clone(), timeout)?, signer, action)
        })
    });
    let mut outcomes = Vec::from_iter(cells.iter().zip(outcomes));
    outcomes.sort_by_key(|(_, outcome)| outcome.is_ok());
    let (mut done, mut report, mut may_pass) = (Vec::new(), Vec::new(), true);
    for (cell, outcome) in outcomes {
        match outcome {
            Ok(order) => {
                done.push(order);
                report.push(format!("cell {} has {has}", cell.name));
            }
            Err(error) => {
                may_pass &= error.is::<Unavailable>();
                report.push(format!("cell {} {lacks}: {error:#}", cell.name));
            }
        }
    }
    match report.join("\n") {
        _ if done.len() == cells.len() => {}
        report if may_pass => return Err(Unavailable(report).into()),
        report => return Err(anyhow!(report)),
    }
    if scope == Scope::AllCells {
        let names = Vec::from_iter(cells.iter().map(|cell| &*cell.name));
        check_no_cell_was_missed(mesh, cells, timeout)
            .with_context(|| format!("the cells {names:?} have {has}, but another {lacks}"))?;
    }
    Ok(done)
}

/// An order that was signed offline reaches only the cell `done`. Fails unless all the others have one too.
pub fn check_others_have_it(
    mesh: &MeshDir,
    machine: MachineTag,
    done: &Cell,
    timeout: Duration,
) -> Result<()> {
    let revoked = FloorLevels { revoked: [machine].into(), ..FloorLevels::default() };
    floor_records::record_for_every_cell(&mesh.path, &revoked)?;
    let mut others = mesh.founded_cells(None)?;
    others.retain(|cell| cell.name != done.name);
    let serves_it = |cell: &Cell| {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        let review = leader.review()?;
        if !review.view.revoked_machines.contains(&machine) {
            return Ok(true);
        }
        retry(timeout, || match leader.closed_floors(&review) {
            Ok(closed) if !closed.revoked.contains(&machine) => {
                Err(unavailable!("cell {} has the order, but does not enforce it yet", cell.name))
            }
            closed => Ok(closed.map(|_| false)),
        })?
    };
    let mut serving = Vec::new();
    for (cell, serves_it) in others.iter().zip(in_parallel(&others, serves_it)) {
        serving.extend(serves_it?.then_some(&*cell.name));
    }
    if !serving.is_empty() {
        return Err(invalid!(
            "the cells {serving:?} STILL SERVE the machine. Sign and submit an order for each. \
             If it was meant only for cell {}, `tallyguard status` says what to delete",
            done.name
        ));
    }
    others.push(done.clone());
    check_no_cell_was_missed(mesh, &others, timeout)
}

/// Fails if a cell may be missing from those that have `had` the order. A cell with no charter here
/// is taken for unfounded only if most of its nodes attest that they wait to found it.
pub(crate) fn check_no_cell_was_missed(
    mesh: &MeshDir,
    had: &[Cell],
    timeout: Duration,
) -> Result<()> {
    gaps::every_cell(mesh, None, timeout)?;
    check_one_is_in_use(mesh, had, timeout)?;
    // A merge may have changed the config too.
    let rest = MeshDir::open(&mesh.path)?
        .cells()
        .into_iter()
        .filter(|cell| had.iter().all(|it| it.name != cell.name));
    // A charter can arrive while the command waits, as for the operator's answer.
    let (late, unfounded): (Vec<_>, Vec<_>) = rest.partition(Cell::is_founded);
    if let Some(cell) = late.first() {
        return Err(unavailable!(
            "cell {} got its charter meanwhile; give the order again",
            cell.name
        ));
    }
    let doubtful = unfounded.into_iter().filter(|cell| !founding::is_awaited(cell));
    match doubtful.map(|cell| cell.name.to_string()).collect::<Vec<_>>() {
        names if names.is_empty() => Ok(()),
        names => Err(unavailable!(
            "the cells {names:?} are in {CONFIG}, but have no charter here, and do not show \
             that they have yet to be founded. If they have not been, nothing is left to do. \
             Otherwise: {HOW_TO_MERGE}"
        )),
    }
}

/// A cell that the holders have not enrolled is told of no other that is founded meanwhile. So once
/// the older cells are given up, its word does not show that there is none.
fn check_one_is_in_use(mesh: &MeshDir, had: &[Cell], timeout: Duration) -> Result<()> {
    if !gaps::has_had_several_cells(mesh)? {
        return Ok(());
    }
    let mut waits = Vec::new();
    for cell in had {
        match enrolment::lacking(&mesh.path, cell)? {
            0 => return Ok(()),
            _ if admission::was_tagged(cell, timeout)? => return Ok(()),
            lacking => waits.push(enrolment::describe_wait(cell, lacking)),
        }
    }
    Err(invalid!(
        "no cell of this mesh directory is in use yet, so none can show that it is the only one: {}",
        waits.join("; ")
    ))
}
