//! Drafting a plan, and showing what the recovery nodes found.

use crate::failure::Exit;
use crate::output::OutputMode;
use crate::table::table;
use serde_json::json;
use std::time::Duration;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::document::Document;
use tallyguard_ops::planning::{self, FoundLog, Survey};
use tallyguard_ops::{MeshDir, directory, latest, signing};
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::SeatId;
use tallyguard_sdk::Code;
use tallyguard_serve::logging;
use tallyguard_succession::{CellDirectory, DirectoryChange};

#[derive(clap::Args)]
pub struct PlanArgs {
    /// Leave this seat out, even if it answers. The roots are told. Repeat it for more.
    #[arg(long, value_name = "SEAT")]
    pub without: Vec<SeatId>,
    /// Too few holders have their records, so the signers vouch that there is no rival successor.
    #[arg(long)]
    pub waiver: bool,
}

impl PlanArgs {
    /// The flags may stand before the subcommand too.
    pub fn and(self, other: Self) -> Self {
        Self {
            without: [self.without, other.without].concat(),
            waiver: self.waiver || other.waiver,
        }
    }
}

/// Finds the identity to recover, and unless this is a dry run, makes it the current one.
pub fn take_up_source(
    cell: &Cell,
    args: &PlanArgs,
    dry_run: bool,
) -> anyhow::Result<(CellDirectory, VerifiedCharter)> {
    let (current, directory) = (cell.charter()?, directory::read_for_drafting(cell)?);
    let source = if args.waiver { directory.source_under_waiver() } else { directory.source() }?;
    if source.id() != current.id() {
        let (id, generation) = (source.id(), source.generation());
        logging::say(format_args!(
            "The cell has gone on to {id:.16}, of generation {generation}, so that is the \
             identity to recover. Each recovery node must be started with its charter."
        ));
        if !dry_run {
            directory::write(cell, DirectoryChange::Floors(&source.floors()))?;
            directory::write(cell, DirectoryChange::Current(&source))?;
            let path = cell.charter_path();
            logging::say(format_args!("It is now {path:?}. Copy that to each node's machine."));
        }
    }
    Ok((directory, source))
}

/// Surveys the recovery nodes, and unless this is a dry run, writes the plan if there is one.
pub fn draft(
    mesh: &MeshDir,
    cell: &Cell,
    args: &PlanArgs,
    dry_run: bool,
    timeout: Duration,
) -> anyhow::Result<Survey> {
    let (directory, source) = take_up_source(cell, args, dry_run)?;
    let options = planning::options(mesh, cell, &args.without, args.waiver)?;
    let survey = planning::survey(cell, &directory, &source, &options, timeout);
    match &survey.plan {
        _ if dry_run && source.id() != cell.charter()?.id() => {}
        Ok(_) if dry_run => {}
        Ok(plan) => plan.replace(&cell.proposal_path())?,
        // The advice would be to restart the nodes, which may be those of a successor that serves.
        Err(_) => _ = latest::check(cell)?,
    }
    Ok(survey)
}

pub fn print(
    cell: &Cell,
    survey: &Survey,
    dry_run: bool,
    output: OutputMode,
) -> anyhow::Result<()> {
    let heading =
        ["ON SEAT", "LOG OF MEMBER", "TERM", "LAST ENTRY", "COMMITTED", "VOLUMES", "FROM"];
    let mut text = vec![table(heading, survey.logs.iter().map(row))];
    text.extend(survey.absent.iter().map(|absent| format!("no offer from {absent}")));
    text.extend(survey.warnings.iter().map(|warning| format!("warning: {warning}")));
    let mut report = json!({"ok": survey.plan.is_ok(), "logs": survey.logs, "absent": survey.absent, "warnings": survey.warnings});
    match &survey.plan {
        Ok(plan) => {
            report["id"] = json!(plan.charter.id());
            report["generation"] = json!(plan.charter.generation());
            report["safeguards"] = json!(plan.charter.body.safeguards);
            report["plan"] = json!(plan.charter.body.recovery);
            text.extend([String::new(), signing::describe_proposal(plan)]);
            text.push(match dry_run {
                true => "This was a dry run, so nothing was written.".into(),
                false => {
                    format!("Next, have the roots sign {:?}, and apply it.", cell.proposal_path())
                }
            });
        }
        Err(error) => {
            report["error"] = json!(Code::BadRequest);
            report["message"] = json!(error.to_string());
        }
    }
    output.print(&report, text.join("\n"))?;
    let Err(error) = &survey.plan else { return Ok(()) };
    eprintln!("error: there is no safe plan: {error}");
    if !survey.warnings.is_empty() {
        eprintln!("This mesh directory may be out of date. {}.", latest::HOW_TO_CATCH_UP);
    }
    Err(Exit(1).into())
}

fn row(log: &FoundLog) -> [String; 7] {
    [
        log.on_seat.to_string(),
        log.position.member.to_string(),
        log.position.last_term.to_string(),
        log.position.last_index.to_string(),
        log.position.committed.to_string(),
        log.volumes.to_string(),
        if log.position.halted { "memory" } else { "disk" }.into(),
    ]
}
