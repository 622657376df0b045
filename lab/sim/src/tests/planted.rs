//! Each deliberate bug must be caught, and for the right reason.

use crate::mesh::Place;
use crate::world::World;
use crate::{keys, run};
use tallyguard_mesh::Node;
use tallyguard_protocol::planted::Bug;

/// As many as the test of the real code runs, so that it would catch such a bug too.
const SEEDS: u64 = 2000;

fn is_caught(bug: Bug, symptom: &str) {
    let catches = |&seed: &u64| {
        bug.plant(|| run(seed)).violation.is_some_and(|violation| violation.contains(symptom))
    };
    let seed = (0..SEEDS).find(catches).unwrap_or_else(|| panic!("no seed caught {bug:?}"));
    assert_eq!(run(seed).violation, None, "seed {seed} fails without the bug too");
    println!("seed {seed} catches {bug:?}");
}

#[test]
fn an_ack_before_the_majoritys_sync_is_caught() {
    is_caught(Bug::AckBeforeMajoritySync, "had synced it");
}

#[test]
fn an_answer_from_a_follower_or_deposed_leader_is_caught() {
    is_caught(Bug::HeadWithoutRound, "stale answer");
}

#[test]
fn a_missing_fence_is_caught() {
    is_caught(Bug::NoFence, "stale answer");
}

#[test]
fn a_node_that_votes_from_its_own_disk_is_caught() {
    is_caught(Bug::VoteFromOwnDisk, "majority was dead");
}

#[test]
fn an_advance_before_the_local_sync_is_caught() {
    is_caught(Bug::AdvanceBeforeLocalSync, "ended for no good reason");
}

#[test]
fn a_claim_that_does_not_jump_is_caught() {
    is_caught(Bug::NoCounterJump, "labels two states");
}

#[test]
fn an_unconfirmed_read_is_caught() {
    is_caught(Bug::UnconfirmedRead, "not_fenced");
}

#[test]
fn an_accepted_replay_is_caught() {
    is_caught(Bug::ReplayedReplyAccepted, "not_fenced");
}

impl World {
    /// With [`Bug::VoteFromOwnDisk`], restarts the machine's last member on its log.
    pub fn resume_if_planted(&mut self, place: Place) -> bool {
        let charter = self.cells[place.cell].charter().clone();
        let last = self.nodes.iter().rfind(|node| node.place == place);
        let Some(old) = last.filter(|node| {
            node.identity == Some(charter.id()) && Bug::VoteFromOwnDisk.is_planted()
        }) else {
            return false;
        };
        let (Some(secret), Some(log)) = (old.secret.clone(), old.log.on_disk()) else {
            return false;
        };
        let (peer, number) = (old.peer, self.launch_number(place));
        let credentials = keys::node(
            &self.cells[place.cell].origin,
            place.machine,
            peer.security_version,
            number,
        );
        self.run_core(place, peer, Node::resume_from_disk(credentials, charter, secret, log));
        true
    }
}
