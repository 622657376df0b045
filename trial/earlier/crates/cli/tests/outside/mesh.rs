//! A `tallyguard dev` mesh of five nodes, and what befalls it.

use crate::disks::Image;
use crate::process::{Owned, Target, tallyguard, until};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// Longer than the programs' timeout.
pub const OUTAGE: Duration = Duration::from_millis(2500);

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    KillLeader,
    RestartTwoOnOldDisks,
    RestartTwoOnEmptyDisks,
    FreezeLeader,
    KillOneAndFreezeTwo,
    FreezeMajorityWithLeader,
    FreezeMajorityAroundLeader,
    RestartMajority,
    StopEverythingDuringASwap,
}

impl Fault {
    pub const ALL: [Self; 9] = [
        Self::KillLeader,
        Self::RestartTwoOnOldDisks,
        Self::RestartTwoOnEmptyDisks,
        Self::FreezeLeader,
        Self::KillOneAndFreezeTwo,
        Self::FreezeMajorityWithLeader,
        Self::FreezeMajorityAroundLeader,
        Self::RestartMajority,
        Self::StopEverythingDuringASwap,
    ];
}

struct Node {
    process: Target,
    member: Value,
    data_dir: PathBuf,
}

pub struct Mesh {
    site: PathBuf,
    dev: Owned,
    rng: StdRng,
    /// Each node's disk as it was before the last fault.
    backups: Vec<(PathBuf, Image)>,
    /// No member that has died may ever vote again.
    dead: Vec<Value>,
    pub outages: Vec<Range<Instant>>,
    pub recoveries: Vec<Range<Instant>>,
}

impl Mesh {
    pub fn found(site: &Path, rng: StdRng) -> Self {
        let dev = await_ready(&mut dev(site));
        let mut mesh = Self {
            site: site.into(),
            dev,
            rng,
            backups: vec![],
            dead: vec![],
            outages: vec![],
            recoveries: vec![],
        };
        mesh.backups = back_up(&mesh.await_health());
        mesh
    }

    /// Returns once the mesh is healthy again, which only a lost majority needs help for.
    pub fn suffer(&mut self, fault: Fault) {
        self.dawdle(1000);
        let nodes = self.await_health();
        let backups = back_up(&nodes);
        println!("{fault:?}");
        let from = self.rng.random_range(0..2);
        match fault {
            Fault::KillLeader => self.kill(&nodes[0]),
            Fault::RestartTwoOnOldDisks => self.restart_on(&nodes[from..][..2], true),
            Fault::RestartTwoOnEmptyDisks => self.restart_on(&nodes[from..][..2], false),
            Fault::FreezeLeader => while_frozen(&nodes[..1], || self.dawdle(2000)),
            Fault::KillOneAndFreezeTwo => {
                self.kill(&nodes[from]);
                self.dawdle(100);
                while_frozen(&nodes[from + 1..][..2], || self.dawdle(1000));
            }
            Fault::FreezeMajorityWithLeader => while_frozen(&nodes[..3], || self.note_outage()),
            Fault::FreezeMajorityAroundLeader => while_frozen(&nodes[2..], || self.note_outage()),
            Fault::RestartMajority => {
                let majority = &nodes[from..][..3];
                while_frozen(majority, || majority.iter().for_each(|node| self.kill(node)));
                self.note_outage();
                assert_eq!(self.status()["healthy"], false);
                self.stop_and_recover();
            }
            Fault::StopEverythingDuringASwap => {
                self.kill(&nodes[from]);
                self.dawdle(300);
                self.stop_and_recover();
            }
        }
        self.await_health();
        self.backups = backups;
    }

    /// The second node dies while the first may still be joining.
    fn restart_on(&mut self, nodes: &[Node], old_disks: bool) {
        for node in nodes {
            let backup = self.backups.iter().find(|(dir, _)| old_disks && *dir == node.data_dir);
            node.process.freeze();
            backup.map_or(&Image::default(), |(_, image)| image).write_over(&node.data_dir);
            self.kill(node);
            self.dawdle(200);
        }
    }

    fn kill(&mut self, node: &Node) {
        node.process.kill();
        self.dead.push(node.member.clone());
    }

    fn note_outage(&mut self) {
        let from = Instant::now();
        std::thread::sleep(OUTAGE);
        self.outages.push(from..Instant::now());
    }

    fn stop_and_recover(&mut self) {
        let identity = self.status()["mesh_id"].clone();
        let stopped = Instant::now();
        kill_process(Pid::from_child(&self.dev.0), Signal::TERM).unwrap();
        until("dev stops", || self.dev.0.try_wait().unwrap());

        let refusal = dev(&self.site).output().unwrap();
        assert_eq!(refusal.status.code(), Some(3));
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("--recover"));
        self.dev = await_ready(dev(&self.site).arg("--recover"));
        self.recoveries.push(stopped..Instant::now());
        assert_ne!(self.status()["mesh_id"], identity);
    }

    /// Gives the leader, and then the others in any order.
    fn await_health(&mut self) -> Vec<Node> {
        until("the mesh heals", || {
            let status = self.status();
            let mut nodes = status["nodes"].as_array().unwrap().clone();
            nodes.shuffle(&mut self.rng);
            nodes.sort_by_key(|node| node["leader"] != true);
            let votes = |it: &Value| it["state"] == "voter" && !self.dead.contains(&it["member"]);
            if status["healthy"] != true || nodes[0]["leader"] != true || !nodes.iter().all(votes) {
                return None;
            }
            let found = |json: &Value| {
                let (member, data_dir) =
                    (json["member"].clone(), json["data_dir"].as_str()?.into());
                Some(Node { process: Target::named_in(json)?, member, data_dir })
            };
            nodes.iter().map(found).collect()
        })
    }

    fn status(&self) -> Value {
        let mut command = tallyguard(&["status", "--mesh", "mesh", "--json"]);
        serde_json::from_slice(&command.current_dir(&self.site).output().unwrap().stdout).unwrap()
    }

    fn dawdle(&mut self, most_millis: u64) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..most_millis)));
    }
}

fn dev(site: &Path) -> Command {
    let mut command = tallyguard(&["dev", "--dir", "mesh"]);
    command.current_dir(site);
    command
}

fn await_ready(command: &mut Command) -> Owned {
    let mut dev = Owned(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let mut lines = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("ready")), "{command:?} failed");
    dev
}

fn back_up(nodes: &[Node]) -> Vec<(PathBuf, Image)> {
    nodes.iter().map(|node| (node.data_dir.clone(), Image::of(&node.data_dir))).collect()
}

fn while_frozen(nodes: &[Node], meanwhile: impl FnOnce()) {
    nodes.iter().for_each(|node| node.process.freeze());
    meanwhile();
    nodes.iter().for_each(|node| node.process.thaw());
}
