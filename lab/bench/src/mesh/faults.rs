//! Faults of nodes and gateways: whom each takes, and what it does to them. Each runs on a thread of its own.

use super::OwnMesh;
use crate::site;
use crate::workload::{FaultKind, Target, Workload};
use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};
use tallyguard_adversary::mesh::NodeDisk;
use tallyguard_ops::in_parallel;
use tallyguard_ops::supervisor::FirstLaunch;
use tallyguard_protocol::status::SeatState;

const POLL: Duration = Duration::from_millis(5);
/// How long a fault that wants the leader waits for there to be one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that has not rejoined by then is reported as having taken this long.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(20);

impl OwnMesh {
    /// Carries out the part of a fault that concerns the mesh, and returns the slowest rejoin.
    /// `last` returns when the fault should end.
    pub fn inflict(
        &self,
        workload: &Workload,
        number: usize,
        kind: FaultKind,
        last: impl Fn() + Sync,
    ) -> Result<Duration> {
        self.cores.enter()?;
        std::thread::scope(|scope| {
            let gateways = scope.spawn(|| self.afflict_gateways(workload, number, kind, &last));
            let rejoin = self.inflict_on_nodes(workload, number, kind, &last);
            gateways.join().expect("a fault does not panic").and(rejoin)
        })
    }

    /// Kills every node, and recovers the cell from their disks once `last` has returned.
    pub fn cut_power_and_recover(&self, last: impl Fn(), before_apply: impl Fn()) -> Result<()> {
        self.cores.enter()?;
        self.read_usage();
        tracing::info!("cell-recovery takes every node");
        self.hostile.cut_power()?;
        last();
        let purpose = FirstLaunch::Recover(Box::new(self.hostile.cell().charter()?));
        let started = in_parallel(self.hostile.nodes(), |node| node.start_to(purpose.clone()));
        started.into_iter().collect::<Result<()>>()?;
        self.hostile.plan_and_sign()?;
        tracing::info!("applying the plan");
        before_apply();
        self.hostile.apply().map(drop)
    }

    fn afflict_gateways(
        &self,
        workload: &Workload,
        number: usize,
        kind: FaultKind,
        last: impl Fn(),
    ) -> Result<()> {
        let holds = || self.gateway_holds.lock().expect("no holder of the lock panics");
        let mut victims: Vec<usize> = (0..self.gateways.len()).collect();
        let mut held = holds();
        match (kind, kind.gateways()) {
            (FaultKind::ZoneOutage { zone, .. }, _) => {
                victims.retain(|&gateway| workload.zone_of(gateway) == zone);
            }
            (_, Some(count)) => {
                victims.shuffle(&mut workload.rng("gateways", number));
                victims.retain(|&gateway| held[gateway] == 0);
                victims.truncate(count);
            }
            _ => return Ok(()),
        }
        victims.iter().for_each(|&gateway| held[gateway] += 1);
        drop(held);
        tracing::info!("{} takes gateways {victims:?}", kind.name());
        let gateways = || victims.iter().map(|&gateway| &self.gateways[gateway]);
        if let FaultKind::GatewayPause { .. } = kind {
            gateways().try_for_each(|gateway| gateway.signal(Signal::STOP))?;
            last();
            gateways().try_for_each(|gateway| gateway.signal(Signal::CONT))?;
        } else {
            self.read_usage();
            in_parallel(gateways(), |gateway| gateway.kill());
            last();
        }
        // Of faults that overlap, the last to end restarts the gateway.
        victims.into_iter().try_for_each(|gateway| {
            let mut held = holds();
            held[gateway] -= 1;
            if held[gateway] == 0 { self.gateways[gateway].start() } else { Ok(()) }
        })
    }

    fn inflict_on_nodes(
        &self,
        workload: &Workload,
        number: usize,
        kind: FaultKind,
        last: impl Fn(),
    ) -> Result<Duration> {
        let victims = match (kind, kind.nodes()) {
            (FaultKind::ZoneOutage { zone, .. }, _) => {
                let in_zone = |&node: &usize| workload.zone_of(self.numbers[node]) == zone;
                self.hold((0..self.numbers.len()).filter(in_zone), usize::MAX, true)
            }
            (_, Some((target, count))) => self.choose(workload, number, target, count),
            _ => return Ok(Duration::ZERO),
        };
        let named: Vec<usize> = victims.iter().map(|&node| self.numbers[node]).collect();
        tracing::info!("{} takes nodes {named:?}", kind.name());
        let rejoin = self.afflict(&victims, kind, last);
        victims.iter().for_each(|&node| self.holds()[node] -= 1);
        rejoin
    }

