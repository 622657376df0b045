//! `recover` for several cells: each goes as far as it can, and the holders get one bundle.

use super::Args;
use super::guide::{self, Stage};
use crate::commands::cell::describe_active;
use crate::failure::{self, EXIT_AWAITS_ROOTS, Exit};
use crate::output::OutputMode;
use crate::table::table;
use anyhow::Result;
use serde_json::{Value, json};
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::gaps;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::succession::signing::bundle;
use tallyguard_ops::waiting::in_parallel;
use tallyguard_protocol::founding::Charter;
use tallyguard_recovery_rules::Installed;

/// How far one cell has come.
struct Row {
    state: &'static str,
    detail: String,
    json: Value,
    /// What the operator must do, now that it is active.
    advice: Option<String>,
    exit: u8,
}

pub fn run(args: &Args, mesh: &MeshDir, cells: &[Cell], output: OutputMode) -> Result<()> {
    let mut stages = in_parallel(cells, |cell| guide::advance(args, mesh, cell));
    let halts = cells.iter().zip(&stages).filter_map(|(cell, stage)| match stage {
        Ok(Stage::Halt(seats)) => Some(guide::describe_halt(cell, seats)),
        _ => None,
    });
    let halts = Vec::from_iter(halts);
    if !halts.is_empty() && args.confirm.ask(&halts.join("\n"), "halt").is_ok() {
        stages = in_parallel(cells.iter().zip(stages), |(cell, stage)| match stage {
            Ok(Stage::Halt(seats)) => guide::halt(args, mesh, cell, &seats),
            other => other,
        });
    }
    let rows = Vec::from_iter(cells.iter().zip(stages).map(|(cell, stage)| {
        stage.and_then(|it| settle(mesh, cell, it)).unwrap_or_else(|why| stuck(mesh, cell, why))
    }));

    let lines = cells.iter().zip(&rows);
    let lines =
        lines.map(|(cell, row)| [cell.name.to_string(), row.state.into(), row.detail.clone()]);
    let mut text = vec![table(["CELL", "STATE", "DETAIL"], lines)];
    text.extend(rows.iter().filter_map(|row| row.advice.clone()));
    let awaits_roots = rows.iter().any(|row| row.exit == EXIT_AWAITS_ROOTS);
    let path = awaits_roots.then(|| bundle::path(mesh));
    text.extend(path.iter().map(|path| {
        format!(
            "Have each holder run\n  tallyguard root sign {path:?} --key FILE\nand then run this \
             command again."
        )
    }));
    let reports = rows.iter().map(|row| {
        let mut report = row.json.clone();
        report["state"] = row.state.into();
        report
    });
    let path = path.as_ref().map(|path| path.to_string_lossy());
    output.print(&json!({"cells": Vec::from_iter(reports), "bundle": path}), text.join("\n"))?;
    // A cell that is stuck comes first, so that a script does not take it for one in the bundle.
    let exit = rows.iter().map(|row| row.exit).filter(|&exit| exit != 0).min();
    let lacks_a_cell = || {
        let why = args.all.then(|| gaps::every_cell(mesh, None, args.timeout.timeout))?.err()?;
        Some(failure::report(&why, OutputMode { json: false }))
    };
    exit.or_else(lacks_a_cell).map_or(Ok(()), |exit| Err(Exit(exit).into()))
}

/// Brings the cell's part of the bundle up to `stage`.
fn settle(mesh: &MeshDir, cell: &Cell, stage: Stage) -> Result<Row> {
    let awaits = |state, path: &_, charter: &Charter, signatures: usize| {
        bundle::put(mesh, cell, path)?;
        let (id, needed) = (charter.id(), charter.signatures_needed());
        Ok(Row {
            state,
            detail: format!("{id:.16} has {signatures} of {needed} signatures"),
            json: json!({"cell": cell.name, "id": id, "signatures": signatures, "needed": needed}),
            advice: None,
            exit: EXIT_AWAITS_ROOTS,
        })
    };
    let serves = |state, id, advice| {
        bundle::remove(mesh, cell)?;
        let json = json!({"cell": cell.name, "id": id});
        Ok(Row { state, detail: format!("as {id:.16}"), json, advice, exit: 0 })
    };
    match stage {
        Stage::Serves(id) => serves("serving", id, None),
        Stage::Installed(Installed::Active(charter)) => {
            serves("recovered", charter.id(), Some(describe_active(cell, &charter)))
        }
        Stage::Planned(plan, _) => {
            let signatures = plan.certificate.count_signers(&cell.authority.roots);
            awaits("planned", &cell.proposal_path(), &plan, signatures)
        }
        Stage::Installed(Installed::AwaitsConfirmation(request)) => {
            awaits("opened", &cell.confirmation_path(), &request.charter, request.signatures())
        }
        Stage::Halt(seats) => Err(failure::Failure::usage(format!(
            "seats {seats:?} were not halted; type \"halt\" at a terminal, or add --yes"
        ))
        .into()),
        Stage::NoPlan(survey) => {
            let why = survey.plan.expect_err("there is no plan");
            Err(anyhow::Error::from(why).context(format!(
                "there is no safe plan, as `tallyguard recover --cell {}` shows",
                cell.name
            )))
        }
    }
}

fn stuck(mesh: &MeshDir, cell: &Cell, why: anyhow::Error) -> Row {
    // The holders must not spend a generation on a plan that may no longer do.
    let why = bundle::remove(mesh, cell).err().unwrap_or(why);
    let json = failure::of_cell(&cell.name.to_string(), &why);
    let why = why.context(format!("cell {}", cell.name));
    let exit = failure::report(&why, OutputMode { json: false });
    Row { state: "stuck", detail: "see its error".into(), json, advice: None, exit }
}
