//! Nodes that wake after the cell has gone on without them.

use super::wiretap::Wiretap;
use super::{Scene, assert_unserved, boot, create, get, get_line, put, put_line, status_of};
use crate::support::{TIMEOUT, eventually};
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::mesh::Affliction;
use tallyguard_adversary::net::{LinkFault, Switchboard};
use tallyguard_control::settings::StartMode;
use tallyguard_protocol::status::SeatState;
use tallyguard_relay::{RelayServer, RelaySettings, RunningRelay};
use tallyguard_supervisor::node::{NodeJob, NodeProcess, Ports};

#[test]
fn a_deposed_leader_that_wakes_to_its_held_replies_confirms_nothing() {
    let scene = Scene::new();
    let leader = scene.mesh.leader().unwrap();
    let door = scene.mesh.nodes()[leader].addresses.client;
    let guest = scene.guest("keys");
    let owner = create(&guest.via(door));
    put(&owner, "key", "alive");
    let old_disk = owner.snapshot().unwrap();

    let (asleep, cut) = freeze_with_replies_waiting(&scene, leader);
    let clone = boot(&guest, &old_disk);
    put(&clone, "key", "dead");
    owner.send(get_line("key"));
    owner.send(put_line("key", "revived"));
    let rolled_back = guest.via(door).launch(&old_disk).unwrap();
    drop(asleep);
    assert_unserved(&[&owner, &rolled_back]);

    drop(cut);
    scene.mesh.wait_healthy(TIMEOUT).unwrap();
    assert_unserved(&[&owner, &rolled_back]);
    assert_eq!(get(&clone, "key"), "dead");
}

/// Leaves the leader frozen and cut off, with its followers' replies in its sockets and no news.
fn freeze_with_replies_waiting(scene: &Scene, leader: usize) -> (Affliction, LinkFault) {
    let (mesh, followers) = (&scene.mesh, scene.all_but(leader));
    let bystander = create(&scene.guest("bystander"));
    let replies = mesh.isolate(&followers, true).unwrap();
    bystander.send(get_line("to start a round"));
    std::thread::sleep(Duration::from_millis(30));
    let asleep = mesh.pause(leader).unwrap();
    // They must not call an election while their replies go through.
    let _still: Vec<_> = followers.iter().map(|&node| mesh.pause(node).unwrap()).collect();
    drop(replies);
    std::thread::sleep(Duration::from_millis(200));
    (asleep, mesh.isolate(&[leader], false).unwrap())
}

#[test]
fn replaced_nodes_that_wake_together_serve_nothing() {
    let scene = Scene::with_spares(1);
    scene.mesh.kill(VACANT);
    let guest = scene.guest("keys");
    let first = create(&guest);
    put(&first, "round", "none");
    let mut disks = vec![first.snapshot().unwrap()];

    let wiretap = Wiretap::record(&scene);
    let mut successors = Successors::new(&scene);
    let (mut asleep, mut cuts) = (Vec::new(), Vec::new());
    for seat in 0..5 {
        asleep.push(scene.mesh.pause(seat).unwrap());
        cuts.push(successors.board.cut([(NEW, seat), (seat, NEW)]));
        successors.replace_next();
        let agent = successors.agent();
        let owner = boot(&guest.via(agent.local_addr()), &disks[seat]);
        put(&owner, "round", seat);
        disks.push(owner.kill().unwrap());
    }

    // The mesh's own agent knows only the old nodes.
    first.send(get_line("round"));
    let newcomer = scene.guest("newcomer").launch(&Snapshot::default()).unwrap();
    let hopefuls: Vec<_> = disks.iter().map(|disk| guest.launch(disk).unwrap()).collect();
    let hopefuls: Vec<_> = hopefuls.iter().chain([&first, &newcomer]).collect();
    drop(asleep);
    assert!(!wiretap.is_answered(&scene));
    assert_unserved(&hopefuls);
    let old = scene.mesh.nodes();
    assert!(old[4].pid().is_some(), "no old node knows of the last swap, so one must still run");

    drop(cuts);
    eventually("the old nodes exit", || old.iter().all(|node| node.pid().is_none()).then_some(()));
    assert!(old.iter().all(|node| node.crashes() == 0));
    assert_unserved(&hopefuls);
    let agent = successors.agent();
    assert_eq!(get(&boot(&guest.via(agent.local_addr()), &disks[5]), "round"), "4");
}

/// A seat with no node. Each successor dials its predecessor in that seat's place, or the first old
/// node would have no link over which to hear that it has been replaced.
const VACANT: usize = 5;
/// On the successors' switchboard, this number stands for all of them.
const NEW: usize = usize::MAX;

/// New nodes for seats 0, 1, 2 and so on, whose links to the old ones can be cut.
struct Successors<'a> {
    scene: &'a Scene,
    board: Switchboard,
    nodes: Vec<NodeProcess>,
}

impl<'a> Successors<'a> {
    fn new(scene: &'a Scene) -> Self {
        Self { scene, board: Switchboard::new(|_, _| Duration::ZERO), nodes: Vec::new() }
    }

    fn replace_next(&mut self) {
        let (seat, old) = (self.nodes.len(), self.scene.mesh.nodes());
        let to_old = |at: usize| self.board.reroute(NEW, at, old[at].addresses.peer).unwrap();
        let peer =
            |at: usize| self.nodes.get(at).map_or_else(|| to_old(at), |it| it.listening.peer);
        let job = NodeJob {
            data_dir: self.scene.place.scratch(&format!("successor-{seat}")),
            ports: Ports::Free,
            detours: (0..).zip((0..VACANT).map(peer).chain([to_old(seat)])).collect(),
            ..old[seat].job()
        };
        let node = job.launch(|cell| Ok(StartMode::Join(Box::new(cell.charter()?)))).unwrap();
        eventually("it votes", || (status_of(&node).state == SeatState::Voter).then_some(()));
        self.nodes.push(node);
        eventually("the swap is complete", || {
            let awake = old[seat + 1..VACANT].iter().map(|node| node.status(TIMEOUT).unwrap());
            let mut statuses = self.nodes.iter().map(status_of).chain(awake);
            statuses.find(|it| it.leader == Some(it.member))?.view?.healthy.then_some(())
        });
    }

    /// An agent that knows each seat's current node.
    fn agent(&self) -> RunningRelay {
        let old = self.scene.mesh.nodes()[self.nodes.len()..].iter().map(|node| node.addresses);
        let current = self.nodes.iter().map(|node| node.listening).chain(old);
        let cells = vec![current.map(|addresses| addresses.client.to_string()).collect()];
        let settings = RelaySettings { listen: "127.0.0.1:0".into(), cells, ..Default::default() };
        RelayServer::bind(&settings).unwrap().spawn().unwrap()
    }
}
