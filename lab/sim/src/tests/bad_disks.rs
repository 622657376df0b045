//! Changes of voters and elections while a majority's disks are broken or slow.

use super::scenarios::{leader, quiet_world_with_spares, votes};
use crate::calm::CALM_TIMEOUT;
use crate::faults::NodeFault::{self, FillDisk, Kill, Pause, StallDisk};
use crate::mesh::{Death, NodeId};
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::status::SeatState;

fn voting_followers(world: &World) -> Vec<NodeId> {
    let follows = |&id: &NodeId| id != leader(world) && votes(world, id);
    world.live_ids(0).into_iter().filter(follows).collect()
}

pub(super) fn slow_down(world: &mut World, nodes: &[NodeId], sync: Option<Duration>) {
    for &id in nodes {
        world.machine(world.nodes[id].place).slow_sync = sync;
    }
}

/// Of three voters, one loses its disk, and `gap` later another meets `second`. Every spare restarts
/// during the outage. The cell must then come back by itself.
fn restart_spares_in_an_outage(first: NodeFault, gap: Duration, second: NodeFault) -> Checked {
    let mut world = quiet_world_with_spares(3, 3, 0, ms(9000))?;
    let followers = voting_followers(&world);
    let end = world.now + ms(8500);
    // Or the restarts of the founding would have a careful run spare the voter.
    world.cells[0].wounded.clear();
    world.strike_node(followers[0], first, end);
    let began = world.now;
    // Only a write finds the fault.
    if !gap.is_zero() {
        world.order(0, Action::CancelPermit)?;
    }
    world.run_for((began + gap).saturating_sub(world.now))?;
    world.strike_node(followers[1], second, end);
    world.run_for(ms(7500) - gap)?;
    let spares = world.live_ids(0).into_iter().filter(|id| !followers.contains(id));
    for id in Vec::from_iter(spares.filter(|&id| !votes(&world, id))) {
        world.end_node(id, Death::Kill);
    }
    world.run_for(ms(2000))?;
    world.await_whole(0)?;
    world.finish()
}

