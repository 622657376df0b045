//! The stores of a local mesh, in their hosts' hands. The hosts of a zone act together.

use crate::controls::with_bug;
use crate::disk::Snapshot;
use crate::guest::LONG_WAIT;
use crate::lying_store::Lie;
use anyhow::{Context, Result};
use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_dev::{LocalHost, LocalMesh};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::stores::plan::{StorePlan, store_manifest_path};
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_ops::unavailable;
use tallyguard_ops::waiting::retry;
use tallyguard_protocol::group::{COPIES, MAX_MACHINES_IN_A_ZONE};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::planted::Bug;
use tallyguard_supervisor::store::{StoreJob, StoreSupervisor};
use tallyguard_supervisor::supervisor::Policy;

const STORE: &str = "store";
/// One whole group: a home and a spare in each zone.
pub const HOSTS: usize = COPIES * MAX_MACHINES_IN_A_ZONE;
pub const ZONES: [usize; COPIES] = [0, 1, 2];

pub struct HostileStores {
    image: PathBuf,
    /// What `tallyguard enclave` runs as a store that no host has broken into.
    sound_entry: String,
    zones: RefCell<[Option<ZoneLaunch>; COPIES]>,
}

/// Dropping it kills the zone's stores.
struct ZoneLaunch {
    entry: String,
    _stores: Vec<StoreSupervisor>,
}

/// The stores of one zone.
#[derive(Clone, Copy)]
pub struct StoreZone<'a> {
    stores: &'a HostileStores,
    mesh: &'a LocalMesh,
    number: usize,
}

impl HostileStores {
    /// Kills the stores of `mesh`, which stay down until their zone is [started](StoreZone::start).
    pub fn seize(mesh: &LocalMesh, tallyguard: &Path, bug: Option<Bug>) -> Self {
        mesh.hosts().iter().for_each(LocalHost::kill);
        let sound_entry = bug.map_or(STORE.into(), |bug| with_bug(STORE, bug));
        Self { image: tallyguard.into(), sound_entry, zones: RefCell::default() }
    }

    pub fn zone<'a>(&'a self, mesh: &'a LocalMesh, number: usize) -> StoreZone<'a> {
        StoreZone { stores: self, mesh, number }
    }
}

impl<'a> StoreZone<'a> {
    pub fn hosts(self) -> impl Iterator<Item = &'a LocalHost> {
        self.mesh.hosts().iter().skip(self.number).step_by(COPIES)
    }

    /// SIGKILL.
    pub fn stop(self) {
        self.stores.zones.borrow_mut()[self.number] = None;
    }

    /// Starts sound stores, unless those run already. It returns once they answer.
    pub fn start(self) -> Result<()> {
        self.run(&self.stores.sound_entry)
    }

    /// Puts stores that lie in their place, on the same disks.
    pub fn subvert(self, lie: Lie) -> Result<()> {
        self.run(lie.entry_name())
    }

    fn run(self, entry: &str) -> Result<()> {
        if self.stores.zones.borrow()[self.number].as_ref().is_some_and(|it| it.entry == entry) {
            return Ok(());
        }
        self.stop();
        let dir = self.mesh.dir();
        let mut manifest =
            SignedManifest::load(&store_manifest_path(&dir.path))?.unverified().clone();
        manifest.args = vec!["enclave".into(), entry.into()];
        let signed = dir.path.join(format!("store-of-zone-{}.manifest", self.number));
        self.mesh.signer().sign(manifest).replace(&signed)?;
        let launch = |host: &LocalHost| {
            let job = StoreJob {
                mesh: dir.path.clone(),
                machine: host.host.machine.clone(),
                image: self.stores.image.clone(),
                manifest: signed.clone(),
                data_dir: host.data_dir.clone(),
                bind: None,
                metrics: None,
                log: Some(host.data_dir.with_file_name("store.log")),
            };
            StoreSupervisor::start(job, Policy { restart: true, pid_file: None })
        };
        let launched = self.hosts().map(launch).collect::<Result<_>>()?;
        self.stores.zones.borrow_mut()[self.number] =
            Some(ZoneLaunch { entry: entry.into(), _stores: launched });
        self.hosts().try_for_each(|host| retry(LONG_WAIT, || self.visit(host)).map(drop))
    }

    fn visit(self, host: &LocalHost) -> Result<StoreVisit> {
        StoreVisit::open(&self.mesh.dir().authority, &host.host, LONG_WAIT)
    }

    /// Starts its stores afresh, so that they read the head, and waits until one of them holds that.
    pub fn mend(self, volume: VolumeId) -> Result<()> {
        self.stop();
        self.start()?;
        retry(LONG_WAIT, || {
            for host in self.hosts() {
                let kept = self.visit(host)?.volumes()?;
                if kept.iter().any(|it| it.volume == volume && it.lacks.is_none()) {
                    return Ok(());
                }
            }
            Err(unavailable!("no store of zone {} has mended its copy", self.number))
        })
    }

    /// Kills its stores, and erases their disks.
    pub fn wipe(self) -> Result<()> {
        self.stop();
        Ok(self.hosts().try_for_each(|host| fs::remove_dir_all(&host.data_dir))?)
    }

    /// The volume's logs, checkpoints and segments, from whichever of its hosts has each.
    pub fn copy(self, volume: VolumeId) -> Result<Snapshot> {
        let mut copy = Snapshot::default();
        for host in self.hosts() {
            copy.0.extend(Snapshot::of_copy(&folder_of(host, volume))?.0);
        }
        Ok(copy)
    }

    /// Leaves the zone with `files` alone, at the volume's home, whether or not its stores run.
    pub fn replace(self, volume: VolumeId, files: &Snapshot) -> Result<()> {
        for host in self.hosts() {
            Snapshot::default().replace_copy(&folder_of(host, volume))?;
        }
        Ok(files.replace_copy(&folder_of(self.home_of(volume)?, volume))?)
    }

    pub fn home_of(self, volume: VolumeId) -> Result<&'a LocalHost> {
        let plan = StorePlan::read(&self.mesh.dir().path)?;
        let homes = plan.latest(1)?.homes(volume);
        self.hosts().find(|it| homes.contains(&it.host.key)).context("the zone has no home")
    }
}

fn folder_of(host: &LocalHost, volume: VolumeId) -> PathBuf {
    host.data_dir.join(volume.to_string())
}
