use super::placement;
use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg};
use crate::failure::{EXIT_AWAITS_ROOTS, Exit};
use crate::output::OutputMode;
use anyhow::Context;
use serde_json::json;
use std::path::Path;
use tallyguard_daemon::logging::say;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::policy::zones;
use tallyguard_ops::records::enrolment;
use tallyguard_ops::succession::{founding, install, signing};
use tallyguard_ops::volumes::siblings;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::founding::Charter;
use tallyguard_recovery_rules::Installed;

/// Found a cell, move volumes to it or off it, or retire it.
///
/// To found one, define it, start its nodes, propose a charter, have it signed, and install it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(subcommand)]
    verb: AnyVerb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Fix the genesis rules from the cell's seats in the config. They can never change.
    Define {
        /// 3, 5 or 7. That many seats vote, from the top of the list, and the rest are spares.
        #[arg(long, default_value_t = 5, value_name = "COUNT")]
        voters: u8,
        // Gains a cell whose promises have no exception; nothing to measure. Off, since one power
        // cut would then lose every volume. Turn it on where that loss beats any rollback. See
        // journal/recovery.md.
        /// If a majority ever restarts at once, the cell and its volumes are then lost for good.
        #[arg(long)]
        forbid_recovery: bool,
        // Gains shutting every old release out at a recovery; that gain was not measured. Off,
        // since 40,000 manifests then had to be signed and shipped before programs came back. Turn
        // it on for a small fleet that wants this. See journal/following.md.
        /// After a recovery, programs refuse the cell until they have been signed for it again.
        #[arg(long, conflicts_with = "forbid_recovery")]
        require_resigning: bool,
    },
    /// Draft a charter for the roots to sign, from nodes started with `node --start found`.
    Propose,
    /// Hand the signed charter to those nodes, make it current, activate the cell, tell the other
    /// cells of it, and give each its tag.
    ///
    /// It enrols the holders who signed on this workstation. If it is cut off, run it again.
    Install {
        #[command(flatten)]
        signer: SignerArg,
        #[command(flatten)]
        confirm: Confirm,
    },
}

#[derive(clap::Subcommand)]
enum AnyVerb {
    #[command(flatten)]
    Founding(Verb),
    #[command(flatten)]
    Placement(placement::Verb),
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let verb = match args.verb {
        AnyVerb::Founding(verb) => verb,
        AnyVerb::Placement(verb) => {
            return placement::run(verb, &args.cell, args.timeout.timeout, output);
        }
    };
    let (mesh, cell) = args.cell.open()?;
    match verb {
        Verb::Define { voters, forbid_recovery, require_resigning } => {
            let recovery = match (forbid_recovery, require_resigning) {
                (true, _) => RecoveryRule::Forbidden,
                (_, true) => RecoveryRule::WithNewManifests,
                _ => RecoveryRule::Allowed,
            };
            for seat in &cell.seats {
                zones::check(&mesh, &cell, &seat.zone, args.timeout.timeout)?;
            }
            let lineage = founding::define(&mesh, &cell, voters, recovery)?.lineage();
            let next = "Next, sign the nodes' manifest with `tallyguard manifest node`.";
            let text = format!("cell {} has lineage {lineage}\n{next}", cell.name);
            Ok(output.print(&json!({"lineage": lineage}), text)?)
        }
        Verb::Propose => {
            let proposal = founding::propose(&mesh, &cell, args.timeout.timeout)?;
            let path = cell.proposal_path();
            proposal.replace(&path)?;
            let meaning = signing::describe_proposal(&proposal);
            let text = format!("{meaning}\nNext, have the roots sign {path:?}, and install it.");
            Ok(output.print(
                &json!({"id": proposal.charter.id(), "proposal": path.to_string_lossy()}),
                text,
            )?)
        }
        Verb::Install { signer, confirm } => {
            let (key, timeout) = (signer.path(&mesh)?, args.timeout.timeout);
            let installed = install::install(&mesh, &cell, &key, timeout)?;
            let approve = |question: &str| {
                let answer = confirm.ask(question, "raise");
                answer.context("the cell is installed, but has not been introduced to the others")
            };
            for untold in siblings::introduce(&mesh, &cell, &signer.load(&mesh)?, approve, timeout)?
            {
                say(format_args!("warning: {untold}"));
            }
            if let lacking @ 1.. = enrolment::lacking(&mesh.path, &cell)? {
                say(format_args!("note: {}", enrolment::describe_wait(&cell, lacking)));
            }
            print_installed(&cell, &installed, output)
        }
    }
}

pub fn print_installed(
    cell: &Cell,
    installed: &Installed,
    output: OutputMode,
) -> anyhow::Result<()> {
    match installed {
        Installed::Active(charter) => print_active(cell, charter, output),
        Installed::AwaitsConfirmation(request) => {
            let (charter, path) = (&request.charter, cell.confirmation_path());
            let news = format!("The successor {} has opened, and serves nobody yet.", charter.id());
            await_roots(&news, charter, ("confirmation", &path), request.signatures(), output)
        }
    }
}

/// Says which document the holders must sign next, and ends the command with the code for that.
pub fn await_roots(
    news: &str,
    charter: &Charter,
    (kind, path): (&str, &Path),
    signatures: usize,
    output: OutputMode,
) -> anyhow::Result<()> {
    let needed = charter.signatures_needed();
    output.print(
        &json!({
            "id": charter.id(),
            "generation": charter.generation(),
            kind: path.to_string_lossy(),
            "signatures": signatures,
            "needed": needed,
        }),
        format_args!(
            "{news}\nIts {kind} has {signatures} of the {needed} root signatures that it needs. \
             Have each holder run\n  tallyguard root sign {path:?} --key FILE\nand then run this \
             command again."
        ),
    )?;
    Err(Exit(EXIT_AWAITS_ROOTS).into())
}

fn print_active(cell: &Cell, charter: &Charter, output: OutputMode) -> anyhow::Result<()> {
    let report = json!({"id": charter.id(), "generation": charter.generation()});
    Ok(output.print(&report, describe_active(cell, charter))?)
}

pub fn describe_active(cell: &Cell, charter: &Charter) -> String {
    let (id, path) = (charter.id(), cell.charter_path());
    let programs = match (&charter.body.recovery, charter.body.rules.recovery) {
        (Some(_), RecoveryRule::Allowed) => {
            "Running programs carry on, or exit with code 3 and boot on it when restarted."
        }
        _ => "Programs need manifests that pin this identity; see `tallyguard manifest program`.",
    };
    let holders = match (charter.has_waiver(), &charter.body.recovery) {
        (true, _) => "\nEVERY root holder must now run `tallyguard root enrol`, to end the waiver.",
        (_, None) => "\nEvery root holder must run `tallyguard root enrol`, if it has not yet.",
        _ => "",
    };
    format!(
        "cell {} is now {id}\nCopy {path:?} to each node's machine: no node can restart without it.\n\
         {programs}{holders}",
        cell.name
    )
}
