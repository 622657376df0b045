//! Merging what two mesh directories say of hosts and their stores.

use super::Merge;
use crate::MeshDir;
use crate::files::config::HostConfig;
use crate::files::document::{exists, read_text};
use crate::records::mesh_dir::CONFIG;
use crate::stores::plan::{StorePlan, store_manifest_path};
use anyhow::Result;
use std::path::Path;

impl Merge {
    /// The copy's hosts that the config should gain. Nothing shows which of two entries is the newer, so it only
    /// names the other differences. `plan` has the groups of both directories.
    pub(super) fn hosts(
        &mut self,
        mesh: &MeshDir,
        (copy, theirs): (&Path, &[HostConfig]),
        plan: &StorePlan,
    ) -> Vec<HostConfig> {
        let their_mesh = MeshDir { path: copy.into(), ..mesh.clone() };
        let is_dropped = |host: &HostConfig| {
            let key = mesh.machine(&host.machine).or_else(|_| their_mesh.machine(&host.machine));
            key.is_ok_and(|key| plan.has_dropped(key))
        };
        let mut added = Vec::new();
        for host in theirs {
            match mesh.config.hosts.iter().find(|own| own.machine == host.machine) {
                Some(own) if own == host => {}
                Some(_) => self.left_out.push(format!(
                    "the [[host]] {}, which differs; correct {CONFIG} yourself",
                    host.machine
                )),
                None if is_dropped(host) => {}
                None => added.push(host.clone()),
            }
        }
        let is_unlisted = |own: &&HostConfig| theirs.iter().all(|it| it.machine != own.machine);
        let scrapped = mesh.config.hosts.iter().filter(is_unlisted);
        self.left_out.extend(scrapped.filter(|it| !it.draining && is_dropped(it)).map(|host| {
            format!(
                "the removal of the drained [[host]] {}; take it out of {CONFIG} yourself, or a plan \
                 may put it in a group again",
                host.machine
            )
        }));
        added
    }

    pub(super) fn store_manifest(&mut self, mesh: &MeshDir, copy: &Path) -> Result<()> {
        let (own, theirs) = (store_manifest_path(&mesh.path), store_manifest_path(copy));
        if exists(&own)? && exists(&theirs)? && read_text(&own)? != read_text(&theirs)? {
            self.left_out.push(format!(
                "the stores' manifest, which differs; copy {theirs:?} yourself if it is the newer"
            ));
        }
        self.take_file("the stores' manifest".into(), &theirs, own)
    }
}
