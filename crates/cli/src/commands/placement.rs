//! The verbs of `cell` that come after its founding.

use crate::args::{CellArg, Confirm, SignerArg};
use crate::failure::{self, Failure};
use crate::output::OutputMode;
use crate::table::{or_dash, table};
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::placement::giving_up::{self, Departed};
use tallyguard_ops::placement::{Grouping, MovePlan, Mover, PlannedMove, cordon};
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_protocol::cell::MAX_VOLUMES;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Keep new volumes and moves out of the cell. It goes on serving those that it has.
    Cordon(OrderArgs),
    /// Let a cordoned or drained cell take volumes again.
    Uncordon {
        /// The most records that it may hold [default: as before this mesh directory cordoned it].
        #[arg(long, value_name = "RECORDS")]
        #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VOLUMES))]
        limit: Option<u64>,
        #[command(flatten)]
        ordering: OrderArgs,
    },
    /// Cordon the cell, and move all of its volumes to the emptiest others while their programs run.
    ///
    /// Every cell must answer. If it is cut off, run it again.
    Drain {
        #[command(flatten)]
        emptying: DrainArgs,
        #[command(flatten)]
        unasked: UnaskedArg,
    },
    /// Move running volumes until every cell that is not cordoned has as many.
    ///
    /// Every cell must answer. If it is cut off, run it again.
    Rebalance {
        /// Move volumes only between these cells.
        #[arg(long, value_name = "CELL,..", value_delimiter = ',')]
        among: Vec<String>,
        #[command(flatten)]
        moving: MoveArgs,
        #[command(flatten)]
        unasked: UnaskedArg,
    },
    /// Close the cell to volumes for good, drain it, and save its redirects. Every cell must answer.
    ///
    /// If it is cut off, run it again. Keep the cell's nodes running until `give-up` has succeeded.
    Retire {
        #[command(flatten)]
        emptying: DrainArgs,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Take a retired or lost cell out of the mesh directory, for good.
    ///
    /// It lists the programs and manifests that may still need a retired cell, and exits 3 if there are any.
    GiveUp(GiveUp),
}

#[derive(clap::Args)]
pub struct OrderArgs {
    #[command(flatten)]
    signer: SignerArg,
    /// Only say what would be done.
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The most volumes to move in a second.
    #[arg(long, value_name = "VOLUMES", default_value = "9000")]
    rate: NonZeroU32,
    /// Keep together the volumes that last booted on one machine.
    #[arg(long)]
    group_by_machine: bool,
    /// Keep together the volumes whose names are equal up to this text, such as a slash.
    #[arg(long, value_name = "TEXT", conflicts_with = "group_by_machine")]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    group_until: Option<String>,
    // Gains emptying a cell whose volumes' names are lost; nothing to measure. Off, since a compromised
    // cell could list the id of a name that another will create, and forge that volume's record. Turn
    // it on for a cell that you trust. See journal/bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md.
    /// Also move volumes that the register lacks, such as a benchmark's, on their cell's word.
    #[arg(long)]
    unregistered: bool,
    #[command(flatten)]
    ordering: OrderArgs,
}

#[derive(clap::Args)]
pub struct UnaskedArg {
    // Gains moving volumes beside a dead cell; nothing to measure. Off, since only that cell may know
    // that a compromised one lists a volume which has left it. Turn it on if you trust the cells that
    // give volumes. See journal/bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md.
    /// Do without these cells, and believe the others about volumes that these may keep.
    #[arg(long, value_name = "CELL,..", value_delimiter = ',')]
    unasked: Vec<String>,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// Send the volumes only to these cells.
    #[arg(long, value_name = "CELL,..", value_delimiter = ',')]
    to: Vec<String>,
    #[command(flatten)]
    moving: MoveArgs,
}

#[derive(clap::Args)]
pub struct GiveUp {
    /// The cell was not retired, and will never serve again. Its volumes are lost.
    #[arg(long, conflicts_with_all = ["manifests", "idle_are_stopped"])]
    lost: bool,
    /// Check that no manifest in this directory still needs the cell. Repeat it for more.
    #[arg(long, value_name = "DIR")]
    manifests: Vec<PathBuf>,
    // Gains giving a cell up whose volumes include stopped ones; nothing to measure. Off, since a
    // program that is only idle would stall until it is restarted. Turn it on once you have seen that
    // none of those listed runs. See journal/a-cells-life.md.
    /// No program runs on the volumes that have been neither booted nor written since they left.
    #[arg(long)]
    idle_are_stopped: bool,
    /// Only make the checks.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    confirm: Confirm,
}

