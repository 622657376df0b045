//! Whether a running node could be launched again. Found out only at a crash, the answer would
//! leave its cell a voter short.

use crate::node::{NodeJob, NodeProcess};
use anyhow::Result;
use std::path::Path;
use std::time::{Duration, Instant};
use tallyguard_control::settings::level_mark;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::manifests::node_image::check_image;
use tallyguard_ops::{MeshDir, invalid};
use tallyguard_platform::Measurer;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::status::RestartObstacle;

const PLATFORM_TIMEOUT: Duration = Duration::from_secs(2);
/// An upgrade makes an obstacle for a moment, which is not worth a warning.
const LOG_AFTER: Duration = Duration::from_secs(5);

/// Makes the checks that a launch would, and logs each obstacle that lasts.
#[derive(Default)]
pub(crate) struct RestartCheck {
    measurer: Measurer,
    /// The last image other than the running one, and the highest level that it may read.
    other_image: Option<(Hash, u8)>,
    obstructed_since: Option<Instant>,
    logged: Option<RestartObstacle>,
}

impl RestartCheck {
    /// `can_join` checks the charter.
    pub fn obstacle(
        &mut self,
        job: &NodeJob,
        process: &NodeProcess,
        can_join: impl FnOnce(&Cell) -> Result<()>,
    ) -> Option<RestartObstacle> {
        let found = self.check(job, process, can_join).err();
        let obstacle = found.as_ref().map(|(obstacle, _)| *obstacle);
        self.obstructed_since =
            obstacle.map(|_| self.obstructed_since.unwrap_or_else(Instant::now));
        let is_brief = self.obstructed_since.is_some_and(|since| since.elapsed() < LOG_AFTER);
        if !is_brief && std::mem::replace(&mut self.logged, obstacle) != obstacle {
            match found {
                Some((obstacle, why)) => {
                    tracing::warn!(why = format!("{why:#}"), "the node {obstacle}")
                }
                None => tracing::info!("the node can restart"),
            }
        }
        obstacle
    }

    fn check(
        &mut self,
        job: &NodeJob,
        process: &NodeProcess,
        can_join: impl FnOnce(&Cell) -> Result<()>,
    ) -> Result<(), (RestartObstacle, anyhow::Error)> {
        let read_mesh = || {
            let mesh = MeshDir::open(&job.mesh)?;
            let cell = mesh.cell(Some(&job.cell))?;
            can_join(&cell)?;
            Ok((mesh.machine(&cell.seat(job.seat)?.machine)?, cell))
        };
        let (machine, cell) = read_mesh().map_err(|why| (RestartObstacle::MeshDirectory, why))?;
        // Earlier releases could not read an obstacle of a new kind.
        crate::data_dir::check_path(&job.data_dir)
            .map_err(|why| (RestartObstacle::MeshDirectory, why))?;
        check_image(&cell, &job.manifest, &job.image, &mut self.measurer)
            .map_err(|why| (RestartObstacle::Manifest, why))?;
        let platform_floor = tallyguard_platform::ping(machine, PLATFORM_TIMEOUT)
            .map_err(|why| (RestartObstacle::Platform, why.into()))?;
        check_floors(&job.manifest, process, platform_floor)
            .and_then(|()| self.check_level(job, process))
            .map_err(|why| (RestartObstacle::Manifest, why))
    }

    fn check_level(&mut self, job: &NodeJob, process: &NodeProcess) -> Result<()> {
        const LAST_UNMARKED: u8 = 3;
        let signed = SignedManifest::load(&job.manifest)?.unverified().image;
        if signed == process.launched.manifest.unverified().image {
            return Ok(());
        }
        let path = job.image.find(signed, &mut self.measurer);
        let reads = match self.other_image {
            Some((hash, reads)) if hash == signed => reads,
            _ => {
                let image = std::fs::read(&path)?;
                let places = image.windows(32).filter(|it| it[0] == level_mark(0)[0]);
                let marked =
                    |it: &[u8]| (LAST_UNMARKED + 1..10).find(|&level| it == level_mark(level));
                places.filter_map(marked).max().unwrap_or(LAST_UNMARKED)
            }
        };
        self.other_image = Some((signed, reads));
        match process.status().and_then(|status| status.view) {
            Some(cell) if cell.level > reads => {
                Err(invalid!("{path:?} is of a release that cannot read level {}", cell.level))
            }
            _ => Ok(()),
        }
    }
}

/// The cell raises no floor above a running node, so it is asked only about a lower manifest.
fn check_floors(path: &Path, process: &NodeProcess, platform_floor: u32) -> Result<()> {
    let level = |it: &SignedManifest| (it.unverified().security_version, it.signer_serial());
    let ((version, serial), running) =
        (level(&SignedManifest::load(path)?), level(&process.launched.manifest));
    if serial < platform_floor {
        return Err(invalid!(
            "{path:?} has key serial {serial}, and the platform's signer floor is {platform_floor}"
        ));
    }
    let is_lower = version < running.0 || serial < running.1;
    match is_lower.then(|| process.status()?.view).flatten() {
        Some(cell) if version < cell.node_floor || serial < cell.signer_floor => Err(invalid!(
            "{path:?} has version {version} and key serial {serial}, and the cell's floors are {} \
             and {}",
            cell.node_floor,
            cell.signer_floor
        )),
        _ => Ok(()),
    }
}
