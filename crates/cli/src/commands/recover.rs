use super::cell::print_opened;
use crate::args::{CellArg, SignerArg, TimeoutArg};
use crate::failure::Exit;
use crate::output::OutputMode;
use crate::table::table;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::document::Document;
use tallyguard_ops::keys::{self, ForRoots};
use tallyguard_ops::recovery::Halting;
use tallyguard_ops::recovery::{self, FoundLog, Survey};
use tallyguard_ops::{install, signing};
use tallyguard_protocol::ids::SeatId;
use tallyguard_sdk::Code;
use tallyguard_serve::logging;

/// Reopen a cell whose majority has restarted, under a new identity.
///
/// Halt any nodes that still run. Start each with `node --start recover`. Then plan, have the
/// roots sign, and apply. Programs then exit, and come back when restarted. A cell that is only
/// paused or cut off needs none of this: it resumes by itself.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write an order for the roots to sign, which halts even a cell that still serves.
    DraftHalt { file: PathBuf },
    /// Have every running node save its memory and stop.
    ///
    /// The signing key is enough once the cell has lost its majority.
    Halt {
        /// An order from `draft-halt` that the roots have signed.
        file: Option<PathBuf>,
        #[command(flatten)]
        signer: SignerArg,
    },
    /// Show whose logs were found and how far each reaches, and write the plan for the roots.
    ///
    /// It waits up to --timeout for every seat in the config, spares too. It refuses unless each
    /// has made an offer from its own machine, or is named with --without.
    Plan {
        /// Plan without this seat if it makes no offer. The roots are told. Repeat it for more.
        #[arg(long, value_name = "SEAT")]
        without: Vec<SeatId>,
        /// Write nothing.
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        signer: SignerArg,
    },
    /// Hand the signed plan to the nodes that it names, make it current, and activate the cell.
    ///
    /// If it is cut off, run it again.
    Apply {
        #[command(flatten)]
        signer: SignerArg,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let ((mesh, cell), timeout) = (args.cell.open()?, args.timeout.timeout);
    match args.verb {
        Verb::DraftHalt { file } => {
            let order = recovery::draft_halt(&cell)?;
            order.create(&file)?;
            let text = format!("Next, have the roots sign {file:?}, and send it with `halt`.");
            Ok(output.print(order.statement.unverified(), text)?)
        }
        Verb::Halt { file: Some(file), .. } => {
            print_halted(&recovery::halt(&cell, ForRoots::load(&file)?.statement, timeout)?, output)
        }
        Verb::Halt { file: None, signer } => {
            let signer = keys::load_signer(&mesh.authority, &signer.path(&mesh)?)?;
            print_halted(&recovery::halt_survivors(&cell, &signer, timeout)?, output)
        }
        Verb::Plan { without, dry_run, signer } => {
            let old = recovery::recoverable(&cell)?;
            // A plan needs no key. `apply` does, and makes the same check.
            if let Ok(signing_key) = signer.path(&mesh) {
                recovery::check_key_record(&signing_key, &old)?;
            }
            let survey = recovery::survey(&mesh, &cell, old, &without, timeout)?;
            if let (Ok(plan), false) = (&survey.plan, dry_run) {
                plan.replace(&cell.proposal_path())?;
            }
            print_survey(&cell, &survey, dry_run, output)
        }
        Verb::Apply { signer } => print_opened(
            &cell,
            &install::install(&mesh, &cell, &signer.path(&mesh)?, timeout)?,
            output,
        ),
    }
}

fn print_halted(seats: &[(SeatId, Halting)], output: OutputMode) -> anyhow::Result<()> {
    let (mut lines, mut reports, mut in_memory) = (Vec::new(), Vec::new(), Vec::new());
    for (seat, halting) in seats {
        let (line, problem) = match halting {
            Halting::Done => {
                ("says that it has halted; its log in the plan is the proof".into(), None)
            }
            Halting::InMemory(fault) => {
                in_memory.push(seat);
                let line = format!(
                    "has halted, but its memory is NOT on its disk: {fault}. Leave it running and \
                     mend the disk; it then exits by itself"
                );
                (line.clone(), Some(line))
            }
            Halting::Unconfirmed(why) => {
                (format!("did not confirm, so make sure it is off: {why}"), Some(why.clone()))
            }
        };
        lines.push(format!("seat {seat} {line}"));
        reports.push(json!({"seat": seat, "halted": problem.is_none(), "problem": problem}));
    }
    output.print(&json!({"seats": reports}), lines.join("\n"))?;
    if in_memory.is_empty() {
        return Ok(());
    }
    logging::say(format_args!("error: seats {in_memory:?} have yet to write out their memory"));
    Err(Exit(Code::Unavailable.exit_code()).into())
}

fn print_survey(
    cell: &Cell,
    survey: &Survey,
    dry_run: bool,
    output: OutputMode,
) -> anyhow::Result<()> {
    let heading =
        ["ON SEAT", "LOG OF MEMBER", "TERM", "LAST ENTRY", "COMMITTED", "VOLUMES", "FROM"];
    let mut text = vec![table(heading, survey.logs.iter().map(row))];
    text.extend(survey.absent.iter().map(|absent| format!("no offer from {absent}")));
    let mut report =
        json!({"ok": survey.plan.is_ok(), "logs": survey.logs, "absent": survey.absent});
    match &survey.plan {
        Ok(plan) => {
            report["id"] = json!(plan.charter.id());
            report["generation"] = json!(plan.charter.certificate.unverified().generation);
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
