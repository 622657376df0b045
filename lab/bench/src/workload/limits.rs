//! Values that parse, but that no run could follow.

use super::{Burst, Fault, FaultKind, LinkFault, Peers, Seconds, SlowDisk, Target, Workload};
use crate::report::Report;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;
use tallyguard_protocol::cell::{MAX_VOLUMES, VOTER_COUNTS};
use tallyguard_protocol::group::COPIES;

const MAX_NODES: usize = 256;
const MAX_GATEWAYS_TAKEN: usize = 64;
const MAX_PROGRAMS: usize = 10_000_000;
const MAX_CLONES: usize = 1_000;
const MAX_RATE: f64 = 1e8;
const MAX_SKEW: f64 = 100.0;
const SHORTEST_FLAP: Duration = Duration::from_millis(1);
const MAX_VALUE: usize = 1 << 20;

/// Which table of the file holds a key.
#[derive(Debug, Clone, Copy)]
pub(super) enum Place {
    Top,
    Table(&'static str),
    Item(&'static str, usize),
}

pub(super) struct Impossible {
    pub place: Place,
    pub key: String,
    pub problem: String,
}

type Checked = Result<(), Impossible>;

impl Place {
    fn require(self, key: &str, holds: bool, problem: impl Display) -> Checked {
        let impossible =
            || Impossible { place: self, key: key.into(), problem: problem.to_string() };
        holds.then_some(()).ok_or_else(impossible)
    }

    fn within<T: PartialOrd + Display>(
        self,
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Checked {
        let problem = format!("must be from {} to {}, not {value}", range.start(), range.end());
        self.require(key, range.contains(&value), problem)
    }

    fn rates(self, writes: f64, reads: f64) -> Checked {
        self.within("writes_per_s", writes, 0.0..=MAX_RATE)?;
        self.within("reads_per_s", reads, 0.0..=MAX_RATE)
    }

    fn starts_in_run(self, at: Seconds, workload: &Workload) -> Checked {
        let problem = format!("must not be past the run's end, at {:?}", workload.duration_s.0);
        self.require("at_s", at.0 <= workload.duration_s.0, problem)
    }
}

pub(super) fn check(workload: &Workload) -> Checked {
    Place::Top.require("duration_s", !workload.duration_s.0.is_zero(), "must be above 0")?;
    mesh(workload)?;
    fleet(workload)?;
    let (place, traffic) = (Place::Table("traffic"), &workload.traffic);
    place.rates(traffic.writes_per_s, traffic.reads_per_s)?;
    place.within("zipf", traffic.zipf, 0.0..=MAX_SKEW)?;
    place.within("key_zipf", traffic.key_zipf, 0.0..=MAX_SKEW)?;
    for (field, &bound) in &workload.expect {
        let place = Place::Table("expect");
        place.require(
            field,
            Report::default().figure(field).is_some(),
            "is no figure of the report",
        )?;
        place.require(field, bound >= 0.0, "must be 0 or more")?;
    }
    for (index, one) in workload.bursts.iter().enumerate() {
        burst(Place::Item("burst", index), one, workload)?;
    }
    let mut faults = workload.faults.iter().enumerate();
    faults.try_for_each(|(index, one)| fault(Place::Item("fault", index), one, workload))
}

fn mesh(Workload { mesh, .. }: &Workload) -> Checked {
    let place = Place::Table("mesh");
    let possible = VOTER_COUNTS.iter().any(|&count| usize::from(count) == mesh.replicas);
    place.require("replicas", possible, format!("must be 3, 5 or 7, not {}", mesh.replicas))?;
    place.within("nodes", mesh.nodes, mesh.replicas..=MAX_NODES)?;
    place.within("dormant_volumes", mesh.dormant_volumes, 0..=MAX_VOLUMES as usize)?;
    place.within("zones", mesh.zones, 1..=MAX_NODES)
}

fn fleet(Workload { fleet, mesh, .. }: &Workload) -> Checked {
    let place = Place::Table("fleet");
    place.within("programs", fleet.programs, 1..=MAX_PROGRAMS)?;
    place.within("hosts", fleet.hosts, 1..=MAX_PROGRAMS)?;
    let problem = format!("must be 1 or {COPIES}, not {}", fleet.copies);
    place.require("copies", [1, COPIES].contains(&fleet.copies), problem)?;
    let has_homes = fleet.copies == 1 || mesh.zones == COPIES && fleet.hosts >= COPIES;
    place.require("copies", has_homes, "needs three zones, and a host in each")?;
    place.within("keys_per_volume", fleet.keys_per_volume, 1..=u32::MAX)?;
    let [least, most] = fleet.value_bytes;
    place.within("value_bytes", most, 0..=MAX_VALUE)?;
    place.require("value_bytes", least <= most, "must give the smaller size first")?;
    place.require("timeout_s", !fleet.timeout_s.0.is_zero(), "must be above 0")
}

fn burst(place: Place, burst: &Burst, workload: &Workload) -> Checked {
    place.starts_in_run(burst.at_s, workload)?;
    place.rates(burst.writes_per_s, burst.reads_per_s)?;
    place.within("programs", burst.programs, 1..=workload.fleet.programs)
}

fn fault(place: Place, fault: &Fault, workload: &Workload) -> Checked {
    let Workload { mesh, fleet, .. } = workload;
    place.starts_in_run(fault.at_s, workload)?;
    if let Some(cell) = fault.cell {
        place.require("cell", fault.kind.takes_nodes(), "is only for faults that take nodes")?;
        place.within("cell", cell, 0..=mesh.cells() - 1)?;
    }
    let nodes = mesh.nodes_of(fault.cell).len();
    match fault.kind.nodes() {
        Some((Target::Number(first), count)) => {
            place.within("target", first, 0..=nodes - 1)?;
            place.within("count", count, 1..=nodes)?;
        }
        Some((Target::Any, count)) => place.within("count", count, 1..=nodes)?,
        Some((Target::Leader, count)) => place.within("count", count, 1..=mesh.replicas)?,
        Some((Target::Follower, count)) => place.within("count", count, 1..=mesh.replicas - 1)?,
        None => {}
    }
    let flaps_slowly = fault.kind.flap().is_none_or(|flap| flap >= SHORTEST_FLAP);
    place.require("flap_s", flaps_slowly, "must be at least 0.001")?;
    let has_its_copies = workload.has_copies() || !fault.kind.needs_copies();
    place.require("kind", has_its_copies, "needs `copies = 3`")?;
    let programs = |count| place.within("programs", count, 0..=fleet.programs);
    match fault.kind {
        FaultKind::LinkFault(link) => link_fault(place, link, nodes),
        FaultKind::HostSlowDisk(slow) => slow_disk(place, slow, workload),
        FaultKind::HostLoss(loss) => {
            hosts_or_zone(place, fault.kind, (loss.hosts, loss.zone), workload)
        }
        FaultKind::StoreTamper(tamper) => place.within("hosts", tamper.hosts, 0..=fleet.hosts),
        FaultKind::NodeClone { count, .. } => place.within("count", count, 1..=MAX_NODES),
        FaultKind::GatewayKill { count, .. } | FaultKind::GatewayPause { count, .. } => {
            place.within("count", count, 1..=MAX_GATEWAYS_TAKEN)
        }
        FaultKind::CellGrowth { volumes } => {
            place.within("volumes", volumes, 0..=MAX_VOLUMES as usize)
        }
        FaultKind::CellRecovery { .. } => {
            let is_clear = fault.cell.is_some() || mesh.cells() == 1;
            place.require("cell", is_clear, "must say which of the mesh's cells to recover")
        }
        FaultKind::ZoneOutage { zone, programs: count, .. } => {
            place.within("zone", zone, 0..=mesh.zones - 1).and(programs(count))
        }
        FaultKind::ProgramClone { programs: count, clones, .. } => {
            place.within("clones", clones, 1..=MAX_CLONES).and(programs(count))
        }
        FaultKind::ProgramCrash { programs: count, .. }
        | FaultKind::ProgramRollback { programs: count, .. }
        | FaultKind::ProgramTamper { programs: count, .. }
        | FaultKind::ProgramPause { programs: count, .. } => programs(count),
        FaultKind::HostNetwork { hosts, .. } | FaultKind::HostFlood { hosts, .. } => {
            place.within("hosts", hosts, 0..=fleet.hosts)
        }
        _ => Ok(()),
    }
}

fn hosts_or_zone(
    place: Place,
    kind: FaultKind,
    given: (Option<usize>, Option<usize>),
    workload: &Workload,
) -> Checked {
    let one_of = format!("a {} takes one of `hosts` and `zone`", kind.name());
    match given {
        (Some(hosts), None) => place.within("hosts", hosts, 0..=workload.fleet.hosts),
        (None, Some(zone)) => place.within("zone", zone, 0..=workload.mesh.zones - 1),
        (Some(_), Some(_)) => place.require("zone", false, one_of),
        (None, None) => place.require("kind", false, one_of),
    }
}

fn slow_disk(place: Place, fault: SlowDisk, workload: &Workload) -> Checked {
    hosts_or_zone(place, FaultKind::HostSlowDisk(fault), (fault.hosts, fault.zone), workload)?;
    if let Some(per_group) = fault.per_group {
        let has_groups = workload.has_copies() && fault.hosts.is_some();
        place.require("per_group", has_groups, "needs `hosts` and `copies = 3`")?;
        place.within("per_group", per_group, 1..=2)?;
    }
    let is_in_order = !fault.delay_ms.range().is_empty();
    place.require("delay_ms", is_in_order, "must give the shorter delay first")
}

fn link_fault(place: Place, fault: LinkFault, nodes: usize) -> Checked {
    let harms = [
        ("cut", fault.cut),
        ("delay_ms", fault.delay_ms.is_some()),
        ("kbit_s", fault.kbit_s.is_some()),
    ];
    let mut given = harms.iter().filter(|(_, is_given)| *is_given).map(|(key, _)| *key);
    let one_of = "a link-fault takes one of `cut = true`, `delay_ms` and `kbit_s`";
    place.require("kind", given.next().is_some(), one_of)?;
    given.try_for_each(|second| place.require(second, false, one_of))?;
    place.require(
        "ramp_s",
        fault.ramp_s.is_none() || fault.delay_ms.is_some(),
        "needs `delay_ms`",
    )?;
    let is_itself = match (fault.target, fault.peers) {
        (Target::Leader, Peers::Leader) => true,
        (Target::Number(target), Peers::Number(peer)) => target == peer,
        _ => false,
    };
    place.require("peers", !is_itself || fault.count > 1, "a node has no link to itself")?;
    match fault.peers {
        Peers::Number(peer) => place.within("peers", peer, 0..=nodes - 1),
        _ => Ok(()),
    }
}
