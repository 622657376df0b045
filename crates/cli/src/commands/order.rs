use crate::args::{CellArg, Confirm, SignerArg, TimeoutArg, VolumesArg};
use crate::failure::Failure;
use crate::output::Output;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::document::Document;
use tallyguard_ops::{MeshDir, founding, orders, volumes};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::{Action, Order, SignedOrder};

/// Give a cell a signed order, check its receipt, and wait until it has taken effect.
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
    /// Admit no node below this security version, ever again. Upgrade every node first.
    NodeFloor { version: u32 },
    /// Serve no release of this program below this security version, ever again.
    ProgramFloor { program: String, version: u32 },
    /// Retire every signing key with a lower serial. Programs signed by one stop at once.
    SignerFloor { serial: u32 },
    /// Destroy volumes for ever, such as one whose disk is lost. Their names cannot be used again.
    Retire {
        #[command(flatten)]
        volumes: VolumesArg,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Move volumes to another cell while their programs run. It is safe to run again.
    Move {
        #[command(flatten)]
        volumes: VolumesArg,
        /// The cell that is to keep them.
        #[arg(long, value_name = "CELL")]
        to: String,
    },
    /// Show the cell's next order number, as the cell signs for it, for --sequence.
    Next,
    /// Submit an order that was written with --out.
    Submit { file: PathBuf },
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let (mesh, timeout) = (args.cell.mesh.open()?, args.timeout.timeout);
    if let Verb::Submit { file } = &args.verb {
        if args.out.is_some() {
            return Err(Failure::usage("`submit` sends an order, so it takes no --out").into());
        }
        return submit(&mesh, file, timeout, output);
    }
    if let Verb::Next = args.verb {
        let mut leader = orders::Leader::of(mesh.cell(args.cell.cell.as_deref())?, timeout)?;
        let next = leader.review()?.view.next_order;
        return Ok(output.print(&json!({"sequence": next}), next)?);
    }
    let signer = args.signer.load(&mesh)?;
    let destination = if let Verb::Move { to, .. } = &args.verb { Some(to.clone()) } else { None };
    let drafts = draft(&mesh, args.cell.cell.as_deref(), args.verb)?;
    if let Some((path, sequence)) = args.out.zip(args.sequence) {
        sign_offline(&signer, drafts, sequence)?.create(&path)?;
        let text = format!("wrote {path:?}; send it with `tallyguard order submit`");
        return Ok(output.print(&json!({"ok": true, "sequence": sequence}), text)?);
    }
    if let Some(to) = destination.filter(|_| drafts.is_empty()) {
        orders::await_arrivals(&mesh, &to, timeout)?;
    }
    print_done(&orders::give(&mesh, &signer, drafts, timeout)?, output)
}

fn draft(mesh: &MeshDir, cell: Option<&str>, verb: Verb) -> anyhow::Result<Vec<(Cell, Action)>> {
    let action = match verb {
        Verb::Permit { seat } => Action::Permit(seat),
        Verb::CancelPermit => Action::CancelPermit,
        Verb::AddSeat { seat } => {
            Action::AddSeat(founding::enrolled_seat(mesh, mesh.cell(cell)?.seat(seat)?)?)
        }
        Verb::RemoveSeat { seat } => Action::RemoveSeat(seat),
        Verb::Voters { count } => Action::SetVoters(count),
        Verb::NodeFloor { version } => Action::NodeFloor(version),
        Verb::ProgramFloor { program, version } => Action::ProgramFloor { program, version },
        Verb::SignerFloor { serial } => Action::SignerFloor(serial),
        Verb::Retire { volumes, confirm } => {
            let names = volumes.read()?;
            let orders = volumes::retirements(mesh, &names)?;
            let sample = &names[..names.len().min(10)];
            let meaning = format!("This destroys {} volumes for ever: {sample:?}", names.len());
            return confirm.ask(&meaning, "destroy").map(|()| orders);
        }
        Verb::Move { volumes, to } => {
            return volumes::moves(mesh, &volumes.read()?, &mesh.cell(Some(&to))?);
        }
        Verb::Next | Verb::Submit { .. } => unreachable!("these sign no order"),
    };
    Ok(vec![(mesh.cell(cell)?, action)])
}

fn sign_offline(
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    sequence: u64,
) -> anyhow::Result<SignedOrder> {
    let [(cell, action)] = <[_; 1]>::try_from(drafts).map_err(|drafts| {
        Failure::usage(format!(
            "--out writes one order, and this takes {}; name up to {} volumes of one cell",
            drafts.len(),
            volumes::PER_ORDER
        ))
    })?;
    Ok(signer.sign(Order { cell: cell.charter()?.id(), sequence, action }))
}

fn submit(mesh: &MeshDir, file: &Path, timeout: Duration, output: Output) -> anyhow::Result<()> {
    let order = SignedOrder::load(file)?;
    orders::submit(mesh, &order, timeout)?;
    print_done(&[order.unverified().clone()], output)
}

fn print_done(done: &[Order], output: Output) -> anyhow::Result<()> {
    let line =
        |order: &Order| format!("cell {:.16} has carried out order {}", order.cell, order.sequence);
    let lines: Vec<String> = done.iter().map(line).collect();
    let text = if lines.is_empty() { "there was nothing to do".into() } else { lines.join("\n") };
    let orders = done.iter().map(|order| json!({"cell": order.cell, "sequence": order.sequence}));
    Ok(output.print(&json!({"ok": true, "orders": orders.collect::<Vec<_>>()}), text)?)
}