    fn afflict(&self, victims: &[usize], kind: FaultKind, last: impl Fn()) -> Result<Duration> {
        let mesh = &self.hostile;
        // A fault by number may find its node dead already.
        let running = || victims.iter().copied().filter(|&node| mesh.nodes()[node].pid().is_some());
        match kind {
            FaultKind::NodeKill { disk, .. } => return self.kill_and_restart(victims, disk, last),
            FaultKind::ZoneOutage { .. } => {
                return self.kill_and_restart(victims, NodeDisk::Kept, last);
            }
            FaultKind::NodePause { .. } => {
                let _paused = running().map(|node| mesh.pause(node)).collect::<Result<Vec<_>>>()?;
                last();
            }
            FaultKind::NodeSlowDisk { delay_ms, .. } => {
                let slowed = running().map(|node| mesh.slow_disk(node, delay_ms.0));
                let _slowed = slowed.collect::<Result<Vec<_>>>()?;
                last();
            }
            FaultKind::NodeIsolate { one_way, .. } => {
                let _cut = mesh.isolate(victims, one_way)?;
                last();
            }
            FaultKind::NodeClone { count, .. } if !victims.is_empty() => {
                let clones = mesh.clone_node(victims[0], count)?;
                let pids: Vec<u32> =
                    clones.iter().map(|clone| clone.process.enclave.pid()).collect();
                self.usage().clones.extend(&pids);
                last();
                self.read_usage();
                self.usage().clones.retain(|pid| !pids.contains(pid));
            }
            _ => {}
        }
        Ok(Duration::ZERO)
    }

    fn kill_and_restart(
        &self,
        victims: &[usize],
        disk: NodeDisk,
        last: impl Fn(),
    ) -> Result<Duration> {
        self.read_usage();
        in_parallel(victims, |&node| self.hostile.kill(node));
        last();
        let rejoins = in_parallel(victims, |&node| {
            let began = Instant::now();
            self.hostile.restart(node, disk)?;
            while !self.has_its_place(node) && began.elapsed() < REJOIN_TIMEOUT {
                std::thread::sleep(POLL);
            }
            Ok(began.elapsed())
        });
        rejoins
            .into_iter()
            .try_fold(Duration::ZERO, |slowest, rejoin: Result<_>| Ok(slowest.max(rejoin?)))
    }

    fn has_its_place(&self, node: usize) -> bool {
        let status = site::status(&self.address(node));
        status.is_some_and(|it| matches!(it.state, SeatState::Voter | SeatState::Spare))
    }

    fn address(&self, node: usize) -> String {
        self.hostile.nodes()[node].addresses.client.to_string()
    }

    fn choose(
        &self,
        workload: &Workload,
        number: usize,
        target: Target,
        count: usize,
    ) -> Vec<usize> {
        let all = self.numbers.len();
        let mut shuffled: Vec<usize> = (0..all).collect();
        shuffled.shuffle(&mut workload.rng("nodes", number));
        match target {
            Target::Number(first) => {
                let index = |number| self.numbers.iter().position(|&it| it == number % all);
                self.hold((first..first + count).filter_map(index), count, true)
            }
            Target::Any => self.hold(shuffled, count, false),
            Target::Leader | Target::Follower => {
                let (leader, voters) = self.first_cell();
                shuffled.retain(|&node| voters.contains(&node) && Some(node) != leader);
                let leader = leader.filter(|_| target == Target::Leader);
                self.hold(leader.into_iter().chain(shuffled), count, false)
            }
        }
    }

    /// Its leader and its voters, as the nodes that no fault holds see them.
    fn first_cell(&self) -> (Option<usize>, Vec<usize>) {
        let began = Instant::now();
        loop {
            let is_free =
                |&node: &usize| self.hostile.nodes()[node].cell == 0 && self.holds()[node] == 0;
            let free: Vec<usize> = (0..self.numbers.len()).filter(is_free).collect();
            let statuses =
                site::statuses(&free.iter().map(|&node| self.address(node)).collect::<Vec<_>>());
            let leader = site::leader_among(&statuses).map(|at| free[at]);
            // A leader that another fault holds, as a slow disk may, is known but passed over.
            let is_led = statuses.iter().flatten().all(|status| status.leader.is_some());
            if leader.is_some() || is_led || began.elapsed() > ELECTION_TIMEOUT {
                let votes = |at: &usize| {
                    statuses[*at].as_ref().is_some_and(|it| it.state == SeatState::Voter)
                };
                return (leader, (0..free.len()).filter(votes).map(|at| free[at]).collect());
            }
            std::thread::sleep(POLL);
        }
    }

    /// Takes the first `count` candidates. Unless `regardless`, it passes over those that are held.
    fn hold(
        &self,
        candidates: impl IntoIterator<Item = usize>,
        count: usize,
        regardless: bool,
    ) -> Vec<usize> {
        let mut holds = self.holds();
        let free = candidates.into_iter().filter(|&node| regardless || holds[node] == 0);
        let victims: Vec<usize> = free.take(count).collect();
        victims.iter().for_each(|&node| holds[node] += 1);
        victims
    }

    fn holds(&self) -> MutexGuard<'_, Vec<usize>> {
        self.holds.lock().expect("no holder of the lock panics")
    }
}
