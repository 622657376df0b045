//! What a leader's host can do in several steps, which a blind search of delays does not find.

use super::assert_harmless;
use super::trial::{Harm, Trial};
use crate::mesh::{Cut, HiddenCommit, NodeId, Place};
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;

/// A hostile leader, with a spare that could take the vote of a well voter.
struct Ambush {
    trial: Trial,
    leader: NodeId,
    victim: usize,
}

impl Ambush {
    fn new(seed: u64) -> Checked<Self> {
        let mut trial = Trial::without_boots(seed, 5, 1)?;
        let leader = trial.world.node_on(trial.troubled[0]);
        let victim = trial.world.rng.one_of(&trial.well);
        Ok(Self { trial, leader, victim })
    }
}

/// From `time` on, what the node sends to `other`, and what it is sent, is late by these `delays`.
fn delay_from(world: &mut World, time: Duration, place: Place, other: usize, by: [Duration; 2]) {
    world.after(time, move |world| _ = world.machine(place).link_delays.insert(other, by));
}

/// The link to the victim is down for seconds. Of the next, it gets only the first heartbeat.
pub fn mend_a_link_by_half(seed: u64) -> Checked<Harm> {
    let Ambush { mut trial, leader, victim } = Ambush::new(seed)?;
    let world = &mut trial.world;
    let (place, down) = (world.nodes[leader].place, ms(3200 + 2 * world.rng.within(0..250) as u64));
    let cut = Cut { until: world.now + down, holds: false };
    world.cells[0].cuts.extend([((place.machine, victim), cut), ((victim, place.machine), cut)]);
    world.reset_link(leader, world.node_on(victim));
    hold_once_linked(world, leader, victim);
    trial.run(down + ms(1000))
}

fn hold_once_linked(world: &mut World, leader: NodeId, victim: usize) {
    world.after(Duration::from_micros(100), move |world| {
        let Some(peer) = world.running_on(victim).map(|id| world.nodes[id].peer.member) else {
            return;
        };
        let node = &world.nodes[leader];
        if node.links.contains_key(&peer) && node.known_links.contains(&peer) {
            world.poll(leader);
            world.machine(world.nodes[leader].place).link_delays.insert(victim, [ms(1000), ms(0)]);
        } else {
            hold_once_linked(world, leader, victim);
        }
    });
}

/// The leader hears everyone late, so that no link looks poor. Then its clock races for a moment,
/// in which it hears nothing from the victim.
pub fn hurry_the_clock(seed: u64) -> Checked<Harm> {
    hurry_and_hold(seed, ms(0))
}

/// As above, and the victim stays unheard while the leader's probe commits.
pub fn hurry_the_clock_and_probe(seed: u64) -> Checked<Harm> {
    hurry_and_hold(seed, ms(30))
}

fn hurry_and_hold(seed: u64, held: Duration) -> Checked<Harm> {
    let Ambush { mut trial, leader, victim } = Ambush::new(seed)?;
    let world = &mut trial.world;
    let (place, rate) = (world.nodes[leader].place, world.rng.one_of(&[15.0, 20.0, 30.0]));
    let (begins, lasts) = (ms(200), ms(150) + world.rng.up_to(ms(150)));
    let late = ms(world.rng.one_of(&[70, 90, 110]));
    for other in (0..world.cells[0].machines.len()).filter(|&other| other != place.machine) {
        let (from, by) =
            if other == victim { (begins, lasts + held) } else { (begins - late, late) };
        delay_from(world, from, place, other, [ms(0), by]);
        // A link keeps its order, so it is prompt again only that much after its delay ends.
        let early = if other == victim || held.is_zero() { ms(0) } else { late };
        delay_from(world, begins + lasts - early, place, other, [ms(0); 2]);
    }
    for (time, rate) in [(begins, rate), (begins + lasts, 1.0)] {
        world.after(time, move |world| {
            world.nodes[leader].clock.read(world.now);
            world.nodes[leader].clock.rate = rate;
        });
    }
    // A node takes only so much time from its host at each poll.
    for step in 0..2 * lasts.as_millis() as u32 {
        world.after(begins + ms(1) * step / 2, move |world| world.feed(leader, |_| {}));
    }
    trial.run(ms(1500))
}

/// The leader commits its next entry with a bare majority, and nobody is told.
pub fn hide_a_commit(seed: u64) -> Checked<Harm> {
    let mut trial = Trial::without_boots(seed, [3, 5, 7][seed as usize % 3], 0)?;
    let leader = &trial.world.nodes[trial.world.node_on(trial.troubled[0])];
    let (place, after) = (leader.place, leader.running().last_applied());
    let ackers = trial.well[1..].to_vec();
    trial.world.machine(place).hidden_commit = Some(HiddenCommit { after, ackers });
    trial.run(ms(2500))
}

fn assert_ploys_harmless(seeds: u64) {
    for ploy in [mend_a_link_by_half, hurry_the_clock, hurry_the_clock_and_probe, hide_a_commit] {
        assert_harmless(0..seeds, |seed| ploy(seed).map(|harm| (seed, harm)));
    }
}

#[test]
fn a_leader_neither_gives_a_well_voters_vote_away_nor_hides_a_commit() {
    assert_ploys_harmless(18);
}

#[test]
#[ignore = "takes minutes"]
fn at_length_a_leaders_ploys_are_not_felt() {
    assert_ploys_harmless(400);
}
