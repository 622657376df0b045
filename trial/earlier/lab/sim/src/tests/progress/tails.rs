//! The slowest 1% of a busy fleet's writes during a fault, beside the same before it. Every process
//! has short stalls throughout, as on real machines.

use super::trial::{LONGEST_WAIT, quiet_plan};
use crate::calm::CALM_TIMEOUT;
use crate::fleet::ProgramId;
use crate::mesh::{Cut, Place};
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World};
use std::time::Duration;

const SEEDS: u64 = 6;
const HOSTS: usize = 60;
const GATEWAYS: usize = 6;
const SPELL: Duration = ms(4200);
const FLAP: Duration = ms(300);

#[derive(Debug, Clone, Copy)]
enum Trouble {
    GatewayStutters,
    /// This many nodes, the leader among them, are cut off together.
    CutOff(usize),
    Flap(usize),
    LeaderSlows,
    TwoFreeze,
}

fn keep_writing(world: &mut World, id: ProgramId) {
    world.write_a_key(id);
    let pause = world.rng.up_to(ms(16));
    world.after(pause, move |world| keep_writing(world, id));
}

/// Stalls a node or a gateway now and then, unless a fault has frozen it.
fn keep_stalling(world: &mut World, frozen: Vec<usize>) {
    let (process, longest) = (world.rng.within(0..5 + GATEWAYS), world.rng.one_of(&[3, 3, 6, 12]));
    let length = world.rng.up_to(ms(longest));
    if !frozen.contains(&process) {
        freeze(world, process, length);
    }
    let pause = world.rng.up_to(ms(60));
    world.after(length + pause, move |world| keep_stalling(world, frozen));
}

/// The machines of nodes are numbered first, and then the gateways.
fn freeze(world: &mut World, process: usize, length: Duration) {
    if let Some(gateway) = process.checked_sub(5) {
        world.pause_relay(gateway);
        world.after(length, move |world| world.resume_relay(gateway));
    } else {
        let node = world.node_on(process);
        world.pause_node(node);
        world.after(length, move |world| world.resume_node(node));
    }
}

impl Trouble {
    /// It has begun if `elapsed` is zero. This is called every [`FLAP`].
    fn strike(self, world: &mut World, machines: [usize; 5], elapsed: Duration) {
        let is_on = (elapsed.as_millis() / FLAP.as_millis()).is_multiple_of(2);
        match self {
            Self::GatewayStutters if is_on => freeze(world, 5, FLAP),
            Self::TwoFreeze if elapsed.is_zero() => {
                machines[..2].iter().for_each(|&it| freeze(world, it, SPELL))
            }
            Self::Flap(_) if !is_on => {}
            Self::CutOff(count) | Self::Flap(count) => {
                let cut = Cut { until: world.now + FLAP + ms(1), holds: true };
                let (troubled, well) = machines.split_at(count);
                for (&a, &b) in troubled.iter().flat_map(|a| well.iter().map(move |b| (a, b))) {
                    world.cells[0].cuts.extend([((a, b), cut), ((b, a), cut)]);
                }
            }
            Self::LeaderSlows => {
                for step in (0..10).map(|step| FLAP * step / 10) {
                    world.after(step, move |world| {
                        let delays = (0..5).map(|other| (other, [(elapsed + step) / 20, ms(0)]));
                        world
                            .machine(Place { cell: 0, machine: machines[0] })
                            .link_delays
                            .extend(delays);
                    });
                }
            }
            _ => {}
        }
    }

    /// The waits of the writes that were made before the trouble and during it.
    fn play(self, seed: u64) -> Checked<[Vec<Duration>; 2]> {
        let mut rng = SeededRng::new(seed);
        let plan =
            Plan { volumes: HOSTS, gateways: GATEWAYS, hop: ms(1), ..quiet_plan(5, &mut rng) };
        let mut world = World::new(plan, rng);
        world.set_up()?;
        let programs = Vec::from_iter((0..HOSTS).map(|volume| world.launch_on_true_disk(volume)));
        world.run_until(CALM_TIMEOUT, |world| {
            programs.iter().all(|&id| world.programs[id].has_booted)
        })?;
        programs.into_iter().for_each(|id| keep_writing(&mut world, id));
        let leader = world.nodes[world.leader(0).expect("it is whole")].place.machine;
        let machines = std::array::from_fn(|it| (leader + it) % 5);
        let frozen = match self {
            Self::GatewayStutters => vec![5],
            Self::TwoFreeze => machines[..2].to_vec(),
            _ => Vec::new(),
        };
        keep_stalling(&mut world, frozen);
        world.run_for(ms(1000))?;
        let began = [world.now, world.now + SPELL];
        world.run_for(SPELL)?;
        while world.now < began[1] + SPELL {
            let elapsed = world.now - began[1];
            self.strike(&mut world, machines, elapsed);
            world.run_for(FLAP)?;
        }
        world.run_for(ms(500))?;
        Ok(began.map(|start| {
            let calls =
                world.history.iter().map(|call| (Duration::from_nanos(call.start_ns), call.end_ns));
            let calls = calls.filter(|(at, _)| (start..start + SPELL).contains(at));
            calls.map(|(at, end)| end.map_or(world.now, Duration::from_nanos) - at).collect()
        }))
    }

    /// Checks the longest wait, and returns the p99 as a multiple of the steady one.
    fn measure(self, seeds: u64) -> Checked<f64> {
        let mut waits = [Vec::new(), Vec::new()];
        for seed in 0..seeds {
            waits.iter_mut().zip(self.play(seed)?).for_each(|(all, more)| all.extend(more));
        }
        let [(steady, _), (p99, longest)] = waits.map(|mut waits| {
            waits.sort_unstable();
            (waits[waits.len() * 99 / 100], waits[waits.len() - 1])
        });
        let ratio = p99.div_duration_f64(steady);
        println!("{self:?}: p99 {p99:.1?}, {ratio:.2} times the steady one; longest {longest:.0?}");
        assert!(longest <= LONGEST_WAIT, "{self:?}: {longest:?}");
        Ok(ratio)
    }
}

#[test]
fn two_nodes_that_flap_together_cost_a_busy_fleet_no_long_wait() -> Checked {
    Trouble::Flap(2).measure(1).map(drop)
}

#[test]
#[ignore = "takes minutes"]
fn at_length_one_troubled_node_or_gateway_hardly_moves_the_p99() -> Checked {
    for trouble in
        [Trouble::GatewayStutters, Trouble::CutOff(1), Trouble::Flap(1), Trouble::LeaderSlows]
    {
        assert!(trouble.measure(SEEDS)? <= 1.25, "{trouble:?}");
    }
    Ok(())
}

/// The other three are then all needed, so each stall of theirs is felt however the two have failed.
#[test]
#[ignore = "takes minutes"]
fn at_length_two_troubled_nodes_move_the_p99_no_more_than_two_stopped_ones() -> Checked {
    let stopped = Trouble::TwoFreeze.measure(SEEDS)?;
    for trouble in [Trouble::CutOff(2), Trouble::Flap(2)] {
        assert!(trouble.measure(SEEDS)? <= 1.1 * stopped, "{trouble:?}");
    }
    Ok(())
}
