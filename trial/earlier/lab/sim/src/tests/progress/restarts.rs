//! Nodes that restart while links are cut or hosts are hostile.

use super::assert_harmless;
use super::hosts::Plot;
use super::trial::{Harm, Trial};
use crate::mesh::{Cut, Death};
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;

const SPELL: Duration = ms(2500);

impl Trial {
    /// Restarts the last troubled machine's node, with its link to the leader cut in these `ways`.
    fn restart_away_from_the_leader(&mut self, ways: [bool; 2]) {
        let (machine, world) = (self.troubled.pop().expect("one is troubled"), &mut self.world);
        let leader = world.nodes[world.leader(0).expect("it is whole")].place.machine;
        let cut = Cut { until: world.now + 2 * SPELL, holds: false };
        let cuts = [(leader, machine), (machine, leader)].into_iter().zip(ways);
        world.cells[0].cuts.extend(cuts.filter(|it| it.1).map(|(way, _)| (way, cut)));
        let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
        world.end_node(world.node_on(machine), death);
        self.returning = Some(machine);
    }
}

pub fn restart_beyond_a_cut(seed: u64) -> Checked<Harm> {
    let mut trial = Trial::new(seed, [3, 5, 7][seed as usize % 3], true)?;
    let ways = trial.world.rng.one_of(&[[true, true], [true, false], [false, true]]);
    trial.restart_away_from_the_leader(ways);
    trial.run(SPELL)
}

fn keep_restarting(world: &mut World, machine: usize) {
    if let Some(id) = world.running_on(machine) {
        world.end_node(id, Death::Kill);
    }
    let pause = world.rng.up_to(ms(400));
    world.after(pause, move |world| keep_restarting(world, machine));
}

fn assert_restarts_harmless(seeds: u64) {
    assert_harmless(0..seeds, |seed| restart_beyond_a_cut(seed).map(|harm| (seed, harm)));
    assert_harmless((0..seeds).map(Plot::of_the_leader), |plot| {
        let is_cut = |trial: &mut Trial| trial.world.rng.chance(0.7);
        let harm = plot.play_after(|trial| {
            let ways = [is_cut(trial), is_cut(trial)];
            trial.restart_away_from_the_leader(ways)
        })?;
        Ok((plot, harm))
    });
}

fn assert_hostile_newcomers_harmless(seeds: u64) {
    assert_harmless((0..seeds).map(Plot::of_followers), |plot| {
        let harm = plot.play_after(|Trial { world, troubled, .. }| {
            troubled.iter().for_each(|&machine| keep_restarting(world, machine))
        })?;
        Ok((plot, harm))
    });
}

#[test]
fn neither_a_cut_link_nor_a_hostile_leader_keeps_a_seat_empty() {
    assert_restarts_harmless(18);
}

#[test]
fn hostile_newcomers_unseat_no_leader_and_delay_no_call() {
    assert_hostile_newcomers_harmless(18);
}

#[test]
#[ignore = "takes minutes"]
fn at_length_restarts_are_not_felt() {
    assert_restarts_harmless(400);
    assert_hostile_newcomers_harmless(400);
}
