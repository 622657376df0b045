//! The node's status, as metrics.

use super::register::{family, series};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tallyguard_protocol::status::{CellView, Condition, NodeStatus, SeatState};
use tallyguard_protocol::zone_margin::ZoneLayout;

const STATES: [SeatState; 3] = [SeatState::Voter, SeatState::Joining, SeatState::Spare];
const CONDITIONS: [(Condition, &str); 9] = [
    (Condition::Open, "open"),
    (Condition::AwaitingCharter, "awaiting_charter"),
    (Condition::NoMajority, "no_majority"),
    (Condition::MajorityRestarted, "majority_restarted"),
    (Condition::Halted, "halted"),
    (Condition::AwaitingActivation, "awaiting_activation"),
    (Condition::ReleaseTooOld, "release_too_old"),
    (Condition::DisksStalled, "disks_stalled"),
    (Condition::CellTooOld, "cell_too_old"),
];

/// The name and help of a gauge, and how to read it.
type GaugeSpec<T> = (&'static str, &'static str, fn(&T) -> u64);

const OF_THE_NODE: [GaugeSpec<NodeStatus>; 7] = [
    ("can_park", "1 if this node would park with a keeper if it stopped", |node| {
        node.parking.is_some_and(|it| it.has_keeper).into()
    }),
    ("member_resumes", "How often this node's member has parked and resumed", |node| {
        node.parking.map_or(0, |it| it.hop.into())
    }),
    ("can_restart", "0 if the host could not launch this node again", |node| {
        node.restart_obstacle.is_none().into()
    }),
    ("is_leader", "1 if this node leads", |node| (node.leader == Some(node.member)).into()),
    ("has_leader", "1 if this node knows of a leader", |node| node.leader.is_some().into()),
    ("term", "The Raft term", |node| node.term),
    ("applied_index", "The last log entry that this node has applied", |node| node.applied),
];
const OF_THE_CELL: [GaugeSpec<CellView>; 9] = [
    ("healthy", "1 if every voter is healthy and no change of voters is open", |cell| {
        cell.healthy.into()
    }),
    ("failures_tolerated", "How many more voters may fail", |cell| cell.failures_tolerated.into()),
    ("failures_tolerated_after_zone", "The same after a zone's loss, with spares", |cell| {
        ZoneLayout::of_view(cell, |_| true).margin_with_spares().min(cell.failures_tolerated).into()
    }),
    ("permit_open", "1 while a seat has a permit to stop", |cell| cell.permit.is_some().into()),
    ("generation", "Zero at genesis, and higher after each recovery", |cell| {
        cell.generation.into()
    }),
    ("volumes", "Volumes that the cell has a record of", |cell| cell.volumes),
    ("volume_limit", "With this many records the cell takes no new volume", |cell| {
        cell.volume_limit
    }),
    ("volumes_moving", "Volumes that their new cell has not yet confirmed", |cell| cell.moving),
    ("move_conflicts", "Live volumes that another cell also held", |cell| cell.conflicts),
];

pub struct Gauges {
    states: [Gauge; STATES.len()],
    conditions: [Gauge; CONDITIONS.len()],
    of_the_node: [Gauge; OF_THE_NODE.len()],
    of_the_cell: [Gauge; OF_THE_CELL.len()],
    core_stuck: Gauge,
    peers_unreached: Family<[(&'static str, String); 2], Gauge>,
    elections: Counter,
    client_links: Gauge,
    peer_links: Gauge,
}

impl Gauges {
    pub fn new(registry: &mut Registry, first: &NodeStatus) -> Self {
        let identity = [
            ("lineage", first.lineage.to_string()),
            ("member", first.member.to_string()),
            ("release", env!("CARGO_PKG_VERSION").into()),
        ];
        registry.register("node", "This launch of the node", Info::new(identity));
        let state = family(registry, "node_state", "state", "1 for the state that the node is in");
        let condition = family(registry, "cell_condition", "condition", "1 for how the cell seems");
        let links = family(registry, "links", "kind", "Links that have lately been heard from");
        let mut gauge = |name, help| series(registry, name, help, Gauge::default());
        Self {
            states: STATES.map(SeatState::as_str).map(state),
            conditions: CONDITIONS.map(|(_, label)| condition(label)),
            of_the_node: OF_THE_NODE.map(|(name, help, _)| gauge(name, help)),
            of_the_cell: OF_THE_CELL.map(|(name, help, _)| gauge(name, help)),
            core_stuck: gauge("core_stuck", "1 if the core did not answer this scrape"),
            elections: series(registry, "elections", "Changes of leader", Counter::default()),
            peers_unreached: series(
                registry,
                "peer_unreached",
                "1 if this node's seat cannot reach the peer's seat in good time",
                Family::default(),
            ),
            client_links: links("client"),
            peer_links: links("peer"),
        }
    }

    pub fn show(&self, status: &NodeStatus) {
        for (gauge, state) in self.states.iter().zip(STATES) {
            gauge.set((state == status.state).into());
        }
        for (gauge, (condition, _)) in self.conditions.iter().zip(CONDITIONS) {
            gauge.set((condition == status.condition).into());
        }
        for (gauge, (.., read)) in self.of_the_node.iter().zip(OF_THE_NODE) {
            gauge.set(read(status) as i64);
        }
        // However sound its voters are, such a cell serves nobody.
        let is_active = status.condition != Condition::AwaitingActivation;
        let view =
            status.view.clone().map(|it| CellView { healthy: it.healthy && is_active, ..it });
        for (gauge, (.., read)) in self.of_the_cell.iter().zip(OF_THE_CELL) {
            gauge.set(view.as_ref().map_or(0, read) as i64);
        }
        self.elections.inc_by(status.elections.saturating_sub(self.elections.get()));
        self.core_stuck.set(0);
        self.show_peers(status);
    }

    fn show_peers(&self, status: &NodeStatus) {
        self.peers_unreached.clear();
        let (Some(own), Some(view)) = (status.seat, &status.view) else { return };
        for peer in view.seats.iter().filter(|peer| peer.seat.id != own && peer.member.is_some()) {
            let labels = [("seat", own.to_string()), ("peer", peer.seat.id.to_string())];
            self.peers_unreached.get_or_create(&labels).set((peer.state == SeatState::Down).into());
        }
    }

    /// Nothing is known of the cell now, so it must not look healthy.
    pub fn show_stuck(&self) {
        self.core_stuck.set(1);
        self.peers_unreached.clear();
        self.of_the_cell.iter().for_each(|gauge| _ = gauge.set(0));
    }

    pub fn show_links(&self, clients: usize, peers: usize) {
        self.client_links.set(clients as i64);
        self.peer_links.set(peers as i64);
    }
}
