use crate::args::{CellArg, Confirm, MachineArg, NodeFilesArg};
use crate::failure::{Exit, Failure};
use crate::output::OutputMode;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::signal_name;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tallyguard_control::settings::EXIT_HALTED;
use tallyguard_ops::MeshDir;
use tallyguard_ops::asking::recovery;
use tallyguard_ops::files::config::Name;
use tallyguard_platform::Running;
use tallyguard_protocol::ids::SeatId;
use tallyguard_supervisor::adoption::CopiedLogs;
use tallyguard_supervisor::data_dir;
use tallyguard_supervisor::node::{NodeJob, Ports};
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

/// A node that is not ready by then says why.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);
const ROOM_CHECK_PERIOD: Duration = Duration::from_millis(250);

/// Run this machine's node, and restart it at once whenever it dies.
///
/// SIGTERM parks the node with its keeper, and SIGINT ends it for good. Get a permit before stopping
/// a voter's machine: a cell that loses a majority of its nodes and their keepers needs a recovery.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seat: SeatArgs,
    /// What the first launch is for. Later ones join, but a recovery node whose disk changes reads it again.
    #[arg(long, value_enum, default_value = "join", env = "TALLYGUARD_START")]
    start: StartArg,
    /// Start no node, but let the copy of a log in the data directory count as the original, for a
    /// parked member or a recovery. It must have been made after its node stopped. First empty the old
    /// directory, unless its disk is gone for good.
    #[arg(long)]
    adopt_copy: bool,
    /// With --adopt-copy, go ahead without asking.
    #[arg(long, requires = "adopt_copy")]
    yes: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum StartArg {
    /// Join the cell that the charter names.
    Join,
    /// Offer to found a new cell.
    Found,
    /// Read this disk's logs, and offer to recover the cell from them.
    Recover,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let ((mesh, job), start) = (args.seat.job()?, args.start);
    if args.adopt_copy {
        return adopt_copy(&job.data_dir, Confirm { yes: args.yes }, output);
    }
    crate::known_addresses::keep(Some(&mesh.path))?;
    let purpose = match start {
        StartArg::Join => FirstLaunch::Join,
        StartArg::Found => FirstLaunch::Found,
        StartArg::Recover => {
            FirstLaunch::Recover(Box::new(recovery::recoverable(&mesh.cell(Some(&job.cell))?)?))
        }
    };
    let (cell, seat, mut signals) = (job.cell.clone(), job.seat, Signals::new([SIGINT, SIGTERM])?);
    let Some(supervisor) = start_with_room(&job, &purpose, &mut signals)? else { return Ok(()) };
    let mut start_up = StartUp::new(start, cell, seat, output);
    let stop = loop {
        if let Some(signal) = signals.pending().next() {
            break signal;
        }
        if supervisor.has_finished() {
            return Err(Exit(EXIT_HALTED).into());
        }
        start_up.report(&supervisor)?;
        std::thread::sleep(Duration::from_millis(20));
    };
    tracing::info!(signal = signal_name(stop), "stopping the node");
    Ok(supervisor.stop(if stop == SIGINT { Running::interrupt } else { Running::terminate })?)
}

fn adopt_copy(data_dir: &Path, confirm: Confirm, output: OutputMode) -> anyhow::Result<()> {
    let copies = CopiedLogs::find(data_dir)?;
    let (path, count) = (copies.path().to_owned(), copies.count());
    if count > 0 {
        let meaning = format!(
            "The copy in {path:?} will count as the original, and a node may ack writes there that \
             the old directory lacks. A recovery that took an outdated log for whole could lose \
             acked writes. Go on only if the copy was made after its node had stopped, and the old \
             directory has been emptied, or its disk is gone for good. A log of release 0.6 counts as \
             a copy, and is safe to adopt if it has never left this directory."
        );
        confirm.ask(&meaning, "adopt")?;
        copies.adopt()?;
    }
    let text = match count {
        0 => format!("Every log in {path:?} is already that directory's own."),
        _ => format!("Adopted the copy in {path:?}. A waiting node can now use it."),
    };
    Ok(output.print(&json!({"data_dir": path.to_string_lossy(), "adopted": count}), text)?)
}

