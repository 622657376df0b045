//! How to run a workload: all that its file leaves open, and the defaults.

use crate::results::{HostDisk, Part};
use crate::site::Site;
use crate::witness::{Event, Journal, SharedFile};
use crate::workload::{FaultKind, Workload};
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tallyguard_ops::files::config::Name;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::{RootKey, check_may_sign};
use tallyguard_ops::{Invalid, MeshDir};
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::group::{COPIES, MAX_MACHINES_IN_A_ZONE};
use tallyguard_protocol::order::BENCHMARK_PROGRAM;
use tallyguard_sdk::DiskThreads;
use tempfile::TempDir;

/// Below this many calls a second and this many links, hosts go straight to the nodes.
const DIRECT_RATE: f64 = 20_000.0;
const DIRECT_LINKS: usize = 2_000;
const BUSY_RATE: f64 = 100_000.0;
const CORES_TO_SPLIT: usize = 16;
const RATE_OF_A_GATEWAY: f64 = 70_000.0;
const SURVIVING_GATEWAYS: usize = 2;
/// An agent holds three gateways, and a few more while some fail or it looks for the nearest.
const LINKS_OF_AN_AGENT: usize = 6;
const RATE_OF_A_THREAD: f64 = 20_000.0;
/// What a write costs its thread with three stores and their share of the beats, against one with none.
const COST_WITH_COPIES: f64 = 5.0;
const PROGRAMS_OF_A_THREAD: usize = 2_500;
/// Files that the process needs besides those of its hosts and programs.
const SPARE_FILES: usize = 256;

#[derive(Clone)]
pub struct Options {
    /// The `tallyguard` binary.
    pub image: PathBuf,
    /// Where the run's files go: a folder on the disk that is to be measured.
    pub dir: PathBuf,
    /// Leave the run's files there, the nodes' logs among them.
    pub keep: bool,
    pub trace_syncs: bool,
    /// Ask relays and nodes where each write spent its time.
    pub breakdown: bool,
    pub host_disk: HostDisk,
    pub disk_threads: NonZero<usize>,
    /// Where `bench stores` listens. With none, real stores run on this machine.
    pub store_machines: Vec<String>,
    pub history: Option<PathBuf>,
    pub history_every: NonZero<usize>,
    pub gateways: Option<usize>,
    pub mesh_cores: Option<usize>,
    pub threads: Option<NonZero<usize>>,
    pub running: Option<Running>,
    /// Set this to end the run early. A run that fails sets it too.
    pub stop: Arc<AtomicBool>,
}

/// A mesh that is running already, and this machine's share of the fleet.
#[derive(Clone)]
pub struct Running {
    pub mesh: PathBuf,
    pub signing_key: Option<PathBuf>,
    pub platform_root: PathBuf,
    pub root_keys: Vec<PathBuf>,
    /// What the volumes' names start with. All parts of a run share it, and no two runs.
    pub name: Name,
    pub part: Part,
    pub start_at: Option<StartAt>,
    pub journal: Option<PathBuf>,
    /// Boot the volumes that the journal knows, from the disks that its run left.
    pub resume: bool,
}

/// When the parts of a run start their warm-up.
#[derive(Debug, Clone, Copy)]
pub enum StartAt {
    Time(SystemTime),
    /// A line of standard input gives the time, once the fleet has booted.
    Input,
}

impl FromStr for StartAt {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(if text == "-" { Self::Input } else { Self::Time(unix_time(text)?) })
    }
}

impl StartAt {
    pub(crate) fn time(self) -> Result<SystemTime> {
        let Self::Time(time) = self else {
            tracing::info!("the fleet has booted, and reads its start from standard input");
            let mut line = String::new();
            std::io::stdin().read_line(&mut line)?;
            return unix_time(line.trim());
        };
        Ok(time)
    }
}

fn unix_time(text: &str) -> Result<SystemTime> {
    let problem = |_| Invalid(format!("the start {text:?} is not a Unix time in whole seconds"));
    Ok(UNIX_EPOCH + Duration::from_secs(text.parse::<u32>().map_err(problem)?.into()))
}

impl Workload {
    /// As if every burst came at once.
    fn peak_rate(&self) -> f64 {
        let bursts = self.bursts.iter().map(|burst| burst.writes_per_s + burst.reads_per_s);
        self.traffic.writes_per_s + self.traffic.reads_per_s + bursts.sum::<f64>()
    }
}

