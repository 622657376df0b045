//! Elections that slow links cause or prolong. Both are known issues, which cost only time.

use crate::harness::Cell;
use std::collections::VecDeque;
use tallyguard_mesh::PeerMessage;

/// Holds every message between the three seats for a time.
#[derive(Default)]
struct SlowLinks(VecDeque<(u64, (u16, u16), PeerMessage)>);

impl SlowLinks {
    fn run(&mut self, cell: &mut Cell, millis: u64, delay: u64) {
        for link in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
            cell.held.entry(link).or_default();
        }
        for _ in 0..millis {
            cell.run(1);
            let now = cell.now.as_millis() as u64;
            for (&link, queue) in &mut cell.held {
                self.0.extend(queue.drain(..).map(|message| (now, link, message)));
            }
            while let Some((_, (from, to), message)) = self.0.pop_front_if(|it| it.0 + delay <= now)
            {
                let on = |seat| cell.nodes.iter().find(|it| it.1.seat == seat).map(|it| *it.0);
                if let (Some(from), Some(to)) = (on(from), on(to)) {
                    cell.node(to).node.receive(from, message);
                }
            }
        }
    }
}

fn term(cell: &Cell) -> u64 {
    cell.nodes.values().map(|running| running.node.status().term).max().unwrap()
}

#[test]
#[should_panic(expected = "a stall caused an election")]
fn known_issue_a_stall_of_every_link_for_two_seconds_causes_an_election() {
    let (mut cell, mut links) = (Cell::found(3, 0), SlowLinks::default());
    let before = term(&cell);
    links.run(&mut cell, 2000, u64::from(u32::MAX));
    links.run(&mut cell, 2000, 0);
    assert_eq!(term(&cell), before, "a stall caused an election");
}

#[test]
#[should_panic(expected = "the survivors split their votes")]
fn known_issue_far_voters_need_several_terms_to_replace_their_leader() {
    for moment in 0..40 {
        let (mut cell, mut links) = (Cell::found(3, 0), SlowLinks::default());
        links.run(&mut cell, 3000 + moment, 45);
        let before = term(&cell);
        cell.kill(cell.leader().expect("it leads over slow links"));
        links.run(&mut cell, 3000, 45);
        assert_eq!(term(&cell), before + 1, "the survivors split their votes");
    }
}
