//! `recover` with no subcommand. It keeps no state of its own: each run finds the next step from
//! the mesh directory and the nodes.

use super::{Args, plan};
use crate::commands::cell::{await_roots, print_installed};
use crate::output::OutputMode;
use anyhow::Result;
use serde_json::json;
use tallyguard_daemon::logging;
use tallyguard_ops::asking::progress::{self, NextStep};
use tallyguard_ops::asking::recovery;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::succession::planning::{self, Survey};
use tallyguard_ops::succession::signing::{self, bundle};
use tallyguard_ops::succession::{install, lost_orders};
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_recovery_rules::Installed;

/// Where a recovery has stopped, for the operator or the holders.
pub enum Stage {
    Serves(CellId),
    /// These seats still run, with no majority.
    Halt(Vec<SeatId>),
    /// A plan awaits its signatures. One that was just drafted comes with its description.
    Planned(Box<Charter>, Option<String>),
    NoPlan(Box<Survey>),
    Installed(Installed),
}

pub fn run(args: &Args, mesh: &MeshDir, cell: &Cell, output: OutputMode) -> Result<()> {
    match advance(args, mesh, cell)? {
        Stage::Serves(id) => {
            let text = format!("cell {} serves as {id}, and needs no recovery", cell.name);
            Ok(output.print(&json!({"id": id}), text)?)
        }
        Stage::Halt(seats) => {
            args.confirm.ask(&describe_halt(cell, &seats), "halt")?;
            halt(args, mesh, cell, &seats).map(drop)
        }
        Stage::Planned(plan, description) => {
            description.iter().for_each(|it| logging::say(format_args!("{it}")));
            ask_for_signatures(cell, &plan, output)
        }
        Stage::NoPlan(survey) => plan::print(cell, &survey, false, output),
        Stage::Installed(installed) => print_installed(cell, &installed, output),
    }
}

/// Takes every step that needs nobody's word.
pub fn advance(args: &Args, mesh: &MeshDir, cell: &Cell) -> Result<Stage> {
    bundle::take_back(mesh, cell)?;
    let mut step =
        progress::next_step(cell, &args.plan.without, args.plan.waiver, args.timeout.timeout)?;
    if matches!(step, NextStep::SignPlan(_) | NextStep::Apply)
        && args.plan.sets_the_saved_plan_aside(cell)?
    {
        step = NextStep::Plan;
    }
    if matches!(step, NextStep::Halt(_) | NextStep::Plan) && !args.cannot_resume {
        recovery::check_cannot_resume(cell)?;
    }
    take(step, args, mesh, cell)
}

fn take(step: NextStep, args: &Args, mesh: &MeshDir, cell: &Cell) -> Result<Stage> {
    let (timeout, on_file) = (args.timeout.timeout, progress::signatures_on_file(cell)?);
    if matches!(step, NextStep::SignPlan(_) | NextStep::Apply)
        && let Some(survey) = planning::redraft(cell, args.plan.options(mesh, cell)?, timeout)?
    {
        logging::say(format_args!(
            "The saved plan lacks logs that are now on offer, or its seats or floors have changed, \
             in cell {}.",
            cell.name
        ));
        return drafted(cell, on_file, survey);
    }
    match step {
        NextStep::Nothing(serving) => {
            lost_orders::note_as_served(cell, &serving)?;
            Ok(Stage::Serves(serving.id()))
        }
        NextStep::Halt(seats) => Ok(Stage::Halt(seats)),
        NextStep::Plan => {
            // The nodes of a later identity may be running, and then the next step is another.
            if plan::take_up_source(cell, &args.plan.options(mesh, cell)?, false, timeout)? {
                return advance(args, mesh, cell);
            }
            if on_file.is_some() && !args.plan.sets_the_saved_plan_aside(cell)? {
                let trial = plan::draft(mesh, cell, &args.plan, true, timeout)?;
                trial.keep_objections(cell)?;
                match &trial.plan {
                    Ok(fresh) if let Some(step) = progress::step_instead_of(cell, fresh)? => {
                        return take(step, args, mesh, cell);
                    }
                    Err(_) if trial.opened.is_none() => return drafted(cell, on_file, trial),
                    _ => {}
                }
            }
            drafted(cell, on_file, plan::draft(mesh, cell, &args.plan, false, timeout)?)
        }
        NextStep::SignPlan(charter) => Ok(Stage::Planned(charter, None)),
        NextStep::Apply => {
            let (key, accepts_loss) = (args.signer.path(mesh)?, args.plan.accept_damage);
            install::install_with(mesh, cell, &key, accepts_loss, timeout).map(Stage::Installed)
        }
    }
}

