mod list;

use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg, VolumesArg};
use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::Context;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::Name;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys;
use tallyguard_ops::policy::floors;
use tallyguard_ops::policy::order_checks::check_running_nodes;
use tallyguard_ops::records::register::Register;
use tallyguard_ops::succession::founding;
use tallyguard_ops::volumes::{move_harm, moves};
use tallyguard_ops::{MeshDir, orders, revocation, volumes};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::{Action, Order, SignedOrder};

const SHOWN_NAMES: usize = 10;

/// How long a cell is given to show, before the question, that a floor would strand a node.
const EARLY_CHECK: Duration = Duration::from_secs(2);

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
    /// Let one voter stop. The permit ends when a new member has taken its seat.
    Permit { seat: SeatId },
    /// Withdraw the open permit.
    CancelPermit,
    /// Add a seat, which the config must already list, as a spare.
    AddSeat { seat: SeatId },
    /// Remove a seat. If it votes, a spare takes over first.
    RemoveSeat { seat: SeatId },
    /// Change how many seats vote: 3, 5 or 7.
    Voters { count: u8 },
    /// Refuse new volumes once the cell holds this many records, so that its nodes' memory lasts.
    VolumeLimit { records: u64 },
    /// Admit no node below this security version, ever again. Upgrade every node first.
    NodeFloor { version: u32 },
    /// Serve no release of this program below this security version, ever again.
    ProgramFloor { program: String, version: u32 },
    /// Retire every signing key with a lower serial. Programs signed by one stop at once.
    SignerFloor { serial: u32 },
    /// Serve no program or node on this machine, ever again: in every cell, or only in --cell.
    RevokeMachine { name: Name },
    /// Destroy volumes for ever, such as one whose disk is lost. Their names cannot be used again.
    Retire {
        #[command(flatten)]
        volumes: VolumesArg,
    },
    /// Give volumes to another program, which can then read and change all that they hold.
    SetProgram {
        /// The name in the new program's manifests.
        program: String,
        #[command(flatten)]
        volumes: VolumesArg,
    },
    /// Move volumes to another cell while their programs run. It is safe to run again.
    Move {
        #[command(flatten)]
        volumes: VolumesArg,
        /// The cell that is to keep them.
        #[arg(long, value_name = "CELL")]
        to: String,
    },
    /// Have the old cell, named with --cell, send moved volumes again, to the config's addresses.
    ///
    /// Running `move` again does this too, for volumes that are still on their way.
    Resend {
        #[command(flatten)]
        volumes: VolumesArg,
        /// The cell that they moved to.
        #[arg(long, value_name = "CELL")]
        to: String,
        // Gains volumes that a recovery lost; nothing to measure. Off, since they come back as they
        // were at the move. Turn it on after such a recovery. See journal/moves.md.
        /// Also send those that it had confirmed, as they were then, if a recovery has lost them.
        #[arg(long)]
        delivered: bool,
    },
    /// Have a cell send again all that it has in transit, whichever key ordered it.
    ResendAll,
    /// Use up the next number, so that an order that got no receipt can no longer take effect.
    Withdraw,
    /// Show the cell's latest orders, whoever gave them, and what became of unanswered ones.
    List,
    /// Show the cell's next order number, as the cell signs for it, for --sequence.
    Next,
    /// Submit an order that was written with --out.
    Submit { file: PathBuf },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let (mesh, timeout) = (args.cell.mesh.open()?, args.timeout.timeout);
    if let Verb::Submit { file } = &args.verb {
        if args.out.is_some() {
            return Err(Failure::usage("`submit` sends an order, so it takes no --out").into());
        }
        return submit(&mesh, file, args.cell.flag.as_deref(), &args.confirm, timeout, output);
    }
    if let Verb::Next = args.verb {
        let mut leader = Leader::of(mesh.cell(args.cell.name().as_deref())?, timeout)?;
        let next = leader.review()?.view.next_order;
        return Ok(output.print(&json!({"sequence": next}), next)?);
    }
    if let Verb::List = args.verb {
        return list::run(&mesh, &mesh.cell(args.cell.name().as_deref())?, timeout, output);
    }
    let signer = args.signer.load(&mesh)?;
    let drafts = match (args.verb, &args.out) {
        (Verb::Withdraw, None) => {
            let cell = mesh.cell(args.cell.name().as_deref())?;
            return print_done(&orders::withdraw(&mesh, &signer, cell, timeout)?, output);
        }
        (Verb::Move { volumes, to }, None) => {
            let (names, to) = (volumes.read()?, mesh.cell(Some(&to))?);
            volumes::find_missed_moves(&mesh, &names, timeout)?;
            ask_if_harmful(&mesh, &moves::drafts(&mesh, &names, &to)?, &args.confirm, timeout)?;
            return print_done(
                &orders::move_volumes(&mesh, &signer, &names, &to, timeout)?,
                output,
            );
        }
        (Verb::ResendAll, _) => {
            moves::resends_of_all(&mesh, &mesh.cell(args.cell.name().as_deref())?, timeout)?
        }
        (Verb::RevokeMachine { name }, out) => {
            let machine = MachineTag::new(mesh.machine(&name)?);
            // An exported variable must not spare the machine in some cell.
            let only = args.cell.flag.as_deref();
            let cells = match out {
                Some(_) => vec![mesh.cell(only)?],
                None => mesh.founded_cells(only)?,
            };
            args.confirm.ask(&revocation::describe(&mesh, &name, &cells)?, "revoke")?;
            if out.is_none() {
                let done = revocation::carry_out(&signer, machine, &cells, timeout)?;
                if only.is_none() {
                    let names = Vec::from_iter(cells.iter().map(|cell| &*cell.name));
                    revocation::check_no_cell_was_missed(&mesh, timeout).with_context(|| {
                        format!(
                            "the cells {names:?} have revoked it, but another MAY STILL SERVE it"
                        )
                    })?;
                }
                return print_done(&done, output);
            }
            cells.into_iter().map(|cell| (cell, Action::RevokeMachine(machine))).collect()
        }
        (verb, _) => draft(&mesh, args.cell.name().as_deref(), verb, &args.confirm)?,
    };
    if let [(cell, floor)] = &drafts[..]
        && floor.raises_a_floor()
        && !matches!(floor, Action::RevokeMachine(_))
    {
        let meaning = floors::describe(&mesh, &signer, cell, floor)?;
        // This only saves a question. The order checks again, and a closed cell leaves it pending.
        if args.out.is_none()
            && !args.confirm.yes
            && let Ok(review) = Leader::of(cell.clone(), timeout.min(EARLY_CHECK))?.review()
        {
            check_running_nodes(floor, &review.view)?;
        }
        args.confirm.ask(&meaning, "raise")?;
    }
    if let Some((path, sequence)) = args.out.zip(args.sequence) {
        let signed = sign_offline(&signer, drafts, sequence)?;
        signed.create(&path)?;
        // The order may be submitted from another copy of the directory, and manifests from this.
        if let action @ Action::SetProgram { .. } = &signed.unverified().action {
            volumes::record(&mesh, [action].into_iter())?;
        }
        let text = format!("wrote {path:?}; send it with `tallyguard order submit`");
        return Ok(output.print(&json!({"ok": true, "sequence": sequence}), text)?);
    }
    print_done(&orders::give(&mesh, &signer, drafts, timeout)?, output)
}