impl Options {
    pub(crate) fn check(&self, workload: &Workload) -> Result<()> {
        let problem = "with copies, the hosts need disks; leave out --host-disk none";
        ensure!(
            !workload.has_copies() || self.host_disk != HostDisk::None,
            Invalid(problem.into())
        );
        let require = |holds: bool, problem: &str| {
            ensure!(holds, Invalid(problem.into()));
            Ok(())
        };
        let has = |test: fn(&FaultKind) -> bool| workload.faults.iter().any(|it| test(&it.kind));
        if !self.store_machines.is_empty() {
            require(
                workload.has_copies() && self.host_disk == HostDisk::Real,
                "--stores needs --host-disk real, and a workload with `copies = 3`",
            )?;
            require(
                [COPIES, COPIES * MAX_MACHINES_IN_A_ZONE].contains(&self.store_machines.len()),
                "--stores takes one address for each zone, or for each of a group's six hosts",
            )?;
            let forges_a_copy = |kind: &FaultKind| {
                matches!(
                    kind,
                    FaultKind::ProgramRollback { .. }
                        | FaultKind::ProgramTamper { .. }
                        | FaultKind::ProgramClone { stale: true, .. }
                )
            };
            require(
                !has(forges_a_copy),
                "one program's copy cannot be forged on another machine; use `store-tamper`",
            )?;
        }
        let Some(running) = &self.running else { return Ok(()) };
        let adds_dormant = workload.mesh.dormant_volumes > 0
            || has(|kind| matches!(kind, FaultKind::CellGrowth { .. }));
        require(
            !adds_dormant || running.part.index > 0 || !running.root_keys.is_empty(),
            "dormant volumes take the root keys; give part 0 enough of them with --root-key",
        )?;
        // A lost zone then takes only the fleet's hosts.
        let needs_own_mesh = |kind: &FaultKind| {
            !matches!(kind, FaultKind::HostLoss(_))
                && (kind.takes_nodes() || kind.gateways().is_some())
        };
        require(
            !has(needs_own_mesh),
            "the benchmark harms only nodes and gateways that it started; take their faults and zone \
             outages out of the workload, and do them to the running mesh yourself",
        )?;
        require(
            !matches!(running.start_at, Some(StartAt::Time(at)) if at <= SystemTime::now()),
            "the common start has passed",
        )?;
        require(workload.zone_rtt().is_zero(), "`zone_rtt_ms` cannot be added to a running mesh")?;
        require(
            running.part.of <= workload.group_of(workload.fleet.hosts - 1) + 1,
            "there are more parts than hosts, or than groups of them",
        )?;
        require(
            running.journal.is_none() || !workload.has_copies(),
            "a journal needs a workload with one copy",
        )?;
        let moves_disks = has(|kind| {
            matches!(
                kind,
                FaultKind::ProgramPause { .. } | FaultKind::ProgramClone { stale: false, .. }
            )
        });
        require(
            running.journal.is_none() || self.host_disk == HostDisk::Real && !moves_disks,
            "a journal needs --host-disk real, and a workload in which no clone takes over",
        )
    }

    pub(crate) fn part(&self) -> Part {
        self.running.as_ref().map_or(Part::WHOLE, |running| running.part)
    }

    pub(crate) fn scratch(&self) -> Result<TempDir> {
        let mut folder = tempfile::Builder::new();
        let folder =
            folder.prefix("tallyguard-bench-").disable_cleanup(self.keep).tempdir_in(&self.dir);
        let folder =
            folder.with_context(|| format!("cannot make a folder in {}", self.dir.display()))?;
        if self.keep {
            tracing::info!("the run's files are in {}", folder.path().display());
        }
        Ok(folder)
    }

