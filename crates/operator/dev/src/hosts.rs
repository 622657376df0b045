//! The hosts of a local mesh. Each is a machine of its own, with a store. They share one agent.

use super::lock::Lock;
use super::ports::Reserved;
use super::{LocalOptions, STARTUP_TIMEOUT, Throwaway};
use anyhow::{Context, Result};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tallyguard_ops::files::config::{ByteSize, HostConfig, Name};
use tallyguard_ops::files::document::{Document, create_dir};
use tallyguard_ops::stores::hosts::{StoreHost, StoreHosts};
use tallyguard_ops::stores::plan::store_manifest_path;
use tallyguard_ops::stores::planner;
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_ops::waiting::{in_parallel, retry};
use tallyguard_ops::{Invalid, MeshDir, manifests};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_supervisor::store::{StoreJob, StoreSupervisor};
use tallyguard_supervisor::supervisor::Policy;

/// What a volume may take in each store, unless `run --space` says otherwise.
pub const DEV_SPACE: ByteSize = ByteSize::gib(64);
/// The stores share one disk with all else, so reserving room on it would promise nothing.
const CAPACITY: ByteSize = ByteSize::pib(1);
const DATA: &str = "store";
const PID: &str = "pid";

pub struct LocalHost {
    pub host: StoreHost,
    pub data_dir: PathBuf,
    pub metrics: SocketAddr,
    job: StoreJob,
    policy: Policy,
    supervisor: Mutex<Option<StoreSupervisor>>,
}

impl LocalHost {
    /// It returns once the store is gone, which it stays until [`Self::start`].
    pub fn kill(&self) {
        self.supervisor().take();
    }

    /// Kills the store if it runs, and launches it on whatever [`Self::data_dir`] now holds.
    pub fn start(&self) -> Result<()> {
        let mut supervisor = self.supervisor();
        *supervisor = None;
        *supervisor = Some(StoreSupervisor::start(self.job.clone(), self.policy.clone())?);
        Ok(())
    }

    fn supervisor(&self) -> MutexGuard<'_, Option<StoreSupervisor>> {
        self.supervisor.lock().expect("no holder of the lock panics")
    }
}

fn home_of(mesh: &Path, machine: &Name) -> PathBuf {
    mesh.join("hosts").join(&**machine)
}

/// The directory of a local host's store, and its process if it runs.
pub fn local_store(mesh: &MeshDir, machine: &Name) -> Option<(PathBuf, Option<u32>)> {
    let home = Some(home_of(&mesh.path, machine)).filter(|home| home.exists())?;
    // A killed mesh leaves its pid files, and those ids may by now be strangers'.
    let text = Lock::is_held(&mesh.path).then(|| std::fs::read_to_string(home.join(PID)).ok());
    let pid = text.flatten().and_then(|text| text.strip_suffix('\n')?.parse().ok());
    Some((home.join(DATA), pid))
}

/// The hosts that the directory has had, and as many more as make `count`, on fresh ports.
pub(super) fn configure(
    mut hosts: Vec<HostConfig>,
    count: usize,
    ports: &mut Reserved,
) -> Result<Vec<HostConfig>> {
    for number in hosts.len()..count {
        hosts.push(HostConfig {
            machine: format!("host-{number}").parse().map_err(Invalid)?,
            zone: format!("zone-{}", number % 3),
            store: ports.agent.into(),
            capacity: CAPACITY,
            draining: false,
        });
    }
    for host in &mut hosts {
        host.store = ports.another()?.into();
    }
    Ok(hosts)
}

/// Takes the operator's steps, and returns once every store answers.
pub(super) fn start(
    options: &LocalOptions,
    dir: &MeshDir,
    keys: &Throwaway,
    ports: &mut Reserved,
) -> Result<Vec<LocalHost>> {
    if dir.config.hosts.is_empty() {
        return Ok(Vec::new());
    }
    planner::replan(dir, crate::STARTUP_TIMEOUT)?;
    // The binary may have been rebuilt since the last start. The security version must not fall.
    let manifest = store_manifest_path(&dir.path);
    let earlier = SignedManifest::load_if_sound(&manifest)?;
    let version = earlier.map_or(1, |it| it.unverified().security_version);
    let image = manifests::measure(&options.image)?;
    manifests::sign_store(dir, &keys.signer, image, version)?.replace(&manifest)?;

    let local = |host: StoreHost| {
        let (home, metrics) = (home_of(&dir.path, &host.machine), ports.another()?);
        create_dir(&home)?;
        let job = StoreJob {
            mesh: dir.path.clone(),
            machine: host.machine.clone(),
            image: options.image.clone(),
            manifest: manifest.clone(),
            data_dir: home.join(DATA),
            bind: None,
            metrics: Some(metrics),
            log: Some(home.join("store.log")),
        };
        let policy = Policy { restart: options.restart, pid_file: Some(home.join(PID)) };
        let (data_dir, supervisor) = (job.data_dir.clone(), Mutex::default());
        Ok(LocalHost { host, data_dir, metrics, job, policy, supervisor })
    };
    let hosts = StoreHosts::of(dir)?.0.into_iter().map(local).collect::<Result<Vec<_>>>()?;
    let start = |local: &LocalHost| {
        local.start()?;
        let visit = || StoreVisit::open(&dir.authority, &local.host, Duration::from_secs(10));
        retry(STARTUP_TIMEOUT, visit).map(drop).with_context(|| {
            format!("the store of {} did not start; see {:?}", local.host.machine, local.job.log)
        })
    };
    in_parallel(&hosts, start).into_iter().collect::<Result<()>>()?;
    Ok(hosts)
}
