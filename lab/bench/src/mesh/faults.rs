//! Faults of nodes and gateways: what each does to its victims. Each runs on a thread of its own.

use super::victims::Scope;
use super::{OwnMesh, Span};
use crate::site;
use crate::workload::{Fault, FaultKind, Workload};
use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tallyguard_control::settings::EXIT_REPLACED;
use tallyguard_ops::in_parallel;
use tallyguard_protocol::status::SeatState;

pub(super) const POLL: Duration = Duration::from_millis(5);
/// A node that has not rejoined by then is reported as having taken this long.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(20);

impl OwnMesh {
    /// Carries out the part of a fault that concerns the mesh, and returns the slowest rejoin.
    pub fn inflict(
        &self,
        workload: &Workload,
        number: usize,
        fault: &Fault,
        span: &Span,
    ) -> Result<Duration> {
        self.cores.enter()?;
        std::thread::scope(|scope| {
            let gateways =
                scope.spawn(|| self.afflict_gateways(workload, number, fault.kind, span));
            let rejoin = self.inflict_on_nodes(workload, number, fault, span);
            gateways.join().expect("a fault does not panic").and(rejoin)
        })
    }

    /// Kills a cell's nodes, and recovers it from their disks once `span` is over.
    pub fn cut_power_and_recover(
        &self,
        cell: usize,
        span: &Span,
        before_apply: impl Fn(),
    ) -> Result<()> {
        self.cores.enter()?;
        let nodes = self.hostile.nodes();
        let of_cell = (0..nodes.len()).filter(|&node| nodes[node].cell == cell);
        let victims = self.hold(of_cell, usize::MAX, true);
        self.recovering().insert(cell);
        self.note_kills(victims.nodes.iter().copied());
        tracing::info!("cell-recovery takes every node of cell {cell}");
        self.hostile.cut_power_of(cell)?;
        span.wait_out();
        self.hostile.recover_in_place(cell, || {
            tracing::info!("applying the plan");
            before_apply();
        })?;
        self.recovering().remove(&cell);
        Ok(())
    }

    fn recovering(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.recovering.lock().expect("no holder of the lock panics")
    }

    /// Those of `nodes` that no recovery has taken over.
    fn outside_recoveries(&self, nodes: &[usize]) -> Vec<usize> {
        let is_free = |&node: &usize| !self.recovering().contains(&self.hostile.nodes()[node].cell);
        nodes.iter().copied().filter(is_free).collect()
    }

    fn afflict_gateways(
        &self,
        workload: &Workload,
        number: usize,
        kind: FaultKind,
        span: &Span,
    ) -> Result<()> {
        let holds = || self.gateway_holds.lock().expect("no holder of the lock panics");
        let mut victims: Vec<usize> = (0..self.gateways.len()).collect();
        let mut held = holds();
        match (kind.lost_zone(), kind.gateways()) {
            (Some(zone), _) => {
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
            let signal = |signal| gateways().try_for_each(|gateway| gateway.signal(signal));
            span.drive(Duration::MAX, |_, is_on| {
                signal(if is_on { Signal::STOP } else { Signal::CONT })
            })?;
            signal(Signal::CONT)?;
        } else {
            self.read_usage();
            in_parallel(gateways(), |gateway| gateway.kill());
            span.wait_out();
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
        &Fault { kind, cell, .. }: &Fault,
        span: &Span,
    ) -> Result<Duration> {
        let scope = Scope { workload, number, cell };
        let victims = match (kind, kind.nodes()) {
            _ if let Some(zone) = kind.lost_zone() => {
                let in_zone = |&node: &usize| workload.zone_of(self.numbers[node]) == zone;
                self.hold(self.nodes_in(scope).into_iter().filter(in_zone), usize::MAX, true)
            }
            (FaultKind::LinkFault(fault), _) => {
                return self.impair_links(scope, fault, span).map(|()| Duration::ZERO);
            }
            (_, Some(wanted)) => self.choose(scope, wanted, &[]),
            _ => return Ok(Duration::ZERO),
        };
        tracing::info!("{} takes nodes {:?}", kind.name(), self.numbers_of(&victims.nodes));
        self.afflict(&self.outside_recoveries(&victims.nodes), kind, span)
    }

    fn afflict(&self, victims: &[usize], kind: FaultKind, span: &Span) -> Result<Duration> {
        let mesh = &self.hostile;
        // A fault by number may find its node dead already.
        let running = || victims.iter().copied().filter(|&node| mesh.nodes()[node].pid().is_some());
        if let Some(disk) = kind.restart_disk() {
            self.note_kills(victims.iter().copied());
            let ends = in_parallel(victims, |&node| match kind {
                FaultKind::NodeStop { .. } => mesh.nodes()[node].stop(),
                _ => {
                    mesh.kill(node);
                    Ok(())
                }
            });
            ends.into_iter().collect::<Result<()>>()?;
            span.wait_out();
            return self
                .restart(&self.outside_recoveries(victims), |node| mesh.restart(node, disk));
        }
        match kind {
            FaultKind::NodePanic { .. } => {
                let victims = Vec::from_iter(running());
                let pids = Vec::from_iter(victims.iter().filter_map(|&it| mesh.nodes()[it].pid()));
                self.usage().panicked.extend(pids);
                return self.restart(&victims, |node| mesh.panic(node));
            }
            FaultKind::NodePause { .. } => {
                let _paused = running().map(|node| mesh.pause(node)).collect::<Result<Vec<_>>>()?;
                span.wait_out();
            }
            FaultKind::NodeSlowDisk { delay_ms, .. } => {
                let slowed = running().map(|node| mesh.slow_disk(node, delay_ms.0));
                let _slowed = slowed.collect::<Result<Vec<_>>>()?;
                span.wait_out();
            }
            FaultKind::NodeIsolate { one_way, .. } => {
                let _cut = mesh.isolate(victims, one_way)?;
                span.wait_out();
            }
            FaultKind::NodeClone { count, .. } if !victims.is_empty() => {
                let clones = mesh.clone_node(victims[0], count)?;
                let pids: Vec<u32> =
                    clones.iter().map(|clone| clone.process.enclave.pid()).collect();
                self.usage().clones.extend(&pids);
                span.wait_out();
                self.read_usage();
                self.usage().clones.retain(|pid| !pids.contains(pid));
                for clone in &clones {
                    let exit = clone.process.enclave.try_wait()?;
                    if exit.is_some_and(|exit| exit.code() != Some(EXIT_REPLACED.into())) {
                        self.crashed_clones.fetch_add(1, Relaxed);
                    }
                }
            }
            _ => {}
        }
        Ok(Duration::ZERO)
    }

    fn restart(
        &self,
        victims: &[usize],
        how: impl Fn(usize) -> Result<()> + Sync,
    ) -> Result<Duration> {
        let rejoins = in_parallel(victims, |&node| {
            let began = Instant::now();
            how(node)?;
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

    pub(super) fn address(&self, node: usize) -> String {
        self.hostile.nodes()[node].addresses.client.to_string()
    }
}
