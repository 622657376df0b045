//! Two cells, two gateways and a host, set up as the manual says, and what their operator does.
//!
//! Each of the operator's longer commands is killed at a random moment, and then repeated or
//! abandoned. Meanwhile the manifests stay as they were first signed.

use crate::links::{Direction, Links, both_ways, one_way};
use crate::model::Program;
use crate::process::{Owned, Target, tallyguard, until};
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const CELLS: [&str; 2] = ["a", "b"];
/// Three vote, and one is a spare.
const SEATS: usize = 4;
const GATEWAY_PORTS: [u16; 2] = [7001, 7002];

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    KillGateway,
    FreezeGateway,
    KillAgent,
    LoseAVoterToTheSpare,
    FreezeMajorities,
    RevokeAStranger,
    MoveAndKillTheLeader,
    RecoverTheSourceOfAMove,
    RecoverTheDestinationOfAMove,
    HaltASurvivorAndRecover,
    AbandonARecovery,
    CutTheLeaderFromItsPeers,
    CutOneWayAtTheLeader,
    CutEveryLinkBetweenNodes,
    CutAnswersToTheGateways,
    CutTheAgentFromTheGateways,
}

impl Fault {
    pub const ALL: [Self; 16] = [
        Self::KillGateway,
        Self::FreezeGateway,
        Self::KillAgent,
        Self::LoseAVoterToTheSpare,
        Self::FreezeMajorities,
        Self::RevokeAStranger,
        Self::MoveAndKillTheLeader,
        Self::RecoverTheSourceOfAMove,
        Self::RecoverTheDestinationOfAMove,
        Self::HaltASurvivorAndRecover,
        Self::AbandonARecovery,
        Self::CutTheLeaderFromItsPeers,
        Self::CutOneWayAtTheLeader,
        Self::CutEveryLinkBetweenNodes,
        Self::CutAnswersToTheGateways,
        Self::CutTheAgentFromTheGateways,
    ];
}

pub struct Fleet {
    site: PathBuf,
    /// A loopback address that no other test has.
    address: String,
    rng: StdRng,
    services: BTreeMap<String, Owned>,
    links: Links,
    /// The cell that keeps the volumes, and the other.
    cells: [&'static str; 2],
    pub outages: Vec<Range<Instant>>,
    pub recoveries: Vec<Range<Instant>>,
}

impl Fleet {
    pub fn found(site: &Path, rng: StdRng) -> Self {
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let (site, address) = (site.into(), format!("127.{}.{middle}.{low}", 128 + high));
        let (services, links, outages, recoveries) = Default::default();
        let mut fleet =
            Self { site, address, rng, services, links, cells: CELLS, outages, recoveries };
        fleet.run("root new root.key");
        fleet.run("machine new-root platform.key");
        fleet.run("init --threshold 1 --root root.key.pub --platform-root platform.key.pub");
        fleet.run("signer new signing.key --serial 1");
        fleet.run("root sign signing.key.delegation --key root.key --yes");
        let config = fleet.config(None);
        fs::write(fleet.site.join("mesh/tallyguard.toml"), config).unwrap();
        for machine in CELLS.into_iter().flat_map(machines).chain(["host".into()]) {
            fleet.enrol(&machine);
            let words = format!("platform --kill-enclaves-on-exit --secrets {machine}.secrets");
            fleet.start(&format!("platform-{machine}"), &words);
        }
        for cell in CELLS {
            let image = env!("CARGO_BIN_EXE_tallyguard-node");
            fleet.run(&format!("cell define --cell {cell} --voters 3"));
            fleet.run(&format!("manifest node --cell {cell} --security-version 1 --image {image}"));
            machines(cell).for_each(|machine| fleet.start_node(&machine, "found"));
            fleet.run(&format!("cell propose --cell {cell}"));
            fleet.sign_proposal(cell);
            let install = format!("cell install --cell {cell}");
            fleet.cut_off(&install, |_| ());
            fleet.run(&install);
        }
        GATEWAY_PORTS.into_iter().for_each(|port| fleet.start_gateway(port));
        fleet.start_linked("agent", "agent");
        fleet.run("status --wait --timeout 90");
        fleet
    }