pub fn describe_halt(cell: &Cell, seats: &[SeatId]) -> String {
    format!(
        "Seats {seats:?} of cell {} still run, with no majority. If the others are only paused, \
         parked or cut off, bring them back instead, and the cell resumes. After a halt, only the root \
         holders can open it. Only seats {:?} were asked, so check that the cell has no others, \
         which could be serving.",
        cell.name,
        Vec::from_iter(cell.seats.iter().map(|seat| seat.id))
    )
}

/// It ends in an error even if it succeeds, since the recovery then waits for nodes.
pub fn halt(args: &Args, mesh: &MeshDir, cell: &Cell, seats: &[SeatId]) -> Result<Stage> {
    let signer = args.signer.load(mesh)?;
    let mut halted =
        recovery::halt_survivors(cell, &signer, args.cannot_resume, args.timeout.timeout)?;
    for (seat, halting) in halted.seats.iter().filter(|(seat, _)| seats.contains(seat)) {
        logging::say(format_args!("in cell {}, seat {seat} {halting}", cell.name));
    }
    logging::say(format_args!(
        "If a seat goes on saying that it runs after its node has ended, name it with --without."
    ));
    halted.disregard(&args.plan.without);
    halted.check_memory_is_saved()?;
    Err(ask_for_nodes(cell, &[]))
}

/// `on_file` counts the signatures of the plan that a new one has replaced.
fn drafted(cell: &Cell, on_file: Option<usize>, survey: Survey) -> Result<Stage> {
    match &survey.plan {
        Ok(plan) => {
            if on_file > Some(0) {
                logging::say(format_args!(
                    "The saved plan no longer fits the flags, the nodes that run or the mesh \
                     directory. It has been replaced, and its signatures are void, in cell {}.",
                    cell.name
                ));
            }
            let absent = survey.absent.iter().map(|absent| format!("no offer from {absent}\n"));
            let description = String::from_iter(absent.chain([signing::describe_proposal(plan)]));
            Ok(Stage::Planned(Box::new(plan.charter.clone()), Some(description)))
        }
        Err(_) if survey.opened.is_some() => Err(ask_for_nodes(cell, &[])),
        Err(DraftError::NoOffer(_)) => Err(ask_for_nodes(cell, &survey.absent)),
        Err(_) => Ok(Stage::NoPlan(Box::new(survey))),
    }
}

fn ask_for_nodes(cell: &Cell, absent: &[String]) -> anyhow::Error {
    unavailable!(
        "the recovery waits for nodes. If a majority of the voters is only paused or out of reach, \
         bring it back and restart no node. Otherwise, if the config lists every seat, copy {:?} to \
         the machine of each seat, spares too. There, make sure that the old node is dead, and start `tallyguard node --start \
         recover`. Then run this command again, with --without for each seat whose machine is gone. \
         If a node exits since that charter is not the latest, give its machine's copy of the mesh \
         directory to `tallyguard config merge` first{}",
        cell.charter_path(),
        absent.iter().map(|line| format!("\n  {line}")).collect::<String>()
    )
}

fn ask_for_signatures(cell: &Cell, plan: &Charter, output: OutputMode) -> Result<()> {
    let signatures = plan.certificate.count_signers(&cell.authority.roots);
    let news = format!("The successor {} is planned.", plan.id());
    await_roots(&news, plan, ("proposal", &cell.proposal_path()), signatures, output)
}
