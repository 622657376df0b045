//! Keeps a host's store running, and tells it of its peers, the cells and the signer floor.

use crate::data_dir;
use crate::node::{listen_address, open_log};
use crate::supervisor::Policy;
use anyhow::{Context, Result, anyhow};
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tallyguard_ops::files::config::Name;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::stores::briefing::briefing_for;
use tallyguard_ops::stores::hosts::StoreHost;
use tallyguard_ops::stores::names::{MeshChanges, StoreNames};
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{MeshDir, invalid, unavailable};
use tallyguard_platform::{LaunchError, LaunchSpec, Running};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::{Role, SignedManifest};
use tallyguard_protocol::store_settings::{HostBriefing, StoreSettings};

const PLATFORM_TIMEOUT: Duration = Duration::from_secs(30);
const FLOOR_TIMEOUT: Duration = Duration::from_millis(500);
const WATCH_PERIOD: Duration = Duration::from_millis(50);
/// A store that keeps dying is launched no more often than this.
const LEAST_LIFE: Duration = Duration::from_millis(500);

/// Each launch reads the files anew, so that a release which is installed there runs from the next.
#[derive(Debug, Clone)]
pub struct StoreJob {
    pub mesh: PathBuf,
    pub machine: Name,
    pub image: PathBuf,
    pub manifest: PathBuf,
    /// It is made if it is missing. Its parent must exist, so that a disk that is not mounted is noticed.
    pub data_dir: PathBuf,
    /// Where to listen, if not on the address that others dial.
    pub bind: Option<IpAddr>,
    pub metrics: Option<SocketAddr>,
    /// None for this process's standard error.
    pub log: Option<PathBuf>,
}

struct StoreLaunch {
    enclave: Running,
    /// Each line is a new briefing.
    input: UnixStream,
    told: HostBriefing,
    names: StoreNames,
    machine: PublicKey,
    started: Instant,
}

/// Dropping it kills the store, which loses nothing that it has given a receipt for.
pub struct StoreSupervisor {
    stop: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl StoreSupervisor {
    /// It fails if the first launch does. Later ones are tried until they work.
    pub fn start(job: StoreJob, policy: Policy) -> Result<Self> {
        let first = retry(PLATFORM_TIMEOUT, || job.launch())?;
        record_pid(&policy, Some(&first));
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().spawn(move || job.keep(first, &policy, &stopped))?;
        Ok(Self { stop: Some((stop, thread)) })
    }
}

impl Drop for StoreSupervisor {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.stop.take() {
            drop(stop);
            thread.join().expect("the store's supervisor does not panic");
        }
    }
}

fn record_pid(policy: &Policy, launch: Option<&StoreLaunch>) {
    policy.record_pid(launch.map(|it| it.enclave.pid()));
}

impl StoreJob {
    fn keep(&self, first: StoreLaunch, policy: &Policy, stopped: &mpsc::Receiver<()>) {
        let _span = tracing::info_span!("store", machine = %self.machine).entered();
        let goes_on = |pause| stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
        let (mut launched, mut last_problem) = (Ok(first), String::new());
        loop {
            let started = launched.as_ref().map_or_else(|_| Instant::now(), |it| it.started);
            let outcome = launched.and_then(|launch| self.attend(launch, goes_on));
            record_pid(policy, None);
            let Err(problem) = outcome.map_err(|why| format!("{why:#}")) else { return };
            if problem != last_problem || started.elapsed() > LEAST_LIFE {
                tracing::error!(problem, "the host has no store");
            }
            last_problem = problem;
            if !policy.restart || !goes_on(LEAST_LIFE.saturating_sub(started.elapsed())) {
                return;
            }
            launched = self.launch();
            record_pid(policy, launched.as_ref().ok());
        }
    }

    /// Fails if the store ends before it is told to stop.
    fn attend(&self, mut launch: StoreLaunch, goes_on: impl Fn(Duration) -> bool) -> Result<()> {
        let mut changes = MeshChanges::of(&self.mesh);
        while goes_on(WATCH_PERIOD) {
            if let Some(status) = launch.enclave.try_wait()? {
                return Err(anyhow!("the store has ended ({status})"));
            }
            if !(launch.names.refresh() | changes.is_due()) {
                continue;
            }
            // A directory that is half copied is no reason to stop, and nor is a platform that restarts.
            let floor = tallyguard_platform::ping(launch.machine, FLOOR_TIMEOUT);
            let floor = floor.unwrap_or(launch.told.signer_floor);
            let store = (launch.machine, &*self.data_dir);
            let briefing = MeshDir::open(&self.mesh)
                .and_then(|mesh| briefing_for(&mesh, store, floor, &mut launch.names));
            let stores = launch.names.addresses().clone();
            let briefing = briefing.unwrap_or(HostBriefing { stores, ..launch.told.clone() });
            if briefing != launch.told {
                let line = serde_json::to_string(&briefing)? + "\n";
                launch.input.write_all(line.as_bytes()).context("the store reads no input")?;
                launch.told = briefing;
            }
        }
        Ok(())
    }

    fn launch(&self) -> Result<StoreLaunch> {
        let mesh = MeshDir::open(&self.mesh)?;
        let host = StoreHost::named(&mesh, &self.machine)?;
        let agent = mesh.config.agent.listen.as_ref();
        let agent = agent.ok_or_else(|| invalid!("the config has no `listen` under [agent]"))?;
        let signer_floor = match tallyguard_platform::ping(host.key, PLATFORM_TIMEOUT) {
            Err(error @ LaunchError::NoPlatform(_)) => {
                Err(unavailable!("{error}; start `tallyguard platform` there"))
            }
            answer => answer.context("cannot ask the platform for its signer floor"),
        }?;
        let mut names = StoreNames::default();
        let briefing = briefing_for(&mesh, (host.key, &self.data_dir), signer_floor, &mut names)?;
        let settings = StoreSettings {
            agent: tallyguard_daemon::resolve(agent)?,
            listen: listen_address(&host.store, self.bind)?,
            metrics: self.metrics,
            briefing: HostBriefing { stores: names.await_first_lookups().clone(), ..briefing },
            capacity: Some(host.capacity.0),
        };
        let manifest = SignedManifest::load(&self.manifest)?;
        if manifest.unverified().role != Role::Store {
            return Err(invalid!("{:?} is not the manifest of a store", self.manifest));
        }
        data_dir::open(&self.data_dir)?;
        data_dir::sync_path(&self.data_dir)
            .with_context(|| format!("cannot sync the path {:?}", self.data_dir))?;
        let ((input, its_input), log) = (UnixStream::pair()?, open_log(self.log.as_deref())?);
        input.set_write_timeout(Some(PLATFORM_TIMEOUT))?;
        let launch = LaunchSpec {
            manifest: &manifest,
            image: &self.image,
            files: &[],
            dir: &self.data_dir,
            settings: &serde_json::to_vec(&settings)?,
            stdio: [its_input.as_fd(), log.as_fd(), log.as_fd()],
            timeout: PLATFORM_TIMEOUT,
        };
        let enclave = tallyguard_platform::launch(host.key, launch)
            .with_context(|| format!("cannot launch {:?}", self.manifest))?;
        Ok(StoreLaunch {
            enclave,
            input,
            told: settings.briefing,
            names,
            machine: host.key,
            started: Instant::now(),
        })
    }
}