    /// The config of the service `reader`, or else of the operator, whose links are never cut.
    fn config(&mut self, reader: Option<&str>) -> String {
        let (links, host) = (&mut self.links, &self.address);
        let mut at = |service: &str, port: usize| match reader.filter(|it| *it != service) {
            Some(reader) => format!("\"{}\"", links.address(reader, service, host, port)),
            None => format!("\"{host}:{port}\""),
        };
        let gateways =
            GATEWAY_PORTS.map(|port| at(&format!("gateway-{port}"), port.into())).join(", ");
        let agent = format!("\"{host}:7000\"");
        let mut config =
            format!("machine = \"host\"\ngateways = [{gateways}]\n[agent]\nlisten = {agent}\n");
        for (cell, first_port) in CELLS.into_iter().zip([7100, 7200]) {
            config += &format!("[[cell]]\nname = \"{cell}\"\n");
            for (id, machine) in machines(cell).enumerate() {
                let [client, peer] = [0, 10].map(|kind| at(&machine, first_port + kind + id));
                let metrics = format!("\"{host}:{}\"", first_port + 20 + id);
                config += &format!(
                    "[[cell.seat]]\nid = {id}\nmachine = \"{machine}\"\nzone = \"zone-{id}\"\n\
                     client = {client}\npeer = {peer}\nmetrics = {metrics}\n"
                );
            }
        }
        config
    }

    /// Signs a new volume's one manifest, and includes the volume in every move.
    pub fn add_volume(&self, name: &str, program: Program, number: u64) {
        let sample = format!("{} -- enclave {}", env!("CARGO_BIN_EXE_tallyguard"), program.name());
        let image = program.other_build(number).map_or(sample, |words| words.join(" "));
        let program = program.name();
        let full = self.run(&format!("volume name {name} --cell {}", self.cells[0]));
        let full = full.trim();
        self.run(&format!(
            "manifest program --new --name {program} --security-version 1 --volume {full} \
             --out manifests --image {image}"
        ));
        let [from, to] = [full, name].map(|it| self.site.join(format!("manifests/{it}.manifest")));
        fs::rename(from, to).unwrap();
        let list = self.site.join("volumes.txt");
        fs::write(&list, fs::read_to_string(&list).unwrap_or_default() + full + "\n").unwrap();
    }

