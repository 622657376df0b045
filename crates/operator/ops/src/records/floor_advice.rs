//! Telling the operator which floors and revocations a cell lacks, and how to give them.

use crate::MeshDir;
use crate::cell::Cell;
use crate::records::floor_records;
use crate::records::names::Names;
use anyhow::Result;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::CellView;

/// A warning for each floor or revocation that `cell` must enforce, and that its `view` lacks.
pub(crate) fn lacking(cell: &Cell, view: &CellView) -> Vec<String> {
    let warnings = || {
        let missing = FloorLevels::from(view).orders_to_reach(&floor_records::owed_by(cell)?);
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        let names = Names::read(&MeshDir::open(cell.mesh_path())?)?;
        let warning = |floor: &Action| {
            let files = floor_records::files_that_ask_for(cell, floor)?;
            let undo = String::from_iter(files.iter().map(|file| format!(" {file:?}")));
            Ok(format!(
                "the cell lacks a {} that is pending in this directory; run `{}`{}{undo}",
                match floor {
                    Action::RevokeMachine(_) => "revocation",
                    Action::CellLeaves(_) => "cell's retirement",
                    _ => "floor",
                },
                command(floor, cell, &names),
                if undo.is_empty() { "" } else { ", or if it was a mistake, delete" }
            ))
        };
        missing.iter().map(warning).collect::<Result<_>>()
    };
    warnings().unwrap_or_else(|why| vec![format!("the cell may lack a pending floor: {why:#}")])
}

/// The command that gives `cell` this `floor`.
pub(crate) fn command(floor: &Action, cell: &Cell, names: &Names) -> String {
    format!("{} --cell {}", command_for_any_cell(floor, names), cell.name)
}

pub(crate) fn command_for_any_cell(floor: &Action, names: &Names) -> String {
    let words = match floor {
        Action::NodeFloor(version) => format!("node-floor {version}"),
        Action::SignerFloor(serial) => format!("signer-floor {serial}"),
        Action::ProgramFloor { program, version } => format!("program-floor {program:?} {version}"),
        Action::RevokeMachine(machine) => format!("revoke-machine {}", names.machine(*machine)),
        Action::CellLeaves(_) => "reconcile".into(),
        _ => unreachable!("the caller passes a floor"),
    };
    format!("tallyguard order {words}")
}

pub(crate) fn shut_out_by(order: &Action) -> String {
    match order {
        Action::NodeFloor(node) => format!("nodes below security version {node}"),
        Action::SignerFloor(signer) => format!("signing keys below serial {signer}"),
        Action::ProgramFloor { program, version } => {
            format!("{program:?} below security version {version}")
        }
        Action::RevokeMachine(machine) => format!("the revoked machine {machine}"),
        Action::CellLeaves(cell) => format!("moves to the retired cell {cell:.16}"),
        _ => unreachable!("the caller passes a floor"),
    }
}
