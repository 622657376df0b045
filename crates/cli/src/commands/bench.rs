use crate::failure::{Exit, Failure};
use crate::output::OutputMode;
use anyhow::{Context, Result};
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::{SocketAddr, TcpListener};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_bench::report::Report;
use tallyguard_bench::results::{HostDisk, Part, Results};
use tallyguard_bench::sweep::Sweep;
use tallyguard_bench::workload::Workload;
use tallyguard_bench::{Options, Running, StartAt, picture};
use tallyguard_ops::files::config::Name;

/// Run a workload on real node processes, check every answer and report.
///
/// Exits 1 on a broken promise, an unbootable volume or a missed expectation.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<BenchVerb>,
    /// The workload file.
    #[arg(required = true)]
    file: Option<PathBuf>,
    #[command(flatten)]
    machine: MachineArgs,
    /// Record the calls here, for `tallyguard check`.
    #[arg(long, value_name = "OUT")]
    history: Option<PathBuf>,
    /// Record every Nth volume.
    #[arg(long, value_name = "N", default_value = "1", requires = "history")]
    history_every: NonZero<usize>,
    #[command(flatten)]
    outputs: OutputArgs,
    #[command(flatten)]
    running: RunningArgs,
}

#[derive(clap::Subcommand)]
enum BenchVerb {
    /// Run a workload at many write rates, and find the highest that holds. Prints a line for each.
    Sweep {
        file: PathBuf,
        /// Try these rates, and do not search.
        #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
        rates: Vec<u32>,
        /// A rate holds if no write fails and the p99 is under this.
        #[arg(long, value_name = "MS", default_value = "10")]
        p99_under: f64,
        /// The curve's name in a plot.
        #[arg(long, default_value = "Tallyguard")]
        system: String,
        #[command(flatten)]
        machine: MachineArgs,
    },
    /// Draw latency against load, from the JSON lines of sweeps and of peers' drivers.
    Plot {
        #[arg(required = true)]
        points: Vec<PathBuf>,
        #[arg(long, value_name = "SVG")]
        picture: PathBuf,
    },
    /// Add up the results of a run's parts, and report as one run would.
    Merge {
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        // Gains a report from a run that lost a machine; nothing to measure. Off, since the missing
        // parts go unchecked. Turn it on only to look at such a run. It has no journal entry.
        /// Report even if some parts are missing.
        #[arg(long)]
        partial: bool,
        #[command(flatten)]
        outputs: OutputArgs,
    },
    /// Run one zone's stores on this machine, for runs that name it in `--stores`.
    Stores {
        /// Anyone who reaches this address can start stores here, so keep it to a test network.
        #[arg(long, value_name = "ADDRESS")]
        listen: SocketAddr,
        /// A folder on the disk that is to be measured.
        #[arg(long, default_value_os_t = std::env::temp_dir())]
        dir: PathBuf,
        /// Leave the stores' files and logs in that folder.
        #[arg(long)]
        keep: bool,
    },
    /// Delay the links to one node or gateway. A run starts these for itself.
    #[command(hide = true)]
    Proxy { listen: SocketAddr, to: SocketAddr, round_trip_us: u64 },
    /// Become a confined gateway that dies with its parent. A run starts these for itself.
    #[command(hide = true)]
    Gateway {
        #[arg(value_parser = clap::value_parser!(i32).range(1..))]
        parent: i32,
        args: Vec<String>,
    },
}