#[test]
fn spares_that_restart_while_a_majority_cannot_sync_do_not_close_the_cell() -> Checked {
    for first in [FillDisk, StallDisk] {
        for second in [FillDisk, StallDisk, Kill, Pause] {
            // With the longer gaps, the change falls due before the second fault shows.
            for gap in [0, 1500, 2900, 3900].map(ms) {
                restart_spares_in_an_outage(first, gap, second)
                    .map_err(|error| format!("{first:?}, {second:?} after {gap:?}: {error}"))?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_change_of_voters_that_waits_out_an_outage_is_caught() {
    for (gap, second) in [(1500, Kill), (2900, Kill), (3900, Kill)] {
        let play = || restart_spares_in_an_outage(StallDisk, ms(gap), second);
        let error = Bug::VotersChangeUnprobed.plant(play).expect_err("the cell closes");
        assert!(error.contains("of calm"), "{second:?} after {gap} ms: {error}");
    }
}

#[test]
fn spares_take_over_from_a_majority_that_is_too_slow_to_say_that_it_syncs() -> Checked {
    let mut world = quiet_world_with_spares(3, 3, 0, 2 * CALM_TIMEOUT)?;
    let followers = voting_followers(&world);
    slow_down(&mut world, &followers, Some(ms(2500)));
    let is_replaced = |world: &World| followers.iter().any(|&id| !votes(world, id));
    assert!(world.run_until(2 * CALM_TIMEOUT, is_replaced)?);
    Ok(())
}

/// Whether the leader's log holds a change of voters that has not ended.
fn is_changing_voters(world: &World) -> bool {
    let log = world.leader(0).and_then(|id| world.nodes[id].log.on_disk());
    log.is_some_and(|log| log.summary().voter_sets.len() > 1)
}

/// Kills the spares and `voter` once a change of voters is in the log, and then mends the disks.
fn restart_spares_in_a_change(mut world: World, voter: Option<NodeId>) -> Checked {
    let all = world.live_ids(0);
    let spares = Vec::from_iter(all.iter().copied().filter(|&id| !votes(&world, id)));
    let end = world.now + ms(40_000);
    while !is_changing_voters(&world) && world.now < end {
        world.run_for(ms(50))?;
    }
    for id in spares.into_iter().chain(voter) {
        world.end_node(id, Death::Kill);
    }
    slow_down(&mut world, &all, None);
    world.run_for(end.saturating_sub(world.now) + ms(5000))?;
    world.await_whole(0)?;
    world.finish()
}

/// Both followers are very slow, or one is and the other has stopped.
fn restart_spares_beside_slow_voters(spares: u8, stopped: Option<usize>, seed: u64) -> Checked {
    let mut world = quiet_world_with_spares(3, spares, seed, ms(45_000))?;
    let followers = voting_followers(&world);
    slow_down(&mut world, &followers, Some(ms(2500)));
    if let Some(stopped) = stopped {
        slow_down(&mut world, &[followers[stopped]], None);
        world.cells[0].wounded.clear();
        world.strike_node(followers[stopped], Kill, world.now + ms(42_000));
    }
    restart_spares_in_a_change(world, None)
}

#[test]
fn spares_that_restart_as_they_relieve_slow_voters_do_not_close_the_cell() -> Checked {
    // Of two spares, only one is in a follower's zone.
    for (spares, stopped) in [(3, &[None][..]), (3, &[Some(0)]), (2, &[Some(0), Some(1)])] {
        let mut closed = 0;
        for (seed, &stopped) in (0..2).flat_map(|seed| stopped.iter().map(move |it| (seed, it))) {
            let play = || restart_spares_beside_slow_voters(spares, stopped, seed);
            play().map_err(|error| format!("{spares} spares, {stopped:?}, {seed}: {error}"))?;
            let old = Bug::SlowVotersGoTogether.plant(play);
            closed += u32::from(old.is_err_and(|error| error.contains("of calm")));
        }
        assert!(closed > 0, "the old rule held with {spares} spares and {stopped:?}");
    }
    Ok(())
}

/// The second disk hangs too late for the probe, so the change waits out the outage.
#[test]
fn nor_do_they_if_a_majority_cannot_sync_from_just_after_the_probe() -> Checked {
    let mut world = quiet_world_with_spares(3, 3, 0, ms(45_000))?;
    let followers = voting_followers(&world);
    slow_down(&mut world, &followers[..1], Some(ms(20_000)));
    slow_down(&mut world, &followers[1..], Some(ms(100)));
    world.order(0, Action::CancelPermit)?;
    // `run_until` would look so seldom by then that the change could be all but over.
    let limit = world.now + ms(15_000);
    while !is_changing_voters(&world) {
        assert!(world.now < limit);
        world.run_for(ms(1))?;
    }
    world.cells[0].wounded.clear();
    world.strike_node(followers[1], StallDisk, world.now + ms(8000));
    world.run_for(ms(4000))?;
    assert!(is_changing_voters(&world));
    restart_spares_in_a_change(world, None)
}

/// Only one of the three voters stops, but the change counts on it and on the spare.
#[test]
#[should_panic(expected = "of calm")]
fn known_issue_a_voter_and_a_spare_that_stop_during_a_change_of_voters_close_the_cell() {
    let mut world = quiet_world_with_spares(3, 3, 0, ms(45_000)).unwrap();
    let followers = voting_followers(&world);
    slow_down(&mut world, &followers[..1], Some(ms(2500)));
    slow_down(&mut world, &followers[1..], Some(ms(100)));
    restart_spares_in_a_change(world, Some(followers[1])).unwrap();
}

/// How long a follower takes to vote again, if it restarts on a disk slower than the others'.
fn rejoin(voters: Duration, joiner: Duration, seed: u64) -> Checked<Duration> {
    let mut world = quiet_world_with_spares(3, 0, seed, ms(0))?;
    let (old, began, all) = (voting_followers(&world)[0], world.now, world.live_ids(0));
    slow_down(&mut world, &all, Some(voters));
    slow_down(&mut world, &[old], Some(joiner));
    world.end_node(old, Death::Kill);
    let voting =
        |world: &World| world.live_ids(0).into_iter().filter(|&id| votes(world, id)).count();
    while voting(&world) < 3 && world.now - began < ms(40_000) {
        world.run_for(ms(50))?;
    }
    Ok(world.now - began)
}

#[test]
fn the_probe_does_not_keep_a_joiner_with_a_slow_disk_from_its_vote() -> Checked {
    // Each limit, in tenths, lies between what the probes cost there and what the old rule did.
    for (voters, joiner, tenths) in [(ms(400), ms(800), 14), (ms(1000), ms(1000), 16)] {
        // Over six seeds, the ratio varies by a quarter.
        let total = || (0..48).map(|seed| rejoin(voters, joiner, seed)).sum::<Checked<Duration>>();
        // The probes' own commits take the rest.
        let limit = Bug::VotersChangeUnprobed.plant(total)? * tenths / 10;
        assert!(total()? < limit, "syncs of {voters:?} and {joiner:?}");
        assert!(Bug::ReadinessLapsesAtOnce.plant(total)? > limit);
    }
    Ok(())
}

/// How long the voters take to replace a killed leader under load, if `slow` followers' syncs take
/// about `sync`. With an even seed the leader's do too.
fn election(voters: u8, slow: usize, sync: Duration, seed: u64) -> Checked<Duration> {
    let mut world = quiet_world_with_spares(voters, 0, seed, 2 * CALM_TIMEOUT)?;
    let (old, followers) = (leader(&world), voting_followers(&world));
    slow_down(&mut world, &followers[..slow], Some(sync));
    slow_down(&mut world, &[old], seed.is_multiple_of(2).then_some(sync));
    let warm_up = ms(3000) + world.rng.up_to(sync);
    world.run_for(warm_up)?;
    world.run_until(CALM_TIMEOUT, |world| world.leader(0).is_some())?;
    let (old, began) = (leader(&world), world.now);
    world.strike_node(old, Kill, began + 2 * CALM_TIMEOUT);
    while world.leader(0).is_none() && world.now - began < CALM_TIMEOUT {
        world.run_for(ms(10))?;
    }
    Ok(world.now - began)
}

/// The voters, how many followers are slow, and the syncs that one attempt may take. That is two for
/// each message in a row that a slow voter sends.
const SLOW_MAJORITIES: [(u8, usize, u32); 3] = [(3, 1, 4), (3, 2, 8), (5, 4, 8)];

/// Whether three in four elections take no longer than one attempt. The rest may split their votes.
fn mostly_takes_one_attempt((voters, slow, syncs): (u8, usize, u32)) -> Checked<bool> {
    let sync = ms(200);
    let times = (0..16).map(|seed| election(voters, slow, sync, seed));
    let mut times = times.collect::<Checked<Vec<_>>>()?;
    times.sort();
    println!("{slow} slow followers among {voters} voters: {times:?}");
    Ok(times[11] <= sync * syncs + sync)
}

#[test]
fn an_election_on_slow_disks_mostly_takes_one_attempt() -> Checked {
    for cell in SLOW_MAJORITIES {
        assert!(mostly_takes_one_attempt(cell)?);
    }
    Ok(())
}

#[test]
fn ballots_that_wait_for_the_disk_are_caught() -> Checked {
    for cell in SLOW_MAJORITIES {
        assert!(!Bug::BallotsWaitForTheDisk.plant(|| mostly_takes_one_attempt(cell))?);
    }
    Ok(())
}

/// A careful run spares the leader beside such a disk, so [`election`] cannot play this.
fn elect_beside_a_very_slow_follower(limit: Duration) -> Checked {
    let sync = ms(4000);
    for seed in 0..8 {
        let mut world = quiet_world_with_spares(3, 0, seed, 6 * CALM_TIMEOUT)?;
        let followers = voting_followers(&world);
        slow_down(&mut world, &followers[..1], Some(sync));
        let warm_up = 3 * sync + world.rng.up_to(sync);
        world.run_for(warm_up)?;
        let began = world.now;
        world.end_node(leader(&world), Death::Kill);
        while world.leader(0).is_none() {
            assert!(world.now - began < limit, "no leader with seed {seed}");
            world.run_for(ms(10))?;
        }
    }
    Ok(())
}

#[test]
fn an_election_beside_one_very_slow_follower_ends_within_30_s() {
    elect_beside_a_very_slow_follower(CALM_TIMEOUT).unwrap();
}

#[test]
fn a_power_cut_during_an_outage_needs_no_spares_log() -> Checked {
    let play = || -> Checked<usize> {
        let mut world = quiet_world_with_spares(3, 3, 0, ms(9000))?;
        for id in voting_followers(&world) {
            world.strike_node(id, StallDisk, world.now + ms(8500));
        }
        world.run_for(ms(7500))?;
        world.blackout(0);
        let logs = world.nodes.iter().filter_map(|node| node.log.on_disk());
        Ok(logs.map(|log| log.summary().voter_sets.len()).max().expect("there are logs"))
    };
    assert_eq!(play()?, 1, "no log names other voters");
    assert_eq!(Bug::VotersChangeUnprobed.plant(play)?, 2);
    Ok(())
}

/// Three voters, each of whose syncs take about `sync`.
fn slow_cell(sync: Duration, seed: u64) -> Checked<World> {
    let mut world = quiet_world_with_spares(3, 0, seed, 2 * CALM_TIMEOUT)?;
    let all = world.live_ids(0);
    slow_down(&mut world, &all, Some(sync));
    world.run_for(ms(3000))?;
    Ok(world)
}

fn boot_after_the_leaders_death(sync: Duration, owner_runs: bool) {
    for seed in 0..4 {
        let mut world = slow_cell(sync, seed).unwrap();
        world.plan.hosts_meddle = false;
        world.plan.options.timeout = ms(10_000);
        assert!(world.run_until(CALM_TIMEOUT, |world| world.leader(0).is_some()).unwrap());
        if !owner_runs {
            world.running(0).into_iter().for_each(|owner| world.kill_program(owner));
        }
        world.end_node(leader(&world), Death::Kill);
        let id = world.launch_on_true_disk(0);
        let is_over = |world: &World| world.programs[id].booting.is_none();
        assert!(world.run_until(CALM_TIMEOUT, is_over).unwrap());
        let program = &world.programs[id];
        assert!(program.has_booted, "with syncs of {sync:?}, the boot ended {:?}", program.ended);
    }
}

#[test]
fn a_boot_whose_read_and_claim_are_each_answered_in_time_succeeds() {
    boot_after_the_leaders_death(ms(1000), false);
}

/// Expected to fail: an election and a boot take several commits in a row.
#[test]
#[should_panic = "with syncs of 2s, the boot ended Some(Unavailable"]
fn known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks() {
    [100, 2000].into_iter().for_each(|sync| boot_after_the_leaders_death(ms(sync), true));
}

fn elections_among_slow_disks(sync: Duration, seed: u64) -> u64 {
    let mut world = slow_cell(sync, seed).unwrap();
    let term = |world: &World| world.nodes[0].status().expect("it runs").term;
    let before = term(&world);
    world.run_for(CALM_TIMEOUT).unwrap();
    term(&world) - before
}

#[test]
fn a_leader_keeps_its_place_among_disks_that_all_stall_at_times() {
    for seed in 0..4 {
        let elections = || elections_among_slow_disks(ms(450), seed);
        assert!(elections() <= 1, "seed {seed}");
        assert!(Bug::HandoverIgnoresDisks.plant(elections) > 1, "seed {seed}");
    }
}

#[test]
fn a_restarted_node_gets_its_seat_back_however_long_its_log_takes_to_begin() -> Checked {
    let mut world = quiet_world_with_spares(3, 0, 0, ms(1000))?;
    let old = voting_followers(&world)[0];
    let (place, begun) = (world.nodes[old].place, world.now + ms(25_000));
    world.end_node(old, Death::Kill);
    world.machine(place).stalled_until = begun;
    let new = world.launch_joiner(place);
    world.run_for(ms(30_000))?;
    assert!(world.nodes[new].is_alive() && votes(&world, new));
    Ok(())
}

#[test]
fn a_node_is_no_spare_until_its_log_has_begun() -> Checked {
    let mut world = quiet_world_with_spares(3, 1, 0, ms(1000))?;
    let old = world.live_ids(0).into_iter().find(|&id| !votes(&world, id)).unwrap();
    let (place, begun) = (world.nodes[old].place, world.now + ms(15_000));
    world.end_node(old, Death::Kill);
    world.machine(place).stalled_until = begun;
    world.launch_joiner(place);
    for state in [SeatState::Joining, SeatState::Spare] {
        world.run_for(ms(12_000))?;
        assert_eq!(world.view(0).unwrap().seats[place.machine].state, state);
    }
    Ok(())
}

/// A disk that is as slow as the leader's now and then wins a trial.
#[test]
fn a_leader_passes_over_voters_whose_syncs_are_slow() {
    let has_elections = |seed| elections_among_slow_disks(ms(800), seed) > 0;
    assert!(!(0..8).any(has_elections));
    assert!(Bug::HandoverIgnoresSlowSyncs.plant(|| (0..24).any(has_elections)));
}

#[test]
fn a_leader_whose_disk_hangs_still_makes_way_for_a_slow_voter() -> Checked {
    let mut replaced = 0;
    for seed in 0..6 {
        let mut world = slow_cell(ms(600), seed)?;
        assert!(world.run_until(CALM_TIMEOUT, |world| world.leader(0).is_some())?);
        let old = leader(&world);
        world.strike_node(old, StallDisk, world.now + 4 * CALM_TIMEOUT);
        let is_replaced = |world: &World| world.leader(0).is_some_and(|it| it != old);
        replaced += u32::from(world.run_until(CALM_TIMEOUT, is_replaced)?);
    }
    assert!(replaced >= 4, "only {replaced} times in 6");
    Ok(())
}

#[test]
fn a_hung_leader_among_very_slow_voters_is_replaced_within_20_s() {
    for seed in 0..32 {
        let mut world = slow_cell(ms(600), seed).unwrap();
        assert!(world.run_until(CALM_TIMEOUT, |world| world.leader(0).is_some()).unwrap());
        let old = leader(&world);
        world.strike_node(old, StallDisk, world.now + 4 * CALM_TIMEOUT);
        let is_replaced = |world: &World| world.leader(0).is_some_and(|it| it != old);
        let replaced = world.run_until(ms(20_000), is_replaced).unwrap();
        assert!(replaced, "with seed {seed}, it still leads, or nobody does");
    }
}

/// Seats 0, 3 and 6 share a zone, and so a vote. The voter on 0 and the spare on `slow` turn slow.
/// Returns whether the spare on `sound` gets the vote.
fn sound_spare_gets_the_vote(slow: usize, sound: usize, seed: u64) -> Checked<bool> {
    let mut world = quiet_world_with_spares(3, 4, seed, 2 * CALM_TIMEOUT)?;
    let mut all = world.live_ids(0);
    all.sort_by_key(|&id| world.nodes[id].place.machine);
    slow_down(&mut world, &[all[0], all[slow]], Some(ms(1300)));
    world.run_until(CALM_TIMEOUT, |world| votes(world, all[sound]))
}

#[test]
fn a_sound_spare_gets_the_vote_that_two_slow_nodes_cannot_keep() {
    assert!(sound_spare_gets_the_vote(6, 3, 0).unwrap(), "it gets none even on the lower seat");
    for seed in 0..8 {
        assert!(sound_spare_gets_the_vote(3, 6, seed).unwrap(), "they trade the vote: {seed}");
    }
}

/// Seats 0, 3 and 6 share a vote. A disk that is slow only under a voter's load passes for quick on a spare.
#[test]
fn a_sound_spare_gets_the_vote_beside_two_disks_that_are_quick_while_idle() {
    let gets_it = |seed| {
        let mut world = quiet_world_with_spares(3, 4, seed, 2 * CALM_TIMEOUT).unwrap();
        let on = |world: &World, machine| {
            world.live_ids(0).into_iter().find(|&id| world.nodes[id].place.machine == machine)
        };
        let end = world.now + CALM_TIMEOUT;
        while world.now < end {
            for id in [0, 3].map(|machine| on(&world, machine)).into_iter().flatten() {
                let sync = votes(&world, id).then_some(ms(1300));
                slow_down(&mut world, &[id], sync);
            }
            world.run_for(ms(100)).unwrap();
            if on(&world, 6).is_some_and(|id| votes(&world, id)) {
                return true;
            }
        }
        false
    };
    assert!((0..4).all(gets_it));
    assert!(!Bug::SparesGoBySeat.plant(|| (0..4).all(gets_it)));
}
