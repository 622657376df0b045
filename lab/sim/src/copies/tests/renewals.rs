//! Owners with copies that carry on after a recovery.

use super::{FOR_GOOD, holds, holds_only_without};
use crate::copies::story::PATIENCE;
use crate::rng::ms;
use tallyguard_copies::LinkRefusal;
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::{Code, Error, SpillLimits};

#[test]
fn after_a_lossless_recovery_no_program_exits_and_no_standby_takes_over() {
    holds(|world| {
        let (owner, _) = world.serve()?;
        let running = world.running();
        for _ in 0..2 {
            let outage = world.rng.up_to(ms(3000));
            world.mesh.down_until = world.now + outage;
            world.run_for(outage)?;
            world.recover(world.mesh.record);
            world.run_for(ms(3000))?;
            world.write(owner)?;
        }
        match world.running() == running && world.owner() == Some(owner) {
            true => world.check_history(),
            false => Err(format!("{:?} run, of {running:?}", world.running())),
        }
    });
}

#[test]
fn an_owner_ends_if_its_stores_have_no_room_to_write_its_state_afresh() {
    holds(|world| {
        let owner = world.write_alone(0)?;
        world.mesh.down_until = world.now + ms(2000);
        world.write_a_key(owner);
        world.run_for(ms(2000))?;
        (0..world.hosts.len()).for_each(|host| world.stores.shelf(host).set_full(true));
        world.expects_an_alarm = true;
        world.recover(world.mesh.record);
        world.run_for(ms(60_000))?;
        match world.programs[owner].ended {
            Some(Error::Recovered) => Ok(()),
            _ => Err("it neither serves nor ends".into()),
        }
    });
}

#[test]
fn an_owner_carries_on_for_as_long_as_slow_links_take_its_state() {
    holds(|world| {
        world.plan.widest_value = 400_000;
        let owner = world.write_alone(0)?;
        (0..40).try_for_each(|_| world.write(owner))?;
        world.mesh.down_until = world.now + ms(2000);
        world.write_a_key(owner);
        world.run_for(ms(2000))?;
        world.link_bytes_per_s = Some(20_000);
        world.recover(world.mesh.record);
        world.run_for(ms(200_000))?;
        world.link_bytes_per_s = None;
        world.programs[owner].ended.as_ref().map_or(Ok(()), |why| Err(why.to_string()))?;
        world.write(owner)
    });
}

#[test]
fn no_standby_takes_over_from_an_owner_whose_writes_each_need_seconds_of_its_links() {
    holds(|world| {
        let (owner, _) = world.serve()?;
        world.traffic_until = world.now;
        world.run_for(ms(1000))?;
        (world.plan.widest_value, world.link_bytes_per_s) = (1_000_000, Some(200_000));
        for _ in 0..8 {
            world.write_a_key(owner);
            world.run_for(ms(9000))?;
        }
        if world.owner() == Some(owner) { Ok(()) } else { Err("it was deposed".into()) }
    });
}

#[test]
fn the_links_for_segments_hear_of_the_new_claim_too() {
    holds(|world| {
        (world.plan.options.spills, world.plan.widest_value) = (SpillLimits::scaled_to(600), 700);
        let owner = world.write_alone(0)?;
        world.run_for(ms(2000))?;
        world.recover(world.mesh.record);
        world.run_for(ms(2000))?;
        (0..10).try_for_each(|_| world.write(owner))?;
        match world.refusals.contains(&LinkRefusal::BadRequest) {
            true => Err("a store was sent a segment on a link with no claim".into()),
            false => Ok(()),
        }
    });
}

#[test]
fn a_standby_takes_over_from_an_owner_that_did_not_outlive_the_recovery() {
    holds(|world| {
        let (owner, _) = world.serve()?;
        world.recover(world.mesh.record);
        world.kill(owner);
        world.run_until("a takeover", PATIENCE, |world| world.owner().is_some_and(|it| it != owner))
    });
}

#[test]
fn a_sleeping_owner_does_not_hide_a_recovery_that_lost_its_successors_writes() {
    holds_only_without(Bug::RenewalIgnoresTheStorage, "claimed again", |world| {
        let homes = world.homes();
        let sleeper = world.write_alone(homes[0])?;
        let (old, wakes_at) = (world.mesh.record, world.now + ms(20_000));
        world.pause(sleeper, wakes_at);
        let successor = world.write_alone(homes[1])?;
        world.kill(successor);
        world.expects_an_alarm = true;
        world.recover(old);
        world.run_for(ms(30_000))?;
        match (world.owner(), world.programs[sleeper].ended.clone()) {
            (None, Some(Error::Recovered))
                if world.refusal_on(homes[2]) == Some(Code::MeshBehind) =>
            {
                Ok(())
            }
            (Some(_), _) => Err("it has claimed again".into()),
            (None, ended) => Err(format!("it ended {ended:?}")),
        }
    });
}

#[test]
fn a_move_to_a_cell_that_was_once_recovered_makes_no_boot_need_two_whole_zones() {
    super::groups::holds_on_six(&[], "", |world| {
        let [first, second, _] = world.homes();
        let owner = world.write_alone(first)?;
        (world.mesh.record, world.mesh.generation) = (world.mesh.record.moved(0, 1), 1);
        world.programs[owner].generation = Some(1);
        world.write(owner)?;
        world.stop_store(world.spare_beside(first), FOR_GOOD);
        world.cut_power(first, FOR_GOOD);
        world.boot(second).map(drop)
    });
}
