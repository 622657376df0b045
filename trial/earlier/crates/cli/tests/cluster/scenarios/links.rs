//! Links that are cut or slow while a majority is well, and what `status` says of them.

use super::{Scene, boot, create, get, put};
use crate::node::metric;
use crate::support::{TIMEOUT, eventually, run};
use std::time::Duration;
use tallyguard_adversary::net::Impairment;
use tallyguard_ops::asking::status::CellStatus;
use tallyguard_protocol::status::SeatState;

impl Scene {
    fn cell_when(&self, what: &str, holds: impl Fn(&CellStatus) -> bool) -> CellStatus {
        eventually(what, || {
            let cell = self.mesh.status().unwrap().cells.remove(0);
            assert!(cell.open, "a cell that serves was called closed: {cell:?}");
            Some(cell).filter(&holds)
        })
    }

    /// Creates a volume, and then takes it over, through `node` alone.
    fn boot_twice_through(&self, node: usize) {
        let guest =
            self.guest(&format!("via-{node}")).via(self.mesh.nodes()[node].addresses.client);
        let first = create(&guest);
        put(&first, "key", "value");
        assert_eq!(get(&boot(&guest, &first.kill().unwrap()), "key"), "value");
    }
}

#[test]
fn a_voter_with_no_link_to_the_leader_boots_programs_and_status_names_the_link() {
    let scene = Scene::new();
    let leader = scene.mesh.leader().unwrap();
    let follower = scene.all_but(leader)[0];
    let ends = [leader.min(follower) as u16, leader.max(follower) as u16];
    scene.under_load(|| {
        let _cut = scene.mesh.switchboard().unwrap().cut([(leader, follower), (follower, leader)]);
        scene.boot_twice_through(follower);
        let cell = scene.cell_when("the link is named", |cell| {
            cell.faulty_links == [ends] && cell.nodes.iter().all(|it| it.state == SeatState::Voter)
        });
        assert!(!cell.healthy && cell.failures_tolerated < 2, "{cell:?}");
        let words = format!("DEGRADED: the link between seats {} and {}", ends[0], ends[1]);
        eventually(&words, || {
            run(&mut scene.place.command(&["status"])).ok().stdout.contains(&words).then_some(())
        });
        let series = format!("peer_unreached{{seat=\"{follower}\",peer=\"{leader}\"}}");
        assert_eq!(metric(scene.mesh.nodes()[follower].addresses.metrics, &series), 1);
    });
    scene.mesh.wait_healthy(TIMEOUT).unwrap();
}

#[test]
fn a_restarted_node_with_no_link_to_the_leader_gets_its_seat_back_and_boots_programs() {
    let scene = Scene::new();
    let leader = scene.mesh.leader().unwrap();
    let restarted = scene.all_but(leader)[0];
    let before = scene.mesh.status().unwrap().nodes[restarted].member;
    scene.under_load(|| {
        let ways = [(leader, restarted), (restarted, leader)];
        let _cut = scene.mesh.switchboard().unwrap().cut(ways);
        scene.mesh.kill(restarted);
        scene.mesh.nodes()[restarted].start().unwrap();
        let cell = scene.cell_when("the new launch votes", |cell| {
            cell.nodes[restarted].member != before
                && cell.nodes.iter().all(|node| node.state == SeatState::Voter)
        });
        assert!(!cell.healthy, "{cell:?}");
        scene.boot_twice_through(restarted);
    });
    scene.mesh.wait_healthy(TIMEOUT).unwrap();
}

#[test]
fn a_leader_whose_links_slow_down_gradually_is_replaced_and_status_blames_it_alone() {
    let scene = Scene::new();
    let slow = scene.mesh.leader().unwrap();
    let others = scene.all_but(slow);
    let ways = others.iter().flat_map(|&other| [(slow, other), (other, slow)]);
    scene.under_load(|| {
        let fault = scene.mesh.switchboard().unwrap().impair(ways, Impairment::default());
        for step in 1..=40 {
            fault.set(Impairment { delay: Duration::from_millis(10 * step), ..Default::default() });
            std::thread::sleep(Duration::from_millis(50));
        }
        scene.boot_twice_through(others[0]);
        let cell = scene.cell_when("another leads, and only the slow node is blamed", |cell| {
            cell.seats(|node| node.state == SeatState::Down) == [slow as u16]
                && cell.nodes.iter().any(|node| node.leader)
                && cell.faulty_links.is_empty()
        });
        assert!(cell.nodes[slow].cut_off && !cell.nodes[slow].leader, "{cell:?}");
    });
    scene.mesh.wait_healthy(TIMEOUT).unwrap();
}

#[test]
fn status_waits_out_an_election_and_never_calls_it_a_closed_cell() {
    let scene = Scene::new();
    for _ in 0..3 {
        let leader = scene.mesh.leader().unwrap();
        // These delay the next leader's first commit.
        let slow = |node| scene.mesh.slow_disk(node, Duration::from_millis(30)).unwrap();
        let slow_disks = Vec::from_iter(scene.all_but(leader).into_iter().map(slow));
        scene.mesh.kill(leader);
        assert_ne!(scene.mesh.leader().unwrap(), leader);
        drop(slow_disks);
        scene.mesh.nodes()[leader].start().unwrap();
        scene.mesh.wait_healthy(TIMEOUT).unwrap();
    }
}