    /// Returns once both cells are healthy again.
    pub fn suffer(&mut self, fault: Fault) {
        self.dawdle(1000);
        println!("{fault:?}");
        let ([home, other], port) = (self.cells, GATEWAY_PORTS[self.rng.random_range(0..2)]);
        let voters = self.voters(home);
        let nodes = Vec::from_iter(CELLS.into_iter().flat_map(machines));
        let gateways = GATEWAY_PORTS.map(|port| format!("gateway-{port}"));
        match fault {
            Fault::KillGateway => {
                self.services.remove(&format!("gateway-{port}"));
                self.dawdle(1000);
                self.start_gateway(port);
            }
            Fault::FreezeGateway => {
                let gateway = self.service(&format!("gateway-{port}"));
                gateway.freeze();
                self.dawdle(2000);
                gateway.thaw();
            }
            Fault::KillAgent => self.start_linked("agent", "agent"),
            Fault::LoseAVoterToTheSpare => {
                let lost = &voters[self.rng.random_range(0..3)];
                self.stop_node(lost);
                until("the spare votes", || {
                    Some(()).filter(|()| !self.voters(home).contains(lost))
                });
                self.start_node(lost, "join");
            }
            Fault::FreezeMajorities => {
                let others = self.voters(other);
                let majorities = voters[1..].iter().chain(&others[..2]);
                let frozen: Vec<_> = majorities.filter_map(|it| self.enclave(it)).collect();
                assert_eq!(frozen.len(), 4);
                frozen.iter().for_each(Target::freeze);
                let from = Instant::now();
                std::thread::sleep(crate::mesh::OUTAGE);
                self.outages.push(from..Instant::now());
                frozen.iter().for_each(Target::thaw);
            }
            Fault::RevokeAStranger => {
                let machine = format!("stranger-{}", self.rng.random::<u32>());
                self.enrol(&machine);
                let order = format!("order revoke-machine {machine} --yes");
                self.cut_off(&order, |fleet| fleet.start_node(&voters[0], "join"));
                self.run(&order);
            }
            Fault::MoveAndKillTheLeader => {
                self.move_volumes(|fleet| fleet.start_node(&voters[0], "join"));
            }
            Fault::RecoverTheSourceOfAMove => self.move_volumes(|it| it.recover(home, 0)),
            Fault::RecoverTheDestinationOfAMove => self.move_volumes(|it| it.recover(other, 0)),
            Fault::HaltASurvivorAndRecover => {
                let survivor = &voters[self.rng.random_range(0..3)];
                machines(home).filter(|it| it != survivor).for_each(|it| self.stop_node(&it));
                let halt = format!("recover halt --cell {home} --timeout 1");
                self.command(&halt).output().unwrap();
                self.recover(home, 0);
            }
            Fault::AbandonARecovery => self.recover(home, 2),
            // Programs still reach the old leader, while the others elect a new one.
            Fault::CutTheLeaderFromItsPeers => self.cut(both_ways(&voters[..1], &nodes), false),
            Fault::CutOneWayAtTheLeader => {
                self.cut(one_way(&voters[..1], &nodes), false);
                let leader = &self.voters(home)[..1];
                self.cut(one_way(&nodes, leader), false);
            }
            Fault::CutEveryLinkBetweenNodes => self.cut(one_way(&nodes, &nodes), true),
            // Writes land, and their acks come after the programs have given up.
            Fault::CutAnswersToTheGateways => self.cut(one_way(&nodes, &gateways), true),
            Fault::CutTheAgentFromTheGateways => {
                self.cut(both_ways(&["agent".into()], &gateways), true);
            }
        }
        self.run("status --wait --timeout 90");
    }

    fn cut(&mut self, directions: BTreeSet<Direction>, is_outage: bool) {
        self.links.while_cut(directions, || {
            let from = Instant::now();
            std::thread::sleep(crate::mesh::OUTAGE);
            self.outages.extend(is_outage.then(|| from..Instant::now()));
        });
    }

    fn move_volumes(&mut self, mishap: impl FnOnce(&mut Self)) {
        let order = format!("order move --volumes volumes.txt --to {}", self.cells[1]);
        self.cut_off(&order, mishap);
        self.run(&order);
        self.cells.reverse();
    }

    /// Cuts the cell's power, gives up on this many recoveries, and sees the next one through.
    fn recover(&mut self, cell: &str, abandoned: usize) {
        let (began, apply) = (Instant::now(), format!("recover apply --cell {cell}"));
        for attempt in 0..=abandoned {
            let enclaves: Vec<_> = machines(cell).filter_map(|it| self.enclave(&it)).collect();
            enclaves.iter().for_each(Target::freeze);
            machines(cell).for_each(|machine| self.stop_node(&machine));
            // With no node to ask, this only makes current a successor that has been confirmed.
            self.command(&format!("recover plan --cell {cell} --timeout 0.01")).output().unwrap();
            machines(cell).for_each(|machine| self.start_node(&machine, "recover"));
            self.run(&format!("recover plan --cell {cell}"));
            self.sign_proposal(cell);
            self.cut_off(&apply, |_| ());
            if attempt == abandoned || self.rng.random() {
                let opening = self.command(&apply).output().unwrap();
                assert_eq!(opening.status.code(), Some(6), "{opening:?}");
                self.run(&format!(
                    "root sign mesh/cells/{cell}/confirmation.json --key root.key --yes"
                ));
                self.cut_off(&apply, |_| ());
            }
        }
        self.run(&apply);
        self.recoveries.push(began..Instant::now());
    }