impl MoveArgs {
    fn mover<'a>(
        &self,
        mesh: &'a MeshDir,
        unasked: Vec<String>,
        timeout: Duration,
    ) -> Result<Mover<'a>> {
        let grouping = match &self.group_until {
            Some(end) => Grouping::NameUntil(end.clone()),
            None if self.group_by_machine => Grouping::Machine,
            None => Grouping::None,
        };
        let signer = self.ordering.signer.load(mesh)?;
        let (moves_unregistered, rate) = (self.unregistered, self.rate);
        Ok(Mover { mesh, signer, grouping, moves_unregistered, unasked, rate, timeout })
    }
}

pub fn run(verb: Verb, named: &CellArg, timeout: Duration, output: OutputMode) -> Result<()> {
    let mesh = named.mesh.open()?;
    let cell = || mesh.cell(named.name().as_deref());
    match verb {
        Verb::Cordon(ordering) => set_limit(&mesh, (cell()?, Some(0)), ordering, timeout, output),
        Verb::Uncordon { limit, ordering } => {
            set_limit(&mesh, (cell()?, limit), ordering, timeout, output)
        }
        Verb::Drain { emptying: DrainArgs { to, moving }, unasked: UnaskedArg { unasked } } => {
            let (cell, mover) = (cell()?, moving.mover(&mesh, unasked, timeout)?);
            if moving.ordering.dry_run {
                return print_plan(&mover.plan_drain(&cell, &to)?, None, output);
            }
            let news = format!("Cell {} is empty, and stays cordoned.", cell.name);
            print_plan(&mover.drain(&cell, &to)?, Some(&news), output)
        }
        Verb::Rebalance { .. } if let Some(name) = named.flag() => {
            let why = format!(
                "`rebalance` is for several cells; leave --cell {name} out, or use --among"
            );
            Err(Failure::usage(why).into())
        }
        Verb::Rebalance { among, moving, unasked: UnaskedArg { unasked } } => {
            let mover = moving.mover(&mesh, unasked, timeout)?;
            if moving.ordering.dry_run {
                return print_plan(&mover.plan_rebalance(&among)?, None, output);
            }
            let news =
                "A moved volume's boots need its old cell, until its manifest is signed again.";
            print_plan(&mover.rebalance(&among)?, Some(news), output)
        }
        Verb::Retire { emptying: DrainArgs { to, moving }, confirm } => {
            let (cell, mover) = (cell()?, moving.mover(&mesh, Vec::new(), timeout)?);
            let (name, plan) = (&cell.name, mover.plan_retirement(&cell, &to)?);
            if moving.ordering.dry_run {
                return print_plan(&plan, None, output);
            }
            let count = plan.volumes();
            let meaning =
                format!("Cell {name} gives up its {count} volumes, and never takes another.");
            confirm.ask(&meaning, "retire")?;
            let news = format!(
                "Cell {name} is retired, but keep its nodes running. Sign its volumes' manifests \
                 again, restart their programs, and run `tallyguard cell give-up --cell {name}`."
            );
            print_plan(&mover.retire(&cell, &to)?, Some(&news), output)
        }
        Verb::GiveUp(args) => give_up(&mesh, &cell()?, args, timeout, output),
    }
}

fn set_limit(
    mesh: &MeshDir,
    (cell, limit): (Cell, Option<u64>),
    OrderArgs { signer, dry_run }: OrderArgs,
    timeout: Duration,
    output: OutputMode,
) -> Result<()> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let view = leader.review()?.view;
    let (before, limit) = match (view.volume_limit, limit) {
        (0, None) => (0, cordon::limit_before(&mut leader)?),
        (before, limit) => (before, limit.unwrap_or(before)),
    };
    let verb = if dry_run { "would be" } else { "is" };
    let state = if limit == 0 { "cordoned" } else { "open" };
    let text = format!(
        "cell {} {verb} {state}: its limit of {before} records {verb} now {limit}",
        cell.name
    );
    if !dry_run {
        cordon::set_limit(mesh, &signer.load(mesh)?, (&cell, &view), limit, timeout)?;
    }
    let report = json!({"ok": true, "dry_run": dry_run, "limit": limit, "limit_before": before});
    Ok(output.print(&report, text)?)
}

