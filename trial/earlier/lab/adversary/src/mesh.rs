//! A local mesh whose every host is hostile. Nodes are numbered as in [`LocalMesh::nodes`].

use crate::disk::Snapshot;
use crate::net::{LinkFault, Switchboard};
use crate::test_node::delay_syncs;
use anyhow::{Context, Result};
use serde::Deserialize;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallyguard_dev::{LocalMesh, LocalOptions};
use tallyguard_ops::in_parallel;
use tallyguard_supervisor::node::NodeProcess;
use tempfile::TempDir;

/// What lies between the nodes.
pub enum Wiring {
    /// Nothing, so nothing can be cut.
    Direct,
    /// A proxy on each link.
    Proxied(Switchboard),
}

impl Wiring {
    /// Proxies that add no delay.
    pub fn cuttable() -> Self {
        Self::Proxied(Switchboard::new(|_, _| Duration::ZERO))
    }
}

/// What a killed node restarts on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeDisk {
    #[default]
    Kept,
    /// As it was at the last [`HostileMesh::remember_disks`].
    Old,
    Empty,
}

pub struct HostileMesh {
    mesh: LocalMesh,
    switchboard: Option<Arc<Switchboard>>,
    old_disks: Mutex<Vec<Snapshot>>,
}

/// A fault on one launch of a node. It ends when dropped.
#[must_use = "the fault ends when this is dropped"]
pub struct Affliction {
    process: Arc<NodeProcess>,
    cure: fn(&NodeProcess),
}

/// One more copy of a node. It dies when dropped, and its disk goes with it.
pub struct NodeClone {
    pub process: NodeProcess,
    _disk: TempDir,
}

impl HostileMesh {
    /// Founds a mesh, and remembers its newborn disks.
    pub fn found(mut options: LocalOptions, wiring: Wiring) -> Result<Self> {
        let switchboard = match wiring {
            Wiring::Direct => None,
            Wiring::Proxied(switchboard) => Some(wire_up(&mut options, switchboard)),
        };
        let mesh = LocalMesh::found(options)?;
        let hostile = Self { mesh, switchboard, old_disks: Mutex::default() };
        hostile.remember_disks()?;
        Ok(hostile)
    }

    /// Copies every node's disk, for [`NodeDisk::Old`].
    pub fn remember_disks(&self) -> Result<()> {
        let copies = self.nodes().iter().map(|node| Snapshot::of_dir(&node.data_dir));
        *self.old_disks.lock().unwrap() = copies.collect::<Result<_, _>>()?;
        Ok(())
    }

    /// The first cell's leader, as the nodes that answer see it.
    pub fn leader(&self) -> Result<usize> {
        let nodes = self.status()?.nodes;
        nodes.iter().position(|node| node.leader).context("the cell has no leader")
    }

    /// SIGKILL. The node stays down until [`Self::restart`].
    pub fn kill(&self, node: usize) {
        self.nodes()[node].kill();
    }

    /// Kills the node if it runs, and starts it on `disk`.
    pub fn restart(&self, node: usize, disk: NodeDisk) -> Result<()> {
        let seat = &self.nodes()[node];
        seat.kill();
        match disk {
            NodeDisk::Kept => {}
            NodeDisk::Old => self.old_disks.lock().unwrap()[node].swap_in(&seat.data_dir)?,
            NodeDisk::Empty => Snapshot::default().swap_in(&seat.data_dir)?,
        }
        seat.start()
    }

    /// Returns once that launch has gone, or has had 10 s. It must be a [`crate::test_node`].
    pub fn panic(&self, node: usize) -> Result<()> {
        let (process, began) = (self.process(node)?, std::time::Instant::now());
        crate::test_node::panic_now(&process)?;
        let runs = || self.nodes()[node].pid() == Some(process.enclave.pid());
        while runs() && began.elapsed() < Duration::from_secs(10) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// SIGSTOP, and later SIGCONT.
    pub fn pause(&self, node: usize) -> Result<Affliction> {
        let process = self.process(node)?;
        process.enclave.pause()?;
        Ok(Affliction { process, cure: |process| drop(process.enclave.resume()) })
    }

    /// Makes each of the node's syncs take `delay` longer. It must be a [`crate::test_node`].
    pub fn slow_disk(&self, node: usize, delay: Duration) -> Result<Affliction> {
        let process = self.process(node)?;
        delay_syncs(&process, delay)?;
        Ok(Affliction { process, cure: |process| drop(delay_syncs(process, Duration::ZERO)) })
    }

    /// Silently cuts `group` off from the other nodes. With `one_way` it still hears them.
    pub fn isolate(&self, group: &[usize], one_way: bool) -> Result<LinkFault> {
        let others = (0..self.nodes().len()).filter(|node| !group.contains(node));
        let outward = others.flat_map(|other| group.iter().map(move |&inside| (inside, other)));
        let inward = outward.clone().map(|(inside, other)| (other, inside)).filter(|_| !one_way);
        Ok(self.switchboard()?.cut(outward.chain(inward)))
    }

    /// The links between the nodes.
    pub fn switchboard(&self) -> Result<&Switchboard> {
        self.switchboard.as_deref().context("the mesh was wired directly")
    }

    /// Starts `count` more copies of a node at once, each on its own copy of the node's disk.
    pub fn clone_node(&self, node: usize, count: usize) -> Result<Vec<NodeClone>> {
        let seat = &self.nodes()[node];
        let snapshot = Snapshot::of_dir(&seat.data_dir)?;
        let clones = in_parallel(0..count, |_| {
            let disk = tempfile::Builder::new().prefix("clone-").tempdir_in(&self.dir().path)?;
            snapshot.restore(disk.path())?;
            Ok(NodeClone { process: seat.start_clone(disk.path())?, _disk: disk })
        });
        clones.into_iter().collect()
    }

    fn process(&self, node: usize) -> Result<Arc<NodeProcess>> {
        self.nodes()[node].process().with_context(|| format!("node {node} is not running"))
    }
}

/// Routes every peer link of the mesh in `options` through `switchboard`.
fn wire_up(options: &mut LocalOptions, switchboard: Switchboard) -> Arc<Switchboard> {
    let switchboard = Arc::new(switchboard);
    let board = switchboard.clone();
    options.detour = Some(Arc::new(move |from, to, real| {
        board.reroute(from, to, real).expect("loopback has a free port")
    }));
    switchboard
}

impl std::ops::Deref for HostileMesh {
    type Target = LocalMesh;

    fn deref(&self) -> &LocalMesh {
        &self.mesh
    }
}

impl Drop for Affliction {
    /// A node that has died meanwhile needs no cure.
    fn drop(&mut self) {
        (self.cure)(&self.process);
    }
}
