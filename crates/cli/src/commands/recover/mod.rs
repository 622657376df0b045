mod guide;
mod many;
mod plan;

use super::cell::print_installed;
use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg};
use crate::failure::{self, Exit, Failure};
use crate::output::OutputMode;
use plan::PlanArgs;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_daemon::logging;
use tallyguard_ops::asking::recovery::{self, Halted, Halting};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::ForRoots;
use tallyguard_ops::succession::install;
use tallyguard_ops::succession::signing::bundle;

/// Reopen a cell whose majority has restarted, under a new identity.
///
/// With no subcommand, it takes the recovery as far as it can, and says what to do next. Run it
/// again after each step, until it exits 0. It exits 3 while it waits for nodes, and 6 while it
/// waits for the root holders. A cell that is only paused or cut off needs none of this.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    /// Recover every cell that needs it, with one bundle for the holders to sign in each round.
    #[arg(long, conflicts_with_all = ["flag", "cells"])]
    all: bool,
    /// The same, for these cells only.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "flag")]
    cells: Vec<String>,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(flatten)]
    signer: SignerArg,
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    confirm: Confirm,
    /// Go on though the running and parked voters are a majority, as when their disks are lost.
    #[arg(long, global = true)]
    cannot_resume: bool,
    #[command(subcommand)]
    verb: Option<Verb>,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write an order for the roots to sign, which halts even a cell that still serves.
    ///
    /// It holds for the nodes that run now, for a day or until an unlimited key gives the cell an order.
    DraftHalt { file: PathBuf },
    /// Have every running node save its memory and stop.
    ///
    /// The signing key is enough once the cell has lost its majority. It exits 0 only if every node
    /// that answered has stopped, the nodes have shown which seats the cell has, and the silent ones
    /// cannot be a majority. It then names the seats that it covers.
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
    if !matches!(args.verb, None | Some(Verb::Plan { .. })) && args.plan != PlanArgs::default() {
        let why = "--without, --waiver, --accept-damage, --revocation-withdrawn, --go-on-from, \
                   --other-cells-differ and --abandon shape a plan, so only `recover` by itself and \
                   `recover plan` take them";
        return Err(Failure::usage(why).into());
    }
    if args.cannot_resume && !matches!(args.verb, None | Some(Verb::Halt { .. })) {
        let why = "--cannot-resume allows a halt, so only `recover` and `recover halt` take it";
        return Err(Failure::usage(why).into());
    }
    if args.all || !args.cells.is_empty() {
        return run_many(&args, output);
    }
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
            print_halted(
                &recovery::halt_survivors(&cell, &signer, args.cannot_resume, timeout)?,
                output,
            )
        }
        Verb::Plan { plan, dry_run } => {
            let plan = plan.and(args.plan);
            let survey = plan::draft(&mesh, &cell, &plan, dry_run, timeout)?;
            plan::print(&cell, &survey, dry_run, output)
        }
        Verb::Apply => {
            bundle::take_back(&mesh, &cell)?;
            let installed = install::install(&mesh, &cell, &args.signer.path(&mesh)?, timeout)?;
            print_installed(&cell, &installed, output)
        }
    }
}

fn run_many(args: &Args, output: OutputMode) -> anyhow::Result<()> {
    if args.verb.is_some() || args.plan != PlanArgs::default() {
        let why = "--all and --cells take no subcommand, and no flag that shapes a plan. Draft such \
                   a plan with --cell, and the next bundle will have it";
        return Err(Failure::usage(why).into());
    }
    let mesh = args.cell.mesh.open()?;
    args.cells.iter().try_for_each(|name| mesh.cell(Some(name)).map(drop))?;
    let mut cells = mesh.cells();
    cells.retain(|cell| {
        (args.all && cell.is_founded()) || args.cells.contains(&cell.name.to_string())
    });
    many::run(args, &mesh, &cells, output)
}

fn print_halted(halted: &Halted, output: OutputMode) -> anyhow::Result<()> {
    let (mut lines, mut reports) = (Vec::new(), Vec::new());
    for (seat, halting) in &halted.seats {
        let problem = (!matches!(halting, Halting::Done)).then(|| halting.to_string());
        lines.push(format!("seat {seat} {halting}"));
        reports.push(json!({"seat": seat, "halted": problem.is_none(), "problem": problem}));
    }
    let outcome = halted.check();
    let proviso = outcome.is_ok().then(|| halted.describe_success());
    lines.extend(proviso.clone());
    output.print(&json!({"seats": reports, "proviso": proviso}), lines.join("\n"))?;
    // The seats are this command's one JSON value, so the error goes to standard error alone.
    outcome.map_err(|error| Exit(failure::report(&error, OutputMode { json: false })).into())
}
