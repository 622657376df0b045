mod draft;
mod list;
mod reconcile;

use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg};
use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::{Context, Result};
use draft::{DraftedOrders, Sending};
use serde_json::json;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys;
use tallyguard_ops::records::floor_records::Scope;
use tallyguard_ops::volumes::{move_harm, restores};
use tallyguard_ops::{MeshDir, orders, revocation, unavailable, volumes};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::order::{Action, Order, SignedOrder};

/// Give a cell a signed order, check its receipt, and wait until it has taken effect.
///
/// An order that cannot be undone asks first. Scripts answer with --yes.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    signer: SignerArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    /// Only sign the order, offline, and write it here for `order submit`.
    #[arg(long, value_name = "FILE", global = true, requires = "sequence")]
    out: Option<PathBuf>,
    /// With --out: the cell's next order number, which `order next` shows.
    #[arg(long, value_name = "NUMBER", global = true, requires = "out")]
    sequence: Option<u64>,
    #[command(flatten)]
    confirm: Confirm,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    #[command(flatten)]
    Give(draft::OrderVerb),
    /// Show the cell's latest orders, whoever gave them, and what became of unanswered ones.
    List,
    /// Show the cell's next order number, as the cell signs for it, for --sequence.
    Next,
    /// Give each cell, or only --cell, the floors and revocations that it lacks and that this mesh directory has for it.
    ///
    /// It also shows those that only other cells have, and orders none of them.
    Reconcile,
    /// Submit an order that was written with --out.
    Submit {
        file: PathBuf,
        #[command(flatten)]
        lost_cells: LostCellsArg,
    },
}

#[derive(clap::Args)]
pub struct LostCellsArg {
    // Gains a restore in a mesh that has lost a cell; nothing to measure. Off, since a volume that went
    // there would be rolled back. See journal/bugs/L20-a-restore-forked-a-volume-that-had-moved-on.md.
    /// For `resend --delivered`: none of the volumes has been in a lost cell since that move.
    #[arg(long)]
    never_in_lost_cells: bool,
}

impl LostCellsArg {
    fn check(&self, mesh: &MeshDir, orders: &[(Cell, Action)]) -> Result<()> {
        let mut doubted = orders.iter().filter(|_| !self.never_in_lost_cells);
        doubted.try_for_each(|(_, action)| restores::check_no_cell_is_lost(mesh, action))
    }
}

/// What the flags say, whichever verb follows them.
struct Setting {
    mesh: MeshDir,
    named: CellArg,
    timeout: Duration,
    confirm: Confirm,
    is_offline: bool,
}

impl Setting {
    fn cell(&self) -> Result<Cell> {
        self.mesh.cell(self.named.name().as_deref())
    }

    /// Every order passes here before it is asked about, signed or sent, so no verb can overlook --cell.
    fn check_cell_of(&self, orders: &[(Cell, Action)]) -> Result<()> {
        let name = match orders {
            // An exported variable must not spare the machine in some cell.
            [(_, Action::RevokeMachine(_)), ..] => self.named.flag().map(String::from),
            _ => self.named.name(),
        };
        let Some(name) = name else { return Ok(()) };
        let named = self.mesh.cell(Some(&name))?;
        for (cell, action) in orders.iter().filter(|(cell, _)| cell.name != named.name) {
            if let Action::Move { to, .. } = action
                && to.certificate.unverified().lineage == named.rules()?.lineage()
            {
                continue;
            }
            let what = match action.named_volumes() {
                [] => "the order is for".into(),
                [volume, ..] => format!("the order for the volume {:?} would go to", volume.name),
            };
            let (cell, source) = (&cell.name, self.named.source());
            let why = format!("{what} cell {cell}, and {source} names {name}, so nothing was done");
            return Err(Failure::usage(why).into());
        }
        Ok(())
    }
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    let Args { cell, signer, timeout: TimeoutArg { timeout }, out, sequence, confirm, verb } = args;
    let (mesh, offline) = (cell.mesh.open()?, out.zip(sequence));
    let setting = Setting { mesh, named: cell, timeout, confirm, is_offline: offline.is_some() };
    match (verb, offline) {
        (Verb::Give(verb), offline) => {
            give(verb, &setting, &signer.load(&setting.mesh)?, offline, output)
        }
        (_, Some(_)) => {
            let why =
                "`list`, `next`, `reconcile` and `submit` need the cell, so they take no --out";
            Err(Failure::usage(why).into())
        }
        (Verb::Submit { file, lost_cells }, None) => submit(&setting, &file, &lost_cells, output),
        (Verb::Reconcile, None) => reconcile::run(&setting, &signer, output),
        (Verb::List, None) => list::run(&setting.mesh, &setting.cell()?, timeout, output),
        (Verb::Next, None) => {
            let next = Leader::of(setting.cell()?, timeout)?.review()?.view.next_order;
            Ok(output.print(&json!({"sequence": next}), next)?)
        }
    }
}

