use crate::args::{MeshArg, SignerArg, seconds};
use crate::failure;
use crate::output::OutputMode;
use crate::table::table;
use anyhow::{Context, Result};
use serde_json::json;
use std::ffi::OsString;
use std::fs::File;
use std::num::NonZeroUsize;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_ops::asking::attendance::Attendance;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::{Name, SeatConfig};
use tallyguard_ops::rollout::{self, Hook, Rollout};

/// Roll a release over the nodes of every cell, with a canary, and a permit for each voter.
///
/// The hook installs the release on one machine and restarts its node. Its last three arguments are
/// the machine's name, the cell's name and the seat. The rollout stops at once if a hook fails, or a
/// node does not come back or restarts again. Run the same command to go on.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(flatten)]
    signer: SignerArg,
    /// A new name for each rollout, under which the mesh directory keeps its progress.
    name: Name,
    /// The security version that each node must run after its hook.
    #[arg(long, value_name = "NUMBER")]
    security_version: Option<u32>,
    /// Only these cells.
    #[arg(long, value_name = "CELL,..", value_delimiter = ',')]
    among: Vec<String>,
    /// The cell that goes first, and alone. [default: the config's first]
    #[arg(long, value_name = "CELL")]
    canary: Option<String>,
    /// How long to watch that cell, after its first node and after its last.
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    soak: Duration,
    /// How many of the other cells to roll over at a time.
    #[arg(long, value_name = "COUNT", default_value = "1")]
    cells_at_once: NonZeroUsize,
    /// How long to wait for each permit, and for each node to come back.
    #[arg(long, value_name = "SECONDS", env = "TALLYGUARD_TIMEOUT")]
    #[arg(default_value = "60", value_parser = seconds)]
    timeout: Duration,
    /// A program that restarts one machine's keeper, and gets the same three arguments. It is run for
    /// each seat once all of the cell's nodes are done.
    #[arg(long, value_name = "PROGRAM")]
    keeper_hook: Option<OsString>,
    /// Only list the seats that are still to do, in their order.
    #[arg(long)]
    dry_run: bool,
    /// The hook, and its first arguments.
    #[arg(last = true, required_unless_present = "dry_run")]
    hook: Vec<OsString>,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    let mesh = args.mesh.open()?;
    let (canary, others) = rollout::cells(&mesh, &args.among, args.canary.as_deref())?;
    let all = Vec::from_iter([canary.clone()].into_iter().chain(others));
    let Args { name, security_version, soak, cells_at_once, timeout, .. } = args;
    let (signer, hook) = (args.signer.load(&mesh)?, &|cell: &_, seat: &_, lock: &_| {
        run_hook(&args.hook, cell, seat, lock)
    });
    let restart_keeper =
        |cell: &_, seat: &_, lock: &_| run_hook(args.keeper_hook.as_slice(), cell, seat, lock);
    let keeper_hook = args.keeper_hook.is_some().then_some::<Hook>(&restart_keeper);
    let rollout = Rollout {
        mesh: &mesh,
        signer,
        name,
        security_version,
        soak,
        cells_at_once,
        timeout,
        hook,
        keeper_hook,
    };
    let attendance = match args.among.is_empty() {
        true => Attendance::of_all(&mesh, all, timeout)?,
        false => Attendance::of(all, timeout)?,
    };
    let Attendance { present, missing } = attendance.ask(|cell, _| rollout.seats_left(cell))?;
    if !args.dry_run {
        if present[0].0.name != canary.name {
            missing.check().context("the canary does not answer; choose another with --canary")?;
        }
        rollout.run(&canary, &Vec::from_iter(present[1..].iter().map(|(cell, _)| cell.clone())))?;
        if keeper_hook.is_none() {
            say(format_args!("before you raise a floor, run this again with --keeper-hook"));
        }
    }
    let rows = present.iter().map(|(cell, seats)| [cell.name.to_string(), format!("{seats:?}")]);
    let text = table(["CELL", if args.dry_run { "SEATS TO DO" } else { "SEATS DONE NOW" }], rows);
    let cells = Vec::from_iter(
        present.iter().map(|(cell, seats)| json!({"cell": cell.name, "seats": seats})),
    );
    failure::print_partial(
        json!({"ok": true, "dry_run": args.dry_run, "cells": cells}),
        text,
        &missing,
        output,
    )
}

fn run_hook(hook: &[OsString], cell: &Cell, seat: &SeatConfig, lock: &File) -> Result<()> {
    crate::errands::hook::run(hook, [&seat.machine, &cell.name, &seat.id.to_string()], lock)
}
