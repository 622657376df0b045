//! Drafting a plan, and showing what the recovery nodes found.

use crate::failure::Exit;
use crate::output::OutputMode;
use crate::table::table;
use serde_json::json;
use std::time::Duration;
use tallyguard_daemon::logging;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::latest;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::succession::planning::{self, FoundLog, Survey};
use tallyguard_ops::succession::signing;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{CellId, MachineTag, SeatId};
use tallyguard_recovery_rules::{PlanOptions, Proposal};
use tallyguard_sdk::Code;

#[derive(clap::Args, Default, PartialEq)]
pub struct PlanArgs {
    /// Leave this seat out of the successor. If it answers, its logs are still used. The roots are
    /// told. Repeat it for more.
    #[arg(long, value_name = "SEAT")]
    pub without: Vec<SeatId>,
    // Gains a recovery that the holders' records cannot allow; nothing to measure. Off, since only
    // those records rule out a fork. Turn it on when they are lost. See journal/succession.md.
    /// Too few holders have their records, so the signers vouch that there is no rival successor.
    #[arg(long)]
    pub waiver: bool,
    // Gains a plan where there would be none; nothing to measure. Off, since it can roll volumes
    // back. Turn it on once no sound copy can be had. See journal/bugs/A08-log-cut-short.md.
    /// Plan from the first part of a damaged log, though acked writes may be lost. The roots are told.
    #[arg(long)]
    pub accept_damage: bool,
    // Gains a plan where there would be none; nothing to measure. Off, since a thief of the machine
    // could forge its log. Turn it on when the plan says to. See
    // journal/bugs/F62-a-withdrawn-revocation-blocks-a-recovery.md.
    /// Believe this seat's log, which alone shows that its machine's revocation never took effect.
    /// The roots are told.
    #[arg(long, value_name = "SEAT")]
    pub revocation_withdrawn: Vec<SeatId>,
    // Gains a plan beside a cell that reports floors of its own; nothing to measure. Off, since the
    // successor could serve a revoked machine. Turn it on when the orders that `recover` lists were
    // never meant for this cell. See journal/bugs/K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md.
    /// Do without the floors and revocations that only other cells report.
    #[arg(long)]
    pub other_cells_differ: bool,
    // These two gain a plan where `recover` would stop; nothing to measure. Off, since the wrong one
    // loses acked writes. Turn one on when `recover` asks. See journal/late-logs.md.
    /// Go on from this successor, though old logs may hold acked writes that it lacks.
    #[arg(long, value_name = "ID", conflicts_with = "abandon")]
    pub go_on_from: Option<CellId>,
    /// With --waiver, plan from the old logs though this successor has started. No quorum of the
    /// holders may have confirmed it.
    #[arg(long, value_name = "ID")]
    pub abandon: Vec<CellId>,
}

impl PlanArgs {
    /// The flags may stand before the subcommand too.
    pub fn and(self, other: Self) -> Self {
        Self {
            without: [self.without, other.without].concat(),
            waiver: self.waiver || other.waiver,
            accept_damage: self.accept_damage || other.accept_damage,
            revocation_withdrawn: [self.revocation_withdrawn, other.revocation_withdrawn].concat(),
            other_cells_differ: self.other_cells_differ || other.other_cells_differ,
            go_on_from: self.go_on_from.or(other.go_on_from),
            abandon: [self.abandon, other.abandon].concat(),
        }
    }

    /// The flag is spent once the cell has gone on from that one, so it can stay on every later run.
    fn successor_to_take(&self, cell: &Cell) -> anyhow::Result<Option<CellId>> {
        let Some(named) = self.go_on_from else { return Ok(None) };
        let current = cell.charter()?;
        Ok((named != current.id() && !current.predecessors().contains(&named)).then_some(named))
    }

    pub fn sets_the_saved_plan_aside(&self, cell: &Cell) -> anyhow::Result<bool> {
        let named = self.successor_to_take(cell)?;
        let saved = Proposal::load_if_there(&cell.proposal_path())?.map(|it| it.charter.id());
        let is_unwanted = |id| self.abandon.contains(&id) || named.is_some_and(|it| it != id);
        Ok(saved.is_some_and(is_unwanted) || self.abandon.contains(&cell.charter()?.id()))
    }

    pub fn options(&self, mesh: &MeshDir, cell: &Cell) -> anyhow::Result<PlanOptions> {
        let mut options = planning::options(mesh, cell, &self.without, self.waiver)?;
        options.accept_damage = self.accept_damage;
        options.other_cells_differ = self.other_cells_differ;
        (options.go_on_from, options.abandon) =
            (self.successor_to_take(cell)?, self.abandon.clone());
        for &seat in &self.revocation_withdrawn {
            options.cleared.insert(MachineTag::new(mesh.machine(&cell.seat(seat)?.machine)?));
        }
        Ok(options)
    }
}

/// Returns whether the identity to recover is another than the current one, and says so.
pub fn take_up_source(
    cell: &Cell,
    options: &PlanOptions,
    dry_run: bool,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let before = cell.charter()?.generation();
    let (_, source) = planning::take_up_source(cell, options, dry_run, timeout)?;
    let has_gone_on = source.generation() > before;
    if has_gone_on {
        announce_source(cell, &source, dry_run);
    }
    Ok(has_gone_on)
}

fn announce_source(cell: &Cell, source: &VerifiedCharter, dry_run: bool) {
    let (id, generation) = (source.id(), source.generation());
    logging::say(format_args!(
        "The cell has gone on to {id:.16}, of generation {generation}, so that is the identity to \
         recover. Each recovery node must be started with its charter."
    ));
    if !dry_run {
        let path = cell.charter_path();
        logging::say(format_args!("It is now {path:?}. Copy that to each node's machine."));
    }
}

pub fn draft(
    mesh: &MeshDir,
    cell: &Cell,
    args: &PlanArgs,
    dry_run: bool,
    timeout: Duration,
) -> anyhow::Result<Survey> {
    let options = args.options(mesh, cell)?;
    take_up_source(cell, &options, dry_run, timeout)?;
    let survey = planning::draft(cell, &options, dry_run, timeout)?;
    survey.opened.iter().for_each(|opened| announce_source(cell, opened, dry_run));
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
    logging::say(format_args!("error: there is no safe plan: {error}"));
    survey.advice.iter().for_each(logging::say);
    if !survey.warnings.is_empty() && survey.opened.is_none() {
        logging::say(format_args!(
            "This mesh directory may be out of date. {}.",
            latest::HOW_TO_CATCH_UP
        ));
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
        match (log.position.halted, log.ended) {
            (true, _) => "memory".into(),
            (false, true) => "ended".into(),
            (false, false) => "disk".into(),
        },
    ]
}
