mod guide;
mod plan;

use super::cell::print_installed;
use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg};
use crate::failure::Exit;
use crate::output::OutputMode;
use plan::PlanArgs;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::document::Document;
use tallyguard_ops::install;
use tallyguard_ops::keys::ForRoots;
use tallyguard_ops::recovery::{self, Halting};
use tallyguard_protocol::ids::SeatId;
use tallyguard_sdk::Code;
use tallyguard_serve::logging;

/// Reopen a cell whose majority has restarted, under a new identity.
///
/// With no subcommand, it takes the recovery as far as it can, and says what to do next. Run it
/// again after each step, until it exits 0. It exits 3 while it waits for nodes, and 6 while it
/// waits for the root holders. A cell that is only paused or cut off needs none of this.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(flatten)]
    signer: SignerArg,
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    confirm: Confirm,
    #[command(subcommand)]
    verb: Option<Verb>,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write an order for the roots to sign, which halts even a cell that still serves.
    ///
    /// It holds for the nodes that run now, for a day or until the cell takes any other order.
    DraftHalt { file: PathBuf },
    /// Have every running node save its memory and stop.
    ///
    /// The signing key is enough once the cell has lost its majority.
    Halt {
        /// An order from `draft-halt` that the roots have signed.
        file: Option<PathBuf>,
    },
    /// Show whose logs were found and how far each reaches, and write the plan for the roots.
    ///
    /// It waits up to --timeout for every seat in the config, spares too. It refuses unless each
    /// has made an offer from its own machine, or is named with --without.
    Plan {
        #[command(flatten)]
        plan: PlanArgs,
        /// Write nothing.
        #[arg(long)]
        dry_run: bool,
    },
    /// Open the signed plan's successor, and once the roots have confirmed it, activate it.
    ///
    /// It writes cells/CELL/confirmation.json and exits 6. Have the holders sign that file, and run
    /// it again. If it is cut off, run it again too.
    Apply,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let ((mesh, cell), timeout) = (args.cell.open()?, args.timeout.timeout);
    let Some(verb) = args.verb else { return guide::run(&args, &mesh, &cell, output) };
    match verb {
        Verb::DraftHalt { file } => {
            let (order, left_out) = recovery::draft_halt(&cell, timeout)?;
            for seat in left_out {
                logging::say(format_args!("warning: the order will not halt {seat}"));
            }
            order.create(&file)?;
            let text = format!("Next, have the roots sign {file:?}, and send it with `halt`.");
            Ok(output.print(order.statement.unverified(), text)?)
        }
        Verb::Halt { file: Some(file) } => {
            print_halted(&recovery::halt(&cell, ForRoots::load(&file)?.statement, timeout)?, output)
        }
        Verb::Halt { file: None } => {
            let signer = args.signer.load(&mesh)?;
            print_halted(&recovery::halt_survivors(&cell, &signer, timeout)?, output)
        }
        Verb::Plan { plan, dry_run } => {
            let plan = plan.and(args.plan);
            let survey = plan::draft(&mesh, &cell, &plan, dry_run, timeout)?;
            plan::print(&cell, &survey, dry_run, output)
        }
        Verb::Apply => {
            let installed = install::install(&mesh, &cell, &args.signer.path(&mesh)?, timeout)?;
            print_installed(&cell, &installed, output)
        }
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
