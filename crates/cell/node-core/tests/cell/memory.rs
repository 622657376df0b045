//! The heap of a cell whose volumes boot again and again.

use crate::growth::numbered;
use crate::harness::Cell;
use crate::programs::claim;
use std::collections::BTreeMap;
use tallyguard_node_core::Retention;
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{Digest, MachineTag, OwnerId};
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::testbed::authenticated;

const VOLUMES: u64 = 500;
/// Three times what each store of events holds.
const BOOTS_IN_A_SPELL: u64 = 50_000;

struct Fleet {
    cell: Cell,
    owners: Vec<(Caller, Record)>,
    boots: u64,
}

impl Fleet {
    fn ask(&mut self, requests: impl Iterator<Item = (Caller, Command)>) {
        for ((caller, command), member) in requests.zip(self.cell.members().into_iter().cycle()) {
            let request = authenticated(Request { caller, serial: 0, command });
            self.cell.node(member).node.request(request, ());
        }
        self.cell.run(100);
    }

    /// Each volume boots on a machine that the cell has never seen, writes, and fences its old owner.
    fn boot_every_volume(&mut self) {
        let old = self.owners.clone();
        for (caller, _) in &mut self.owners {
            self.boots += 1;
            let owner = OwnerId(u128::from(self.boots).to_le_bytes());
            caller.sender = Sender { owner, ..caller.sender };
            caller.machine = MachineTag(self.boots.to_le_bytes());
        }
        self.ask(self.owners.clone().into_iter().map(|(caller, _)| (caller, Command::Head)));
        self.ask(self.owners.clone().into_iter().map(|(caller, head)| (caller, claim(head))));
        self.take_answers();
        let write = |(caller, head): (Caller, Record)| {
            (caller, Command::Advance { counter: head.counter + 1, digest: Digest([7; 32]) })
        };
        self.ask(old.into_iter().map(write));
        self.ask(self.owners.clone().into_iter().map(write));
        self.take_answers();
    }

    fn take_answers(&mut self) {
        let heads = BTreeMap::from_iter(self.cell.answers.drain(..).filter_map(|it| match it {
            Answer::VolumeState(VolumeState::Live(head)) => Some((head.owner?, head)),
            _ => None,
        }));
        self.owners.iter_mut().for_each(|(caller, head)| *head = heads[&caller.sender.owner]);
    }

    /// Between the boots, leaders change and one seat's node restarts. The other two run throughout.
    fn run_a_spell(&mut self) {
        for wave in 0..BOOTS_IN_A_SPELL / VOLUMES {
            if wave % 20 == 0 {
                let cell = &mut self.cell;
                let leader = cell.leader().unwrap();
                for is_paused in [true, false] {
                    cell.node(leader).paused = is_paused;
                    cell.run(1000);
                }
                let seat = cell.kill(cell.on_seat(2));
                cell.join(seat, 1);
                cell.run(2000);
            }
            self.boot_every_volume();
            // The harness keeps its disks on the heap.
            self.cell.wipe_disks_of(&Vec::from_iter(self.cell.sent.iter().map(|it| it.0)));
            for running in self.cell.nodes.values_mut() {
                (running.checkpoint, running.record_files) = Default::default();
            }
        }
    }
}

#[test]
fn the_heap_stops_growing_under_steady_boots_elections_and_restarts() {
    let cell = Cell::found_with(Retention { in_memory: 64 << 10, ..Retention::default() }, 3);
    let any = cell.caller("any");
    let unborn = |number| (Caller { volume: numbered(&cell, number), ..any }, Record::UNBORN);
    let mut fleet = Fleet { owners: (0..VOLUMES).map(unborn).collect(), cell, boots: 0 };
    let growth =
        [(); 4].map(|()| allocation_counter::measure(|| fleet.run_a_spell()).bytes_current);
    println!("bytes added by each spell: {growth:?}");
    let [filling, later @ ..] = growth;
    assert!(filling > 3 << 20, "the stores of events have filled");
    // Under a byte for each boot, on all three nodes together.
    assert!(later.iter().sum::<i64>() < 3 * BOOTS_IN_A_SPELL as i64);
}
