//! Races and deaths while a seat changes hands.

use super::{OnDrop, Scene, VIGIL, assert_unserved, create, get, get_line, put, status_of};
use crate::support::{TIMEOUT, eventually};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tallyguard_adversary::mesh::{NodeClone, NodeDisk};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{NodeStatus, SeatState};

fn voters(clones: &[NodeClone]) -> Vec<MemberId> {
    let statuses = clones.iter().map(|clone| status_of(&clone.process));
    statuses.filter(|it| it.state == SeatState::Voter).map(|it| it.member).collect()
}

/// Asks every node again and again until `stop`, and says whether the voter of `seat` was ever
/// unwell: silent, out of a peer's reach, leaderless, behind, or with a disk that does not sync.
fn sees_a_hiccup(scene: &Scene, seat: usize, stop: &AtomicBool) -> bool {
    /// A shorter hiccup admits no clone.
    const HICCUP: Duration = Duration::from_millis(500);
    let (mut well_at, mut applied) = (Instant::now(), 0);
    loop {
        let (asked_at, is_last) = (Instant::now(), stop.load(Ordering::Relaxed));
        let all = Vec::from_iter(scene.mesh.nodes().iter().map(|it| it.status(TIMEOUT).unwrap()));
        let voter = &all[seat];
        let hears_it = |peer: &NodeStatus| {
            let mut seats = peer.view.iter().flat_map(|view| &view.seats);
            seats.any(|it| it.member == Some(voter.member) && it.state == SeatState::Voter)
        };
        let has_hiccuped = well_at.elapsed() >= HICCUP;
        if has_hiccuped || is_last {
            return has_hiccuped;
        }
        let works = voter.leader.is_some() && voter.disk.is_none() && voter.applied >= applied;
        if works && all.iter().all(hears_it) {
            (well_at, applied) = (asked_at, all.iter().map(|it| it.applied).max().unwrap());
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn five_clones_of_a_node_race_for_its_seat_and_share_one_vote() {
    let scene = Scene::new();
    let (mesh, seat) = (&scene.mesh, scene.mesh.leader().unwrap());
    let mut clones = Vec::new();
    scene.under_load(|| {
        let stop = AtomicBool::new(false);
        let had_a_hiccup = std::thread::scope(|scope| {
            let watcher = scope.spawn(|| sees_a_hiccup(&scene, seat, &stop));
            let stopper = OnDrop(|| stop.store(true, Ordering::Relaxed));
            clones = mesh.clone_node(seat, 5).unwrap();
            std::thread::sleep(VIGIL);
            drop(stopper);
            watcher.join().unwrap()
        });
        // A clone that is admitted during a hiccup of the voter is dismissed after it.
        let is_gone = |it: &NodeClone| TcpStream::connect(it.process.listening.client).is_err();
        if let Some(gone) = clones.iter().position(is_gone) {
            let log = std::fs::read_to_string(&mesh.nodes()[seat].log).unwrap();
            assert!(had_a_hiccup, "a clone has exited, though the voter was well: {log}");
            assert_eq!(log.matches("dropped or replaced this member").count(), 1, "{log}");
            clones.splice(gone..=gone, mesh.clone_node(seat, 1).unwrap());
        }
        assert_eq!(voters(&clones), [], "a clone displaced a healthy member");
        mesh.kill(seat);
        let winner = eventually("a clone votes", || voters(&clones).first().copied());
        std::thread::sleep(VIGIL);
        assert_eq!(voters(&clones), [winner]);
    });

    // Six processes stay awake, but they hold only two seats.
    let owner = create(&scene.guest("keys"));
    put(&owner, "key", "value");
    let _asleep: Vec<_> =
        scene.all_but(seat)[1..].iter().map(|&at| mesh.pause(at).unwrap()).collect();
    owner.send(get_line("key"));
    let doors = clones.iter().map(|clone| clone.process.listening.client);
    let disk = owner.snapshot().unwrap();
    let boots: Vec<_> =
        doors.map(|at| scene.guest("keys").via(at).launch(&disk).unwrap()).collect();
    assert_unserved(&Vec::from_iter(boots.iter().chain([&owner])));
}

/// Slow disks stretch a swap, and the deaths sweep across it.
#[test]
fn the_joiner_then_the_leader_dies_throughout_a_swap() {
    const MOMENTS: u32 = 8;
    let scene = Scene::new();
    let mesh = &scene.mesh;
    let begin_swap = || {
        let leader = mesh.leader().unwrap();
        let slow = (0..5).map(|node| mesh.slow_disk(node, Duration::from_millis(20)).unwrap());
        let (slow, joiner) = (Vec::from_iter(slow), (leader + 1) % 5);
        mesh.restart(joiner, NodeDisk::Old).unwrap();
        (leader, joiner, slow)
    };
    let witness = create(&scene.guest("witness"));
    scene.under_load(|| {
        let (_undisturbed, started) = (begin_swap(), Instant::now());
        mesh.wait_healthy(TIMEOUT).unwrap();
        let length = started.elapsed();
        for moment in 0..=MOMENTS {
            for (joiner_dies, leader_dies) in [(true, false), (false, true), (true, true)] {
                let counter = put(&witness, "moment", moment);
                let (leader, joiner, _slow) = begin_swap();
                std::thread::sleep(length * moment / MOMENTS);
                let victims = [joiner_dies.then_some(joiner), leader_dies.then_some(leader)];
                victims.iter().flatten().for_each(|&node| mesh.kill(node));
                assert_eq!(get(&witness, "moment"), moment.to_string());
                victims
                    .iter()
                    .flatten()
                    .for_each(|&node| mesh.restart(node, NodeDisk::Kept).unwrap());
                assert_eq!(mesh.wait_healthy(TIMEOUT).unwrap().failures_tolerated, 2);
                // The proof of the last ack takes one counter, if the witness has idled.
                assert!([1, 2].contains(&(put(&witness, "healed", "yes") - counter)));
            }
        }
    });
    assert!(mesh.nodes().iter().all(|node| node.crashes() == 0));
}

/// On a busy machine, a node can be admitted on its first link before it has made the others.
#[test]
fn a_joiner_whose_other_links_come_late_takes_its_seat_in_one_launch() {
    let scene = Scene::new();
    let (mesh, leader) = (&scene.mesh, scene.mesh.leader().unwrap());
    let (joiner, late) = ((leader + 1) % 5, [0, 2, 3].map(|step| (leader + step) % 5));
    scene.under_load(|| {
        mesh.kill(joiner);
        let ways = late.into_iter().flat_map(|voter| [(joiner, voter), (voter, joiner)]);
        let cut = mesh.switchboard().unwrap().cut(ways);
        mesh.restart(joiner, NodeDisk::Kept).unwrap();
        std::thread::sleep(VIGIL);
        drop(cut);
        assert_eq!(mesh.wait_healthy(TIMEOUT).unwrap().failures_tolerated, 2);
    });
}
