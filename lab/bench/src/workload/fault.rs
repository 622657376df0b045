//! The `[[fault]]` tables of a workload.

use super::link_fault::LinkFault;
use super::{
    HostLoss, Millis, Pick, ReturningDisk, Seconds, Share, SlowDisk, StoreDamage, StoreTamper,
};
use serde::Deserialize;
use std::ops::Range;
use std::time::Duration;
use tallyguard_adversary::mesh::NodeDisk;

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Seconds,
    /// The only cell whose nodes it takes.
    pub cell: Option<usize>,
    pub kind: FaultKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    NodeKill {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
        #[serde(default)]
        disk: NodeDisk,
    },
    NodeStop {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
        #[serde(default)]
        disk: NodeDisk,
    },
    NodePanic {
        target: Target,
        #[serde(default = "one")]
        count: usize,
    },
    NodePause {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
    },
    NodeIsolate {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
        #[serde(default)]
        one_way: bool,
    },
    NodeClone {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
    },
    NodeSlowDisk {
        target: Target,
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
        delay_ms: Millis,
    },
    LinkFault(LinkFault),
    GatewayKill {
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
    },
    GatewayPause {
        #[serde(default = "one")]
        count: usize,
        for_s: Seconds,
        flap_s: Option<Seconds>,
    },
    CellGrowth {
        volumes: usize,
    },
    ZoneOutage {
        zone: usize,
        for_s: Seconds,
        programs: usize,
        #[serde(default)]
        reboot_over_s: Seconds,
    },
    CellRecovery {
        for_s: Seconds,
    },
    ProgramCrash {
        programs: usize,
        for_s: Seconds,
        reboot_over_s: Option<Seconds>,
        #[serde(default)]
        pick: Pick,
    },
    ProgramRollback {
        programs: usize,
        for_s: Seconds,
        #[serde(default)]
        pick: Pick,
    },
    ProgramTamper {
        programs: usize,
        for_s: Seconds,
        #[serde(default)]
        how: Tamper,
        #[serde(default)]
        pick: Pick,
    },
    ProgramClone {
        programs: usize,
        clones: usize,
        #[serde(default)]
        stale: bool,
        #[serde(default)]
        pick: Pick,
    },
    ProgramPause {
        programs: usize,
        for_s: Seconds,
        #[serde(default)]
        pick: Pick,
    },
    HostNetwork {
        hosts: usize,
        for_s: Seconds,
        #[serde(default)]
        drop: Share,
        #[serde(default)]
        duplicate: Share,
        #[serde(default)]
        replay: Share,
        #[serde(default)]
        corrupt: Share,
        #[serde(default)]
        delay_ms: Millis,
    },
    HostFlood {
        hosts: usize,
        for_s: Seconds,
        #[serde(default)]
        with: Flooding,
    },
    HostSlowDisk(SlowDisk),
    HostLoss(HostLoss),
    StoreTamper(StoreTamper),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flooding {
    #[default]
    Junk,
    Boots,
    Alarms,
}