/// A founder exits on a full disk. None if a signal comes first.
fn start_with_room(
    job: &NodeJob,
    purpose: &FirstLaunch,
    signals: &mut Signals,
) -> anyhow::Result<Option<Supervisor>> {
    let lacks_room =
        || !matches!(purpose, FirstLaunch::Recover(_)) && data_dir::is_full(&job.data_dir);
    loop {
        let (was_full, policy) = (lacks_room(), Policy { restart: true, pid_file: None });
        match Supervisor::start(job.clone(), purpose.clone(), policy) {
            Err(why) if was_full => {
                tracing::error!(problem = format!("{why:#}"), "the node starts once there is room")
            }
            started => return started.map(Some),
        }
        while lacks_room() {
            if signals.pending().next().is_some() {
                return Ok(None);
            }
            std::thread::sleep(ROOM_CHECK_PERIOD);
        }
    }
}

/// Prints the `ready` line. Whoever waits for it may stop the next node, so a node that joins
/// gets it only when `/readyz` would pass.
struct StartUp {
    start: StartArg,
    cell: Name,
    seat: SeatId,
    output: OutputMode,
    /// When to say why the node is not yet ready, if that has not been said.
    explain_at: Option<Instant>,
    is_ready: bool,
}

impl StartUp {
    fn new(start: StartArg, cell: Name, seat: SeatId, output: OutputMode) -> Self {
        let explain_at = Some(Instant::now() + EXPLAIN_AFTER);
        Self { start, cell, seat, output, explain_at, is_ready: false }
    }

    fn report(&mut self, supervisor: &Supervisor) -> io::Result<()> {
        if self.is_ready {
            return Ok(());
        }
        let (cell, seat) = (&self.cell, self.seat);
        let readiness = match (self.start, supervisor.process()) {
            (StartArg::Found | StartArg::Recover, _) => Ok(()),
            (StartArg::Join, Some(process)) => process.readiness(),
            (StartArg::Join, None) => Err("the node is not running".into()),
        };
        self.is_ready = readiness.is_ok();
        match readiness {
            Ok(()) => self.output.announce(
                &json!({"ready": true, "cell": cell, "seat": seat}),
                format_args!("ready: seat {seat} of cell {cell}"),
            ),
            Err(reason) if self.explain_at.take_if(|at| *at <= Instant::now()).is_some() => {
                self.output.print_or_skip(
                    &json!({"ready": false, "cell": cell, "seat": seat, "reason": reason}),
                    format_args!("waiting: seat {seat} of cell {cell}: {reason}"),
                )
            }
            Err(_) => Ok(()),
        }
    }
}

/// The flags that a node and its keeper share.
#[derive(clap::Args)]
pub struct SeatArgs {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    machine: MachineArg,
    /// The directory for the sealed logs, which no other node may share. Its parent must exist.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_DATA_DIR")]
    data_dir: Option<PathBuf>,
    /// Listen on this address, and not on the one that others dial.
    #[arg(long, value_name = "IP", env = "TALLYGUARD_BIND")]
    bind: Option<IpAddr>,
    #[command(flatten)]
    files: NodeFilesArg,
}

impl SeatArgs {
    pub fn job(self) -> anyhow::Result<(MeshDir, NodeJob)> {
        let mesh = self.cell.mesh.open()?;
        let machine = mesh.this_machine(self.machine.machine)?;
        let (cell, seat) = mesh.seat_on(&machine, self.cell.name().as_deref())?;
        let config = &mesh.config.node;
        let data_dir = mesh.choose_path(self.data_dir, &config.data_dir).ok_or_else(|| {
            Failure::usage("name the node's disk, with --data-dir or `data_dir` under [node]")
        })?;
        let job = NodeJob {
            mesh: mesh.path.clone(),
            seat,
            image: self.files.image(&mesh)?,
            manifest: self.files.manifest(&mesh).unwrap_or_else(|| cell.node_manifest_path()),
            cell: cell.name,
            data_dir,
            ports: Ports::Configured(self.bind.or(config.bind)),
            detours: Default::default(),
            log: None,
        };
        Ok((mesh, job))
    }
}