#[derive(clap::Args)]
struct MachineArgs {
    /// Multiply every count of programs and hosts, and every rate.
    #[arg(long, value_name = "F", default_value = "1")]
    scale: f64,
    // `none` gains load: twelve machines offered 4,000,000 writes a second. It is not the default,
    // since it runs no real volume. Use it to saturate a cell. See journal/two-million.md.
    /// Whether the hosts' disks are modelled in memory, or real. With none, programs are only
    /// sessions, which costs far less.
    #[arg(long, value_name = "modelled|real|none", default_value = "modelled")]
    host_disk: HostDisk,
    /// How many syncs of real host disks may be under way at once.
    #[arg(long, value_name = "N", default_value = "64")]
    disk_threads: NonZero<usize>,
    // Gains copies that share no disk or core. Off, since it needs three more machines. Turn it on
    // to measure lost zones at full size. See journal/copies-at-scale.md.
    /// Put real stores where `bench stores` listens: one address for each zone, or six for the
    /// hosts of each group.
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    stores: Vec<String>,
    /// A folder on the disk that is to be measured.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Leave the run's files in that folder, the nodes' logs among them.
    #[arg(long)]
    keep: bool,
    // Gains each sync's time beside the history; its cost was not measured. Off, since it records
    // every sync. Turn it on to trace an ack to its sync. See journal/acks-behind-sync.md.
    /// Have each node note when it synced what, on the history's clock.
    #[arg(long, requires = "keep")]
    trace_syncs: bool,
    // Gains where the slow writes waited. Off, since it costs CPU: one such run had a p99 of 12.4
    // ms, between two of about 10. Turn it on to explain a tail. See journal/benchmark-fleet.md.
    /// Report where the slowest writes spent their time. This costs relays and nodes some CPU.
    #[arg(long)]
    breakdown: bool,
    /// With 0, hosts go straight to the nodes. [default: by the load]
    #[arg(long, value_name = "N")]
    gateways: Option<u8>,
    /// Pin the nodes and gateways to the first N cores, and the fleet to the rest; 0 pins nothing.
    /// [default: three eighths of a large machine, under a heavy load]
    #[arg(long, value_name = "N")]
    mesh_cores: Option<usize>,
    /// The fleet's threads. [default: by the load]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

#[derive(clap::Args)]
struct OutputArgs {
    /// Draw latency over time, with the faults marked.
    #[arg(long, value_name = "SVG")]
    picture: Option<PathBuf>,
    /// Save every histogram and finding, and the nodes' memory and disk over time.
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Against a running mesh")]
struct RunningArgs {
    /// The mesh's directory. Its cells and gateways replace the workload's.
    #[arg(long, value_name = "DIR", requires_all = ["platform_root", "run"])]
    #[arg(conflicts_with_all = ["gateways", "mesh_cores", "trace_syncs"])]
    mesh: Option<PathBuf>,
    /// Signs the programs' manifests. [default: the config's]
    #[arg(long, value_name = "FILE", requires = "mesh")]
    signing_key: Option<PathBuf>,
    /// Enrols the fleet's hosts. Use a mesh that guards nothing of value.
    #[arg(long, value_name = "FILE", requires = "mesh")]
    platform_root: Option<PathBuf>,
    /// A root key, for a workload with dormant volumes. Part 0 needs a threshold of them.
    #[arg(long, value_name = "FILE", requires = "mesh")]
    root_key: Vec<PathBuf>,
    /// A name that is new to the mesh, and the same for every part. Volumes are named after it.
    #[arg(long, value_name = "NAME", requires = "mesh")]
    run: Option<Name>,
    /// Run only this share of the hosts. Parts count from 0, and I-J/N takes several.
    #[arg(long, value_name = "I/N", requires = "mesh")]
    part: Option<Part>,
    /// Start the warm-up at this Unix time, which must leave the fleet time to boot. With `-`, boot
    /// first, say so in the log, and then read the time from standard input.
    #[arg(long, value_name = "SECONDS", requires = "mesh")]
    start_at: Option<StartAt>,
    /// Write each call ahead to this new file, which must outlive a power cut of the volumes' disk.
    #[arg(long, value_name = "FILE", requires = "mesh")]
    journal: Option<PathBuf>,
    /// After a power cut: boot the same volumes, check them against the journal, and go on.
    #[arg(long, requires = "journal")]
    resume: bool,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    if matches!(args.command, None | Some(BenchVerb::Sweep { .. })) {
        tallyguard_bench::restart_with_tuned_heap().context("cannot restart the benchmark")?;
    }
    match args.command {
        None => {
            let workload = load(&args.file.expect("clap requires it"), args.machine.scale)?;
            let (history, history_every) = (args.history, args.history_every);
            let running = args.running.into_running();
            let options = Options { history, history_every, running, ..args.machine.options()? };
            report(&tallyguard_bench::run(workload, &options)?, args.outputs, output)
        }
        Some(BenchVerb::Sweep { file, rates, p99_under, system, machine }) => {
            let rates = rates.into_iter().map(f64::from).collect();
            let workload = load(&file, machine.scale)?;
            sweep(
                &Sweep { system, p99_limit_ms: p99_under, rates },
                &workload,
                &machine.options()?,
                output,
            )
        }
        Some(BenchVerb::Plot { points, picture }) => {
            let points = points.iter().map(|path| picture::read_points(path));
            let points = points.collect::<Result<Vec<_>>>().map_err(Failure::usage)?.concat();
            write(&picture, picture::against_load(&points).map_err(Failure::usage)?)?;
            Ok(output.print(&json!({"picture": picture}), picture.display())?)
        }
        Some(BenchVerb::Stores { listen, dir, keep }) => {
            let listener =
                TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            let listen = listener.local_addr()?;
            output.print(&json!({"listen": listen}), format_args!("listening on {listen}"))?;
            match tallyguard_bench::serve_stores(&listener, &std::env::current_exe()?, &dir, keep)? {}
        }
        Some(BenchVerb::Proxy { listen, to, round_trip_us }) => {
            let round_trip = Duration::from_micros(round_trip_us);
            let _proxy = tallyguard_bench::start_proxy(listen, to, round_trip)?;
            output.print(&json!({"ready": true}), "ready")?;
            loop {
                std::thread::park();
            }
        }
        Some(BenchVerb::Gateway { parent, args }) => {
            match tallyguard_bench::become_gateway(parent, &args)? {}
        }
        Some(BenchVerb::Merge { parts, partial, outputs }) => {
            report(&Results::load_parts(&parts, partial).map_err(Failure::usage)?, outputs, output)
        }
    }
}

fn load(file: &Path, scale: f64) -> Result<Workload, Failure> {
    Workload::load(file, scale)
        .map_err(|error| Failure::usage(format!("{}: {error}", file.display())))
}

fn write(path: &Path, text: String) -> Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn report(results: &Results, outputs: OutputArgs, output: OutputMode) -> Result<()> {
    let report = Report::new(results);
    output.print(&report, &report)?;
    // Standard output has its one result, so a later error must not add another.
    let save = || {
        outputs.results.map(|path| results.save(&path)).transpose()?;
        outputs.picture.map(|path| write(&path, picture::over_time(results)?)).transpose()
    };
    let saved = save()
        .inspect_err(|error| tallyguard_daemon::logging::say(format_args!("error: {error:#}")))
        .is_ok();
    if saved && report.failures.is_empty() { Ok(()) } else { Err(Exit(1).into()) }
}

fn sweep(sweep: &Sweep, workload: &Workload, options: &Options, output: OutputMode) -> Result<()> {
    let mut sound = true;
    let highest = sweep.run(workload, options, |point| {
        sound &= point.report.failures.is_empty();
        Ok(output.print(point, format_args!("at {}/s:\n{}\n", point.rate, point.report))?)
    })?;
    tracing::info!("the highest rate that held is {highest}/s");
    if sound { Ok(()) } else { Err(Exit(1).into()) }
}

impl MachineArgs {
    fn options(self) -> Result<Options> {
        let Self { host_disk, disk_threads, dir, keep, gateways, mesh_cores, threads, .. } = self;
        let stop = Arc::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&stop))?;
        }
        Ok(Options {
            image: std::env::current_exe()?,
            dir,
            keep,
            trace_syncs: self.trace_syncs,
            breakdown: self.breakdown,
            host_disk,
            disk_threads,
            store_machines: self.stores,
            history: None,
            history_every: NonZero::<usize>::MIN,
            gateways: gateways.map(usize::from),
            mesh_cores,
            threads,
            running: None,
            stop,
        })
    }
}

impl RunningArgs {
    fn into_running(self) -> Option<Running> {
        Some(Running {
            mesh: self.mesh?,
            signing_key: self.signing_key,
            platform_root: self.platform_root?,
            root_keys: self.root_key,
            name: self.run?,
            part: self.part.unwrap_or(Part::WHOLE),
            start_at: self.start_at,
            journal: self.journal,
            resume: self.resume,
        })
    }
}
