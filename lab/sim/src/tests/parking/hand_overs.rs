//! Batons on links that stall, and that overtake each other.

use super::planted::fails_only_with;
use super::scenarios::{await_keepers, kept_world, stop_all};
use crate::calm::CALM_TIMEOUT;
use crate::mesh::{Death, NodeId};
use crate::rng::ms;
use crate::world::{Checked, World};
use tallyguard_protocol::parking::ToKeeper;
use tallyguard_protocol::planted::Bug;

const TO_KEEPER: usize = 0;
const FROM_KEEPER: usize = 1;
const LOST: &str = "lost its majority";

fn step_until<T>(world: &mut World, found: impl Fn(&World) -> Option<T>) -> Checked<T> {
    loop {
        if let Some(it) = found(world) {
            return Ok(it);
        } else if !world.step(CALM_TIMEOUT)? {
            return Err(format!("the cell has {LOST}"));
        }
    }
}

fn next_to_ask_for_a_baton(world: &mut World) -> Checked<NodeId> {
    step_until(world, |world| Some(world.live(0).find(|(_, it)| it.unused_baton.is_some())?.0))
}

#[test]
fn launches_that_stop_while_their_batons_are_on_the_way_give_them_back() {
    fails_only_with(Bug::UnusedBatonIsDropped, LOST, || {
        let mut world = kept_world(3, 0, 0, ms(500))?;
        stop_all(&mut world);
        for _ in 0..12 {
            let asker = next_to_ask_for_a_baton(&mut world)?;
            world.stop_node(asker);
        }
        world.finish()
    });
}

#[test]
fn a_launch_that_has_joined_by_the_time_that_its_baton_comes_gives_it_back() {
    fails_only_with(Bug::UnusedBatonIsDropped, LOST, || {
        let mut world = kept_world(3, 0, 0, ms(8000))?;
        stop_all(&mut world);
        let asker = next_to_ask_for_a_baton(&mut world)?;
        world.stall_keeper_link(asker, FROM_KEEPER, world.now + ms(3000));
        // Its disk keeps it from getting the seat's vote.
        world.machine(world.nodes[asker].place).stalled_until = world.now + ms(4000);
        world.run_for(ms(3100))?;
        assert!(world.nodes[asker].sessions.is_some() && world.nodes[asker].resumed_from.is_none());
        let other = world.live_ids(0).into_iter().find(|&id| id != asker).unwrap();
        world.end_node(other, Death::PowerLoss);
        world.finish()
    });
}

#[test]
fn a_late_order_to_forget_spares_the_baton_of_a_later_launch() {
    fails_only_with(Bug::ForgetErasesLaterBatons, LOST, || {
        let mut world = kept_world(3, 0, 0, ms(6000))?;
        let (place, cell) = (world.nodes[0].place, world.cells[0].charter().id());
        let (except, until) =
            (Vec::from_iter(world.nodes.iter().map(|it| it.member())), world.now + ms(3000));
        world.stall_keeper_link(0, TO_KEEPER, until);
        world.send_to_keeper(0, ToKeeper::Forget { cell, except, generations_below: 0 });
        world.stop_node(0);
        let successor = world.launch_joiner(place);
        await_keepers(&mut world)?;
        world.machine(place).down_until = until + ms(100);
        world.stop_node(successor);
        world.end_node(1, Death::PowerLoss);
        world.finish()
    });
}

#[test]
fn no_node_fills_the_socket_of_a_keeper_that_stalls() {
    fails_only_with(Bug::AsksASilentKeeperAgain, "filled the socket", || {
        let mut world = kept_world(3, 0, 0, ms(8000))?;
        stop_all(&mut world);
        world.run_for(ms(5))?;
        let until = world.now + ms(6000);
        world.cells[0].machines[..2].iter_mut().for_each(|it| it.keeper_withheld_until = until);
        world.finish()
    });
}