pub(super) fn one() -> usize {
    1
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[serde(expecting = r#"must be "leader", "follower", "any" or a node's number"#)]
pub enum Target {
    Leader,
    Follower,
    Any,
    #[serde(untagged)]
    Number(usize),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Tamper {
    #[default]
    Erase,
    Flip,
    Truncate,
    Swap,
    Splice,
}

impl Fault {
    /// From the start of the measured time.
    pub fn during(&self) -> Range<Duration> {
        self.at_s.0..self.at_s.0 + self.kind.length()
    }
}

impl FaultKind {
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// How long it lasts. Clones of a program have no end: one of them stays.
    pub fn length(&self) -> Duration {
        match *self {
            Self::ProgramClone { .. }
            | Self::CellGrowth { .. }
            | Self::NodePanic { .. }
            | Self::StoreTamper(_) => Duration::ZERO,
            Self::NodeKill { for_s, .. }
            | Self::NodeStop { for_s, .. }
            | Self::NodePause { for_s, .. }
            | Self::NodeIsolate { for_s, .. }
            | Self::NodeClone { for_s, .. }
            | Self::NodeSlowDisk { for_s, .. }
            | Self::LinkFault(LinkFault { for_s, .. })
            | Self::GatewayKill { for_s, .. }
            | Self::GatewayPause { for_s, .. }
            | Self::ZoneOutage { for_s, .. }
            | Self::CellRecovery { for_s }
            | Self::ProgramCrash { for_s, .. }
            | Self::ProgramRollback { for_s, .. }
            | Self::ProgramTamper { for_s, .. }
            | Self::ProgramPause { for_s, .. }
            | Self::HostNetwork { for_s, .. }
            | Self::HostSlowDisk(SlowDisk { for_s, .. })
            | Self::HostLoss(HostLoss { for_s, .. })
            | Self::HostFlood { for_s, .. } => for_s.0,
        }
    }

    /// The `target` of a node fault, and how many nodes it takes.
    pub fn nodes(&self) -> Option<(Target, usize)> {
        match *self {
            Self::NodeClone { target, .. } => Some((target, 1)),
            Self::NodeKill { target, count, .. }
            | Self::NodeStop { target, count, .. }
            | Self::NodePanic { target, count, .. }
            | Self::NodePause { target, count, .. }
            | Self::NodeIsolate { target, count, .. }
            | Self::LinkFault(LinkFault { target, count, .. })
            | Self::NodeSlowDisk { target, count, .. } => Some((target, count)),
            _ => None,
        }
    }

    /// Whether it harms nodes, or their links.
    pub fn takes_nodes(&self) -> bool {
        self.nodes().is_some()
            || self.lost_zone().is_some()
            || matches!(self, Self::CellRecovery { .. })
    }

    /// The zone whose nodes and gateways it ends.
    pub fn lost_zone(&self) -> Option<usize> {
        match *self {
            Self::ZoneOutage { zone, .. } => Some(zone),
            Self::HostLoss(loss) => loss.zone,
            _ => None,
        }
    }

    pub fn needs_copies(&self) -> bool {
        matches!(self, Self::HostLoss(_) | Self::StoreTamper(_))
    }

    /// Whether it puts its hosts' stores back.
    pub fn needs_an_old_disk(&self) -> bool {
        matches!(
            self,
            Self::HostLoss(HostLoss { disk: ReturningDisk::Old, .. })
                | Self::StoreTamper(StoreTamper { how: StoreDamage::Old, .. })
        )
    }

    /// Its `hosts`.
    pub fn hosts(&self) -> Option<usize> {
        match *self {
            Self::HostNetwork { hosts, .. }
            | Self::HostFlood { hosts, .. }
            | Self::StoreTamper(StoreTamper { hosts, .. }) => Some(hosts),
            Self::HostSlowDisk(SlowDisk { hosts, .. }) | Self::HostLoss(HostLoss { hosts, .. }) => {
                hosts
            }
            _ => None,
        }
    }

    /// The disk that its nodes restart on, if it ends them.
    pub fn restart_disk(&self) -> Option<NodeDisk> {
        match *self {
            Self::NodeKill { disk, .. } | Self::NodeStop { disk, .. } => Some(disk),
            _ => self.lost_zone().map(|_| NodeDisk::Kept),
        }
    }

    /// The time over which its programs boot after it has ended, if that counts as a storm.
    pub fn reboot_over(&self) -> Option<Duration> {
        match *self {
            Self::ZoneOutage { reboot_over_s, .. } => Some(reboot_over_s.0),
            Self::ProgramCrash { reboot_over_s, .. } => reboot_over_s.map(|seconds| seconds.0),
            _ => None,
        }
    }

    /// How long it is on and off in turn, if it flaps.
    pub fn flap(&self) -> Option<Duration> {
        match *self {
            Self::LinkFault(LinkFault { flap_s, .. }) | Self::GatewayPause { flap_s, .. } => {
                flap_s.map(|seconds| seconds.0)
            }
            _ => None,
        }
    }

    /// The `count` of a gateway fault.
    pub fn gateways(&self) -> Option<usize> {
        match *self {
            Self::GatewayKill { count, .. } | Self::GatewayPause { count, .. } => Some(count),
            _ => None,
        }
    }

    /// How many programs, hosts or volumes it takes.
    pub(super) fn victims_mut(&mut self) -> Option<&mut usize> {
        match self {
            Self::ZoneOutage { programs, .. }
            | Self::ProgramCrash { programs, .. }
            | Self::ProgramRollback { programs, .. }
            | Self::ProgramTamper { programs, .. }
            | Self::ProgramClone { programs, .. }
            | Self::ProgramPause { programs, .. } => Some(programs),
            Self::HostNetwork { hosts, .. } | Self::HostFlood { hosts, .. } => Some(hosts),
            Self::HostSlowDisk(slow) => slow.hosts.as_mut(),
            Self::HostLoss(loss) => loss.hosts.as_mut(),
            Self::StoreTamper(tamper) => Some(&mut tamper.hosts),
            Self::CellGrowth { volumes } => Some(volumes),
            _ => None,
        }
    }
}