fn draft(
    mesh: &MeshDir,
    cell: Option<&str>,
    verb: Verb,
    confirm: &Confirm,
) -> anyhow::Result<Vec<(Cell, Action)>> {
    let action = match verb {
        Verb::Permit { seat } => Action::Permit(seat),
        Verb::CancelPermit => Action::CancelPermit,
        Verb::Withdraw => Action::Skip,
        Verb::AddSeat { seat } => {
            Action::AddSeat(founding::enrolled_seat(mesh, mesh.cell(cell)?.seat(seat)?)?)
        }
        Verb::RemoveSeat { seat } => Action::RemoveSeat(seat),
        Verb::Voters { count } => Action::SetVoters(count),
        Verb::VolumeLimit { records } => Action::VolumeLimit(records),
        Verb::NodeFloor { version } => Action::NodeFloor(version),
        Verb::ProgramFloor { program, version } => Action::ProgramFloor { program, version },
        Verb::SignerFloor { serial } => Action::SignerFloor(serial),
        Verb::Retire { volumes } => {
            let names = volumes.read()?;
            let orders = volumes::retirements(mesh, &names)?;
            let meaning = format!("This destroys {} for ever.", listed(&names));
            return confirm.ask(&meaning, "destroy").map(|()| orders);
        }
        Verb::SetProgram { program, volumes } => {
            let names = volumes.read()?;
            let orders = volumes::reassignments(mesh, &names, &program)?;
            let is_known = Register::read(&mesh.path)?.releases().any(|(name, _)| name == program);
            let meaning = format!(
                "This gives {} to {program:?}, which has {}been signed here. It can then read and \
                 change all that they hold, and any other program's instance stops at once.",
                listed(&names),
                if is_known { "" } else { "never " }
            );
            return confirm.ask(&meaning, "give").map(|()| orders);
        }
        Verb::Move { volumes, to } => {
            return moves::drafts(mesh, &volumes.read()?, &mesh.cell(Some(&to))?);
        }
        Verb::Resend { volumes, to, delivered } => {
            let (from, to) = (mesh.cell(cell)?, mesh.cell(Some(&to))?);
            let names = volumes.read()?;
            let orders = moves::resends(mesh, &from, &names, &to, delivered)?;
            if delivered {
                let meaning = format!(
                    "If cell {} has lost any of {}, this restores it as it was when it moved. \
                     Writes that were acked since then would be undone.",
                    to.name,
                    listed(&names)
                );
                confirm.ask(&meaning, "restore")?;
            }
            return Ok(orders);
        }
        Verb::List
        | Verb::Next
        | Verb::ResendAll
        | Verb::Submit { .. }
        | Verb::RevokeMachine { .. } => {
            unreachable!("the caller has dealt with these")
        }
    };
    Ok(vec![(mesh.cell(cell)?, action)])
}