fn give(
    verb: draft::OrderVerb,
    setting: &Setting,
    signer: &Signer,
    offline: Option<(PathBuf, u64)>,
    output: OutputMode,
) -> Result<()> {
    let &Setting { ref mesh, timeout, .. } = setting;
    let DraftedOrders { orders, question, sending } = draft::draft(verb, setting, signer)?;
    if !matches!(sending, Sending::AtOnce(_)) {
        setting.check_cell_of(&orders)?;
    }
    if let Some((meaning, word)) = question {
        setting.confirm.ask(&meaning, word)?;
    }
    if let Some((path, sequence)) = offline {
        let signed = sign_offline(signer, orders, sequence)?;
        signed.create(&path)?;
        // The order may be submitted from another copy of the directory, and manifests from this.
        if let action @ Action::SetProgram { .. } = &signed.unverified().action {
            volumes::record(mesh, [action].into_iter())?;
        }
        let text = format!("wrote {path:?}; send it with `tallyguard order submit`");
        return Ok(output.print(&json!({"ok": true, "sequence": sequence}), text)?);
    }
    let done = match sending {
        Sending::InTurn => orders::give(mesh, signer, orders, timeout)?,
        Sending::Move(names, to, floors) => {
            orders::move_volumes(mesh, signer, orders, &names, (&to, &floors), timeout)?
        }
        Sending::AtOnce(action) => {
            let cells = Vec::from_iter(orders.into_iter().map(|(cell, _)| cell));
            revocation::carry_out(mesh, signer, &action, (&cells, scope(setting)), timeout)?
        }
    };
    print_done(mesh, &done, output)
}

fn scope(setting: &Setting) -> Scope {
    if setting.named.flag().is_some() { Scope::OneCell } else { Scope::AllCells }
}

fn sign_offline(
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    sequence: u64,
) -> Result<SignedOrder> {
    let [(cell, action)] = <[_; 1]>::try_from(drafts).map_err(|drafts| {
        Failure::usage(format!(
            "--out writes one order, and this takes {}; name up to {} volumes of one cell, or \
             fewer if their names are long",
            drafts.len(),
            tallyguard_protocol::order::PER_ORDER
        ))
    })?;
    keys::check_may_order(signer, &action)?;
    Ok(signer.sign(Order { cell: cell.charter()?.id(), sequence, action }))
}

fn submit(
    setting: &Setting,
    file: &Path,
    lost_cells: &LostCellsArg,
    output: OutputMode,
) -> Result<()> {
    let &Setting { ref mesh, timeout, .. } = setting;
    let order = SignedOrder::load(file)?;
    let (cell, action) = (orders::addressee(mesh, order.unverified())?, &order.unverified().action);
    let orders = [(cell.clone(), action.clone())];
    setting.check_cell_of(&orders)?;
    lost_cells.check(mesh, &orders)?;
    // An order to a replaced identity is not sent.
    if cell.charter()?.id() == order.unverified().cell
        && let Some(harm) = move_harm::describe(mesh, &orders, timeout)?
    {
        setting.confirm.ask(&harm, "move")?;
        if !setting.confirm.yes
            && move_harm::describe(mesh, &orders, timeout)?.is_some_and(|now| now != harm)
        {
            return Err(unavailable!(
                "what the move would stop has changed meanwhile; run this again"
            ));
        }
    }
    let done = match (action, scope(setting)) {
        (&Action::RevokeMachine(machine), Scope::AllCells) => {
            let done = orders::submit(mesh, &order, Scope::AllCells, timeout)?;
            revocation::check_others_have_it(mesh, machine, &cell, timeout).with_context(|| {
                format!("cell {} has revoked it, but another MAY STILL SERVE it", cell.name)
            })?;
            done
        }
        _ => orders::submit(mesh, &order, Scope::OneCell, timeout)?,
    };
    print_done(mesh, done.as_slice(), output)
}

fn print_done(mesh: &MeshDir, done: &[Order], output: OutputMode) -> Result<()> {
    let named = |cell: Cell| Some((cell.charter().ok()?.id(), cell.name));
    let names = HashMap::<_, _>::from_iter(mesh.cells().into_iter().filter_map(named));
    let line = |Order { cell, sequence, .. }: &Order| match names.get(cell) {
        Some(name) => format!("cell {name} ({cell:.16}) has carried out order {sequence}"),
        None => format!("cell {cell:.16} has carried out order {sequence}"),
    };
    let lines: Vec<String> = done.iter().map(line).collect();
    let text = if lines.is_empty() { "there was nothing to do".into() } else { lines.join("\n") };
    let orders = done.iter().map(|order| json!({"cell": order.cell, "sequence": order.sequence}));
    Ok(output.print(&json!({"ok": true, "orders": orders.collect::<Vec<_>>()}), text)?)
}
