//! `recover` with no subcommand. It keeps no state of its own: each run finds the next step from
//! the mesh directory and the nodes.

use super::{Args, plan};
use crate::commands::cell::{await_roots, print_installed};
use crate::output::OutputMode;
use anyhow::Result;
use serde_json::json;
use tallyguard_ops::asking::progress::{self, NextStep};
use tallyguard_ops::asking::recovery;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::succession::planning::{self, Survey};
use tallyguard_ops::succession::{install, signing};
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_serve::logging;

pub fn run(args: &Args, mesh: &MeshDir, cell: &Cell, output: OutputMode) -> Result<()> {
    let step = progress::next_step(cell, &args.plan.without, args.plan.waiver)?;
    if matches!(step, NextStep::Halt(_) | NextStep::Plan) && !args.cannot_resume {
        recovery::check_cannot_resume(cell)?;
    }
    take(step, args, mesh, cell, output)
}

fn take(
    step: NextStep,
    args: &Args,
    mesh: &MeshDir,
    cell: &Cell,
    output: OutputMode,
) -> Result<()> {
    let (timeout, on_file) = (args.timeout.timeout, progress::signatures_on_file(cell)?);
    if matches!(step, NextStep::SignPlan(_) | NextStep::Apply)
        && let Some(survey) =
            planning::redraft_with_more_logs(mesh, cell, args.plan.accept_damage, timeout)?
    {
        logging::say(format_args!("The saved plan lacks the logs of a seat that now offers them."));
        announce_void_signatures(on_file, &survey);
        return present(cell, &survey, output);
    }
    match step {
        NextStep::Nothing(id) => {
            let text = format!("cell {} serves as {id}, and needs no recovery", cell.name);
            Ok(output.print(&json!({"id": id}), text)?)
        }
        NextStep::Halt(seats) => {
            let meaning = format!(
                "Seats {seats:?} of cell {} still run, with no majority. If the others are only \
                 paused or cut off, bring them back instead, and the cell resumes. After a halt, \
                 only the root holders can open it. Only seats {:?} were asked, so check that the \
                 cell has no others, which could be serving.",
                cell.name,
                Vec::from_iter(cell.seats.iter().map(|seat| seat.id))
            );
            args.confirm.ask(&meaning, "halt")?;
            let mut halted = recovery::halt_survivors(
                cell,
                &args.signer.load(mesh)?,
                args.cannot_resume,
                timeout,
            )?;
            for (seat, halting) in halted.seats.iter().filter(|(seat, _)| seats.contains(seat)) {
                logging::say(format_args!("seat {seat} {halting}"));
            }
            logging::say(format_args!(
                "If a seat goes on saying that it runs after its node has ended, name it with --without."
            ));
            halted.disregard(&args.plan.without);
            halted.check_memory_is_saved()?;
            Err(ask_for_nodes(cell, &[]))
        }
        NextStep::Plan => {
            // The nodes of a later identity may be running, and then the next step is another.
            if plan::take_up_source(cell, &args.plan, false)? {
                return run(args, mesh, cell, output);
            }
            if on_file.is_some() {
                let trial = plan::draft(mesh, cell, &args.plan, true, timeout)?;
                match &trial.plan {
                    Ok(fresh) if let Some(step) = progress::step_instead_of(cell, fresh)? => {
                        return take(step, args, mesh, cell, output);
                    }
                    Err(_) if trial.opened.is_none() => return present(cell, &trial, output),
                    _ => {}
                }
            }
            let survey = plan::draft(mesh, cell, &args.plan, false, timeout)?;
            announce_void_signatures(on_file, &survey);
            present(cell, &survey, output)
        }
        NextStep::SignPlan(charter) => ask_for_signatures(cell, &charter, output),
        NextStep::Apply => {
            let installed = install::install(mesh, cell, &args.signer.path(mesh)?, timeout)?;
            print_installed(cell, &installed, output)
        }
    }
}

fn announce_void_signatures(on_file: Option<usize>, survey: &Survey) {
    if on_file > Some(0) && survey.plan.is_ok() {
        logging::say(format_args!(
            "The saved plan no longer fits the flags, the nodes that run or the mesh directory. It \
             has been replaced, and its signatures are void."
        ));
    }
}

fn present(cell: &Cell, survey: &Survey, output: OutputMode) -> Result<()> {
    match &survey.plan {
        Ok(plan) => {
            for absent in &survey.absent {
                logging::say(format_args!("no offer from {absent}"));
            }
            logging::say(format_args!("{}", signing::describe_proposal(plan)));
            ask_for_signatures(cell, &plan.charter, output)
        }
        Err(_) if survey.opened.is_some() => Err(ask_for_nodes(cell, &[])),
        Err(DraftError::NoOffer(_)) => Err(ask_for_nodes(cell, &survey.absent)),
        Err(_) => plan::print(cell, survey, false, output),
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