fn ask_if_harmful(
    mesh: &MeshDir,
    drafts: &[(Cell, Action)],
    confirm: &Confirm,
    timeout: Duration,
) -> anyhow::Result<()> {
    move_harm::describe(mesh, drafts, timeout)?.map_or(Ok(()), |harm| confirm.ask(&harm, "move"))
}

fn listed(names: &[String]) -> String {
    let more = if names.len() > SHOWN_NAMES { " and more" } else { "" };
    format!("{} volumes ({:?}{more})", names.len(), &names[..names.len().min(SHOWN_NAMES)])
}

fn sign_offline(
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    sequence: u64,
) -> anyhow::Result<SignedOrder> {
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
    mesh: &MeshDir,
    file: &Path,
    only: Option<&str>,
    confirm: &Confirm,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let order = SignedOrder::load(file)?;
    let (cell, action) = (orders::addressee(mesh, order.unverified())?, &order.unverified().action);
    // An order to a replaced identity is not sent.
    if cell.charter()?.id() == order.unverified().cell {
        ask_if_harmful(mesh, &[(cell.clone(), action.clone())], confirm, timeout)?;
    }
    let done = orders::submit(mesh, &order, timeout)?;
    if let Action::RevokeMachine(machine) = *action
        && only != Some(&*cell.name)
    {
        revocation::check_others_have_it(mesh, machine, &cell, timeout).with_context(|| {
            format!("cell {} has revoked it, but another MAY STILL SERVE it", cell.name)
        })?;
    }
    print_done(done.as_slice(), output)
}

fn print_done(done: &[Order], output: OutputMode) -> anyhow::Result<()> {
    let line =
        |order: &Order| format!("cell {:.16} has carried out order {}", order.cell, order.sequence);
    let lines: Vec<String> = done.iter().map(line).collect();
    let text = if lines.is_empty() { "there was nothing to do".into() } else { lines.join("\n") };
    let orders = done.iter().map(|order| json!({"cell": order.cell, "sequence": order.sequence}));
    Ok(output.print(&json!({"ok": true, "orders": orders.collect::<Vec<_>>()}), text)?)
}