    pub(crate) fn open_history(&self) -> Result<Option<(SharedFile, usize)>> {
        let Some(path) = &self.history else { return Ok(None) };
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Some((SharedFile::new(file), self.history_every.get())))
    }

    /// Those that a journal describes must outlive the run, in a place that can be found again.
    pub(crate) fn real_disks(&self, scratch: &Path) -> Result<Option<(PathBuf, DiskThreads)>> {
        if self.host_disk != HostDisk::Real {
            return Ok(None);
        }
        let folder = match self.running.as_ref().filter(|running| running.journal.is_some()) {
            Some(running) => self.dir.join(format!("{}-part-{}", running.name, running.part.index)),
            None => scratch.join("volumes"),
        };
        Ok(Some((folder, DiskThreads::spawn(self.disk_threads.get())?)))
    }

    pub(crate) fn gateways(&self, workload: &Workload) -> usize {
        let (rate, links) = (workload.peak_rate(), workload.fleet.hosts * workload.mesh.nodes);
        let is_small = rate <= DIRECT_RATE && links <= DIRECT_LINKS || workload.fleet.hosts == 1;
        let needed = (rate / RATE_OF_A_GATEWAY).ceil().clamp(2.0, 8.0) as usize;
        // With a delay between zones, each zone has as many as the next.
        let zones = if workload.zone_rtt().is_zero() { 1 } else { workload.mesh.zones };
        let taken = workload.faults.iter().filter_map(|fault| fault.kind.gateways()).max();
        // As the manual asks of operators, those that survive can carry the load.
        let loses_a_zone = workload
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::HostLoss(loss) if loss.zone.is_some()));
        let default = match workload.mesh.zones {
            zones @ 2.. if loses_a_zone => needed.div_ceil(zones - 1) * zones,
            _ => needed.next_multiple_of(zones),
        };
        let default = if is_small { 0 } else { default + taken.unwrap_or(0) };
        self.gateways.unwrap_or(default).max(taken.map_or(0, |count| count + SURVIVING_GATEWAYS))
    }

    /// A busy fleet and a busy mesh would preempt each other, as they never do on real machines.
    pub(crate) fn mesh_cores(&self, workload: &Workload, cores: usize) -> usize {
        let is_busy = self.running.is_none() && workload.peak_rate() >= BUSY_RATE;
        self.mesh_cores.unwrap_or(if is_busy && cores >= CORES_TO_SPLIT {
            cores * 3 / 8
        } else {
            0
        })
    }

    pub(crate) fn threads(&self, workload: &Workload, cores: usize) -> usize {
        let cost = if workload.has_copies() { COST_WITH_COPIES } else { 1.0 };
        let for_rate = (workload.peak_rate() * cost / RATE_OF_A_THREAD).ceil() as usize;
        let needed = for_rate
            .max((workload.fleet.programs * workload.fleet.copies).div_ceil(PROGRAMS_OF_A_THREAD));
        // Alone on a machine, the fleet loses nothing by spreading out.
        let default = if self.running.is_some() { cores } else { needed.min(cores) };
        self.threads.map_or(default, NonZero::get)
    }

    /// Raises this process's limit on open files, and says so now if that will not be enough.
    pub(crate) fn make_room_for_files(
        &self,
        workload: &Workload,
        site: &Site,
        threads: usize,
    ) -> Result<()> {
        let limit = tallyguard_daemon::raise_file_limit()?;
        let nodes: usize = site.cells.iter().map(|cell| cell.nodes.len()).sum();
        let links = if site.gateways.is_empty() {
            // A proxy in this process has both ends of each link that it carries.
            nodes * if workload.harms_links_to_relays() { 3 } else { 1 }
        } else {
            // One more is for datagrams.
            site.gateways.len().min(LINKS_OF_AN_AGENT) + 1
        };
        // Its directory, a checkpoint, its log and that of an earlier launch.
        let files = match (self.host_disk, workload.has_copies()) {
            (HostDisk::Real, false) => 4,
            // Each of its instances has a link to each store of the group.
            (HostDisk::Real, true) => COPIES * workload.hosts_of_group(0).len(),
            _ => 0,
        };
        let fleet = workload.fleet.hosts * links + workload.fleet.programs * files;
        let needed = SPARE_FILES
            + match self.host_disk {
                // Each thread has one agent.
                HostDisk::None => threads * links,
                HostDisk::Modelled | HostDisk::Real => {
                    fleet * self.part().indices().count() / self.part().of
                }
            };
        let problem = format!(
            "the fleet needs about {needed} open files, and a process may have {limit}; \
             lower --scale, or split the fleet with --part"
        );
        ensure!(needed as u64 <= limit, Invalid(problem));
        Ok(())
    }
}

impl Running {
    pub(crate) fn site(&self) -> Result<Site> {
        let mesh = MeshDir::open(&self.mesh)?;
        ensure!(!mesh.config.cells.is_empty(), Invalid("the mesh's config lists no cell".into()));
        let signer = mesh.signer(self.signing_key.clone())?;
        let prefix = format!("{}-", self.name);
        let what = format_args!("the program {BENCHMARK_PROGRAM:?} for the volumes {prefix}*");
        check_may_sign(&signer, what, |limits| limits.allow_launch(BENCHMARK_PROGRAM, &prefix))?;
        let mut site = Site::new(&mesh, signer, PlatformRoot::load(&self.platform_root)?)?;
        for path in &self.root_keys {
            site.roots.push(RootKey::load(path)?.key());
        }
        Ok(site)
    }

    /// The journal, and the events in it if the run resumes.
    pub(crate) fn open_journal(&self) -> Result<(Option<Journal>, Option<Vec<Event>>)> {
        Ok(match &self.journal {
            Some(path) if self.resume => {
                Journal::resume(path).map(|(it, past)| (Some(it), Some(past)))?
            }
            Some(path) => (Some(Journal::create(path)?), None),
            None => (None, None),
        })
    }
}
