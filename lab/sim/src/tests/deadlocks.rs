//! Elections in which the only voter that reaches a majority has too short a log to win.

use super::scenarios::{leader, quiet_world_with_spares};
use crate::mesh::{Cut, Death};
use crate::rng::ms;
use crate::sweep::on_all_cores;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::planted::Bug;

const SPELL: Duration = ms(8000);

impl World {
    /// Cuts every other link between the machines.
    fn keep_links(&mut self, is_kept: impl Fn(usize, usize) -> bool) {
        let machines = self.places(0).count();
        let ways = (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to)));
        let cut = Cut { until: self.now + SPELL, holds: false };
        let cuts = ways.filter(|&(from, to)| from != to && !is_kept(from, to));
        self.cells[0].cuts = cuts.map(|way| (way, cut)).collect();
    }

    /// The leader's last entry reaches just short of a majority, whose machines then keep only their
    /// links to one other. It returns that one.
    fn leave_a_hub_behind(&mut self) -> Checked<usize> {
        let (old, voters) = (leader(self), usize::from(self.plan.voters));
        let first = self.nodes[old].place.machine;
        let after = |steps| (first + steps) % voters;
        let (hub, spokes) = (after(1), Vec::from_iter((2..2 + voters / 2).map(after)));
        self.keep_links(|from, to| from == first && spokes.contains(&to));
        self.ask_at_once(old, AdminRequest::Review { nonce: Hash([0; 32]) })?;
        self.run_for(ms(10))?;
        let is_spoke = |from, to| from == hub && (spokes.contains(&to) || to >= voters);
        self.keep_links(|from, to| is_spoke(from, to) || is_spoke(to, from));
        Ok(hub)
    }
}

#[test]
fn the_voter_with_the_short_log_comes_to_lead() {
    let play = |seed: u64| {
        let mut world = quiet_world_with_spares([5, 7][seed as usize % 2], 0, seed, ms(200))?;
        let hub = world.leave_a_hub_behind()?;
        let leads = |world: &World| {
            world.running_nodes(0).any(|(_, it)| it.place.machine == hub && it.leads.is_some())
        };
        if !world.run_until(SPELL, leads)? {
            return Err("the hub does not lead".into());
        }
        world.finish()
    };
    for seed in 0..8 {
        assert_eq!(play(seed), Ok(()), "seed {seed}");
        assert_eq!(
            Bug::NoBallotIsPassedOn.plant(|| play(seed)),
            Err("the hub does not lead".into())
        );
    }
}

/// The deadlock comes during a change of voters, and the links change again while it is resolved.
fn play_amid_changes(seed: u64) -> Checked {
    let mut world = quiet_world_with_spares(5, seed as u8 % 3, seed, ms(200))?;
    (world.plan.between_calls, world.plan.between_reads) = (ms(400), None);
    world.start_traffic(2 * SPELL);
    if world.rng.chance(0.7) {
        let restarted = (leader(&world) + world.rng.within(1..5)) % 5;
        world.end_node(restarted, Death::Kill);
        world.launch_joiner(world.nodes[restarted].place);
        let head_start = world.rng.up_to(ms(60));
        world.run_for(head_start)?;
    }
    world.leave_a_hub_behind()?;
    for _ in 0..3 {
        let time = ms(2000) + world.rng.up_to(ms(3000));
        world.run_for(time)?;
        let (hub, machines) = (world.rng.within(0..5), world.places(0).count());
        let is_kept = Vec::from_iter((0..machines * machines).map(|_| world.rng.chance(0.2)));
        world.keep_links(|a, b| a == hub || b == hub || is_kept[a.min(b) * machines + a.max(b)]);
    }
    world.cells[0].cuts.clear();
    world.finish()
}

#[test]
fn ballots_that_are_passed_on_amid_changes_of_voters_fork_nothing() {
    (0..12).for_each(|seed| assert_eq!(play_amid_changes(seed), Ok(()), "seed {seed}"));
}

#[test]
#[ignore = "takes minutes"]
fn at_length_ballots_that_are_passed_on_fork_nothing() {
    on_all_cores(12..1000, |seed| assert_eq!(play_amid_changes(seed), Ok(()), "seed {seed}"));
}