    /// Starts a command, lets `mishap` happen at a random step of it, and kills it.
    fn cut_off(&mut self, words: &str, mishap: impl FnOnce(&mut Self)) {
        let mut command = self.command(words);
        let command = Owned(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        let span = 8 << self.rng.random_range(0..7);
        self.dawdle(span);
        drop(command);
        mishap(self);
    }

    /// The machines of the cell's voters, the leader's first.
    fn voters(&self, cell: &str) -> Vec<String> {
        until("the cell has three voters", || {
            let status: Value = serde_json::from_str(&self.run("status --json")).unwrap();
            let nodes = status["nodes"].as_array().unwrap().iter();
            let mut voters: Vec<_> =
                nodes.filter(|it| it["cell"] == cell && it["state"] == "voter").collect();
            voters.sort_by_key(|node| node["leader"] != true);
            let machine = |node: &&Value| format!("{cell}-{}", node["seat"]);
            (voters.len() == 3).then(|| voters.iter().map(machine).collect())
        })
    }

    /// The node that runs on this machine, which is its platform's one child.
    fn enclave(&self, machine: &str) -> Option<Target> {
        self.service(&format!("platform-{machine}")).last_descendant()
    }

    fn stop_node(&mut self, machine: &str) {
        let enclave = self.enclave(machine);
        self.services.remove(machine);
        enclave.iter().for_each(Target::kill);
        until("the node has gone", || self.enclave(machine).is_none().then_some(()));
    }

    fn start_node(&mut self, machine: &str, purpose: &str) {
        self.stop_node(machine);
        let words = format!("node --machine {machine} --data-dir {machine}.data --start {purpose}");
        self.start_linked(machine, &words);
    }

    fn start_gateway(&mut self, port: u16) {
        let words = format!("gateway --listen {}:{port}", self.address);
        self.start_linked(&format!("gateway-{port}"), &words);
    }

    /// Starts a service on its own view of the mesh directory, in which only the config differs.
    fn start_linked(&mut self, name: &str, words: &str) {
        let view = self.site.join(format!("{name}.mesh"));
        if !view.exists() {
            fs::create_dir(&view).unwrap();
            for entry in fs::read_dir(self.site.join("mesh")).unwrap().map(Result::unwrap) {
                match view.join(entry.file_name()) {
                    path if path.ends_with("tallyguard.toml") => {
                        fs::write(path, self.config(Some(name))).unwrap()
                    }
                    path => std::os::unix::fs::symlink(entry.path(), path).unwrap(),
                }
            }
        }
        self.start(name, &format!("{words} --mesh {name}.mesh"));
    }

    /// Kills the service if it runs, and starts it.
    fn start(&mut self, name: &str, words: &str) {
        self.services.remove(name);
        let log = self.site.join(format!("{name}.log"));
        let stderr = File::options().create(true).append(true).open(&log).unwrap();
        let mut service =
            Owned(self.command(words).stdout(Stdio::piped()).stderr(stderr).spawn().unwrap());
        let mut lines = BufReader::new(service.0.stdout.as_mut().unwrap()).lines();
        let is_ready = lines.any(|line| line.unwrap().starts_with("ready"));
        assert!(is_ready, "{words}: {}", fs::read_to_string(log).unwrap());
        self.services.insert(name.into(), service);
    }

    fn service(&self, name: &str) -> Target {
        Target::with_pid(self.services[name].0.id().into()).unwrap()
    }

    fn enrol(&self, machine: &str) {
        self.run(&format!(
            "machine enrol {machine} --platform-root platform.key --out {machine}.secrets"
        ));
    }

    fn sign_proposal(&self, cell: &str) {
        self.run(&format!("root sign mesh/cells/{cell}/proposal.json --key root.key --yes"));
    }

    #[track_caller]
    fn run(&self, words: &str) -> String {
        let output = self.command(words).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(output.status.success(), "{words}: {stdout}{stderr}");
        stdout
    }

    fn command(&self, words: &str) -> Command {
        let mut command = tallyguard(&words.split(' ').collect::<Vec<_>>());
        command.envs([("TALLYGUARD_MESH", "mesh"), ("TALLYGUARD_SIGNING_KEY", "signing.key")]);
        command.current_dir(&self.site).stdin(Stdio::null());
        command
    }

    fn dawdle(&mut self, most_millis: u64) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..most_millis)));
    }
}

fn machines(cell: &str) -> impl Iterator<Item = String> {
    (0..SEATS).map(move |seat| format!("{cell}-{seat}"))
}