/// A dry run has no `news`.
fn print_plan(plan: &MovePlan, news: Option<&str>, output: OutputMode) -> Result<()> {
    let fields =
        |it: &PlannedMove| json!({"from": it.from.name, "to": it.to.name, "volumes": it.volumes()});
    let row = |it: &PlannedMove| {
        [it.from.name.to_string(), it.to.name.to_string(), it.volumes().to_string()]
    };
    let (moves, volumes) = (Vec::from_iter(plan.0.iter().map(fields)), plan.volumes());
    let rows =
        (volumes > 0).then(|| table(["FROM", "TO", "VOLUMES"], plan.0.iter().map(row)) + "\n");
    let summary = match news {
        Some(news) => format!("{volumes} volumes have moved. {news}"),
        None => format!("{volumes} volumes would move."),
    };
    let report = json!({"ok": true, "dry_run": news.is_none(), "volumes": volumes, "moves": moves});
    Ok(output.print(&report, rows.unwrap_or_default() + &summary)?)
}

fn give_up(
    mesh: &MeshDir,
    cell: &Cell,
    args: GiveUp,
    timeout: Duration,
    output: OutputMode,
) -> Result<()> {
    let name = &cell.name;
    let meaning = check_give_up(mesh, cell, &args, timeout, output)?;
    let report = json!({"ok": true, "dry_run": args.dry_run});
    if args.dry_run {
        return Ok(output.print(&report, format!("Cell {name} can be given up. {meaning}"))?);
    }
    args.confirm.ask(&meaning, "give up")?;
    if !args.confirm.yes {
        // The question may have stood for hours.
        check_give_up(mesh, cell, &args, timeout, output)?;
    }
    giving_up::give_up(mesh, cell, args.lost)?;
    let mut text = format!(
        "Cell {name} is given up. Copy the config to the relays, and stop its nodes and keepers."
    );
    if args.lost {
        text += " If a cell was moving volumes to it, give that one `tallyguard order resend-all`.";
    }
    Ok(output.print(&report, text)?)
}

/// Returns what giving the cell up would mean.
fn check_give_up(
    mesh: &MeshDir,
    cell: &Cell,
    args: &GiveUp,
    timeout: Duration,
    output: OutputMode,
) -> Result<String> {
    let name = &cell.name;
    Ok(if giving_up::has_begun(cell)? {
        format!("This finishes giving up cell {name}.")
    } else if args.lost {
        giving_up::check_may_be_lost(mesh, cell, timeout)?;
        format!(
            "Every volume in cell {name} is LOST for good, and the cell must never be recovered. \
             A firewall can hide a cell that serves, or whose stopped nodes would resume."
        )
    } else {
        let departed = Departed::from(mesh, cell, timeout)?;
        check_none_needs_it(mesh, &departed, args, timeout, output)?;
        format!(
            "{} volumes have left cell {name}. Any whose host still has a manifest from before that \
             will not boot until it gets a new one.",
            departed.count()
        )
    })
}

fn check_none_needs_it(
    mesh: &MeshDir,
    departed: &Departed,
    args: &GiveUp,
    timeout: Duration,
    output: OutputMode,
) -> Result<()> {
    let outdated = departed.outdated_manifests(&args.manifests)?;
    let outdated = Vec::from_iter(outdated.iter().map(|path| path.to_string_lossy()));
    let idle = if args.idle_are_stopped { Vec::new() } else { departed.idle(mesh, timeout)? };
    if idle.is_empty() && outdated.is_empty() {
        return Ok(());
    }
    let signing = outdated.iter().map(|path| ["sign again".into(), "-".into(), path.to_string()]);
    let restarts =
        idle.iter().map(|it| ["restart".into(), or_dash(it.machine.as_ref()), it.volume.clone()]);
    let error = unavailable!(
        "{} manifests still lead through the cell, and {} volumes have been neither booted nor \
         written since they left it. If no program runs on those, add --idle-are-stopped",
        outdated.len(),
        idle.len()
    );
    let text = table(["TO DO", "MACHINE", "WHAT"], signing.chain(restarts));
    failure::print_beside(json!({"manifests": outdated, "idle": idle}), text, Err(error), output)
}
