//! Owners that carry on after their cell's recovery, and those that must not.

use crate::rig::{Content, Event, KeylessDisk, Life, Rig, VOLUME, content};
use crate::spills::spilling_rig;
use rand::Rng;
#[cfg(debug_assertions)]
use std::panic::catch_unwind;
use tallyguard_protocol::frame::SessionRoot;
use tallyguard_protocol::keys::{CellSecret, Secret};
#[cfg(debug_assertions)]
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState, WINDOW, generation_of};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, Error, SpillLimits, StandbyState};

/// A successor starts from `record`. It takes nothing that was meant for the old identity.
fn recover_at(rig: &mut Rig, record: Record) {
    let secret = CellSecret::new(Secret::from_bytes(rig.rng.random()));
    let cell = &mut rig.cells[0];
    (cell.sessions, cell.generation) = (SessionRoot::new(&secret), cell.generation + 1);
    cell.volumes.insert(VOLUME, VolumeState::Live(Record { owner: None, ..record }));
}

fn recover_unseen(rig: &mut Rig) {
    recover_at(rig, rig.head());
}

fn recover(rig: &mut Rig, told: usize) {
    recover_unseen(rig);
    rig.instance(told).cell_recovered();
}

fn end_of(rig: &mut Rig, program: usize) -> Option<Error> {
    rig.rest();
    rig.instance(program).ended().cloned()
}

#[test]
fn an_idle_owner_claims_again_and_writes_no_file_for_it() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    rig.rest();
    let files = rig.files(0);

    recover(&mut rig, owner);
    assert_eq!(end_of(&mut rig, owner), None);
    assert!(rig.files(0) == files);
    let epoch = rig.instance(owner).epoch();
    assert_eq!((generation_of(epoch), rig.head().epoch), (1, epoch));
    assert_eq!(rig.put(owner, "b", "2"), Ok(epoch + 1));
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content(&[("a", "1"), ("b", "2")])));
}

/// Recoveries come at any step, after an outage in which writes go on. A launch is killed at any step too. Odd
/// seeds have a disk with no key, which deletes whatever is dead. Returns how many owners had writes in doubt
/// acked, and how many had to end.
fn play(seed: u64, spills: bool) -> (usize, usize) {
    let mut rig = if spills { spilling_rig(seed) } else { Rig::new(seed) };
    if spills {
        rig.options.spills = SpillLimits::scaled_to(1500);
    }
    rig.keyless = (seed % 2 == 1).then(KeylessDisk::default);
    let (mut allowed, mut saved, mut ended) = (vec![Content::new()], 0, 0);
    for _ in 0..4 {
        let mut life = Life::boot(&mut rig, 0, &allowed);
        let steps = rig.rng.random_range(0..300);
        life.run(&mut rig, &[], steps);
        recover_unseen(&mut rig);
        let steps = rig.rng.random_range(0..20);
        life.run(&mut rig, &[], steps);
        let (acked, taken) = (life.acked(&rig), life.writes());
        rig.instance(life.program).cell_recovered();
        let steps = rig.rng.random_range(0..60);
        life.run(&mut rig, &[], steps);
        if rig.rng.random() {
            match end_of(&mut rig, life.program) {
                None => {
                    assert_eq!(life.acked(&rig), life.writes());
                    life.check_reads(&mut rig);
                    saved += usize::from(acked < taken);
                }
                Some(error) => {
                    assert!(spills && error == Error::Recovered, "{error}");
                    ended += 1;
                }
            }
        }
        allowed = life.legacy(&rig).unwrap();
        rig.cut_power(0);
    }
    Life::boot(&mut rig, 0, &allowed);
    (saved, ended)
}

#[test]
fn writes_in_doubt_are_acked_after_a_recovery_and_a_crash_meanwhile_loses_no_ack() {
    let saved: usize = (0..150).map(|seed| play(seed, false).0).sum();
    assert!(saved > 100, "{saved}");
}

#[test]
fn a_large_volume_carries_on_too_unless_it_uses_a_segment_that_the_head_lacks() {
    let (saved, ended): (Vec<_>, Vec<_>) = (0..150).map(|seed| play(seed, true)).unzip();
    let (saved, ended) = (saved.iter().sum::<usize>(), ended.iter().sum::<usize>());
    assert!(saved > 10 && ended > 0, "{saved} and {ended}");
}

#[test]
fn an_owner_whose_acked_write_was_lost_raises_no_head() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "live").unwrap();
    let old = rig.head();
    rig.put(owner, "key", "deleted").unwrap();

    recover_at(&mut rig, old);
    rig.instance(owner).cell_recovered();
    assert_eq!(end_of(&mut rig, owner), Some(Error::Recovered));
    assert_eq!(rig.head(), Record { owner: None, ..old });
}

#[test]
fn an_owner_that_learns_of_that_loss_before_it_has_idled_leaves_proof_of_it() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "live").unwrap();
    let old = rig.head();
    rig.put(owner, "key", "deleted").unwrap();

    recover_at(&mut rig, old);
    rig.instance(owner).cell_recovered();
    assert_eq!(end_of(&mut rig, owner), Some(Error::Recovered));
    assert_eq!(rig.boot(0), Err(Code::MeshBehind));
}

#[test]
fn the_first_log_after_a_renewal_does_not_call_a_proof_acked() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    rig.rest();
    recover(&mut rig, owner);
    assert_eq!(end_of(&mut rig, owner), None);

    rig.start_put(owner, "a", "never acked");
    while rig.step_where(Event::is_disk) {}
    rig.programs[owner].paused = true;
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content(&[("a", "1")])));
}

#[test]
fn an_owner_with_no_room_to_write_its_state_afresh_ends_and_the_next_launch_serves() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let (owner, large) = (rig.boot(0).unwrap(), "v".repeat(50_000));
    rig.put(owner, "a", &large).unwrap();
    rig.rest();
    recover_unseen(&mut rig);
    let ticket = rig.start_put(owner, "b", "in doubt");
    rig.settle();
    let files = rig.files(0);
    rig.capacity = Some(rig.disks[0].used() + 10_000);

    rig.instance(owner).cell_recovered();
    assert_eq!(end_of(&mut rig, owner), Some(Error::Recovered));
    assert!(rig.wait(owner, ticket).is_err_and(|it| it.in_doubt()));
    assert!(rig.overflows > 0 && rig.files(0) == files);
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content(&[("a", &large)])));
}

#[test]
fn an_owner_that_slept_through_a_takeover_is_fenced() {
    let mut rig = Rig::new(0);
    let sleeper = rig.boot(0).unwrap();
    rig.put(sleeper, "a", "1").unwrap();
    rig.boot(0).unwrap();

    recover(&mut rig, sleeper);
    assert_eq!(end_of(&mut rig, sleeper), Some(Error::Fenced));
}

#[test]
fn it_does_not_hide_a_recovery_that_lost_that_takeover() {
    let mut rig = Rig::new(0);
    let sleeper = rig.boot(0).unwrap();
    rig.put(sleeper, "key", "live").unwrap();
    let (old, successor) = (rig.head(), rig.boot(0).unwrap());
    rig.put(successor, "key", "deleted").unwrap();
    rig.kill(successor);

    recover_at(&mut rig, old);
    rig.instance(sleeper).cell_recovered();
    assert_eq!(end_of(&mut rig, sleeper), Some(Error::Recovered));
    assert_eq!(rig.boot(0), Err(Code::MeshBehind));
}

#[test]
fn a_boot_that_wins_during_the_search_fences_it() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    rig.rest();
    recover(&mut rig, owner);
    while rig.step_where(|event| !event.is_disk()) {}

    rig.programs[owner].paused = true;
    let successor = rig.boot(0).unwrap();
    rig.put(successor, "a", "2").unwrap();
    rig.programs[owner].paused = false;
    assert_eq!(end_of(&mut rig, owner), Some(Error::Fenced));
}

#[test]
fn a_second_recovery_that_hides_the_answer_to_its_claim_does_not_pass_for_a_fence() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    recover(&mut rig, owner);
    rig.run_until(|rig| rig.head().owner);
    rig.programs[owner].events.retain(|event| !matches!(event, Event::Reply(_)));

    recover(&mut rig, owner);
    assert_eq!(end_of(&mut rig, owner), Some(Error::Recovered));
}

#[test]
fn a_write_gets_no_counter_that_a_lost_instance_may_have_used() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    recover_unseen(&mut rig);
    let tickets = Vec::from_iter((0..=WINDOW).map(|it| rig.start_put(owner, "a", &it.to_string())));
    rig.instance(owner).cell_recovered();

    assert!(rig.wait(owner, tickets[WINDOW as usize - 1]).is_ok());
    assert!(rig.wait(owner, tickets[WINDOW as usize]).is_err_and(|it| it.in_doubt()));
    assert_eq!(rig.content(owner), Ok(content(&[("a", &WINDOW.to_string())])));
}

/// The volume has moved to a cell below level 8, which stays in its own generation.
#[test]
fn an_owner_whose_new_epoch_is_not_above_its_counters_ends() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    recover_unseen(&mut rig);
    rig.cells[0].generation = 0;
    let tickets =
        Vec::from_iter((0..WINDOW + 9).map(|it| rig.start_put(owner, "a", &it.to_string())));
    rig.instance(owner).cell_recovered();

    assert_eq!(end_of(&mut rig, owner), Some(Error::Recovered));
    assert!(tickets.iter().all(|it| rig.wait(owner, *it).is_err()));
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(Content::new()));
}

#[test]
fn a_standby_follows_the_owner_into_the_successor() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    let standby = rig.launch(0, Purpose::Standby);
    let follows = |rig: &mut Rig| {
        let Record { epoch, owner, .. } = rig.head();
        let state = rig.instance(standby).standby_state();
        (owner.is_some() && state == StandbyState::Following { epoch, owner }).then_some(epoch)
    };
    rig.run_until(follows);

    recover(&mut rig, standby);
    rig.instance(owner).cell_recovered();
    rig.put(owner, "a", "2").unwrap();
    let epoch = rig.run_until(follows);
    rig.instance(standby).promote(epoch);
    rig.finish_boot(standby).unwrap();
    assert_eq!(rig.content(standby), Ok(content(&[("a", "2")])));
}

#[cfg(debug_assertions)]
#[test]
fn each_planted_bug_is_caught() {
    let tests: [(Bug, fn()); 5] = [
        (Bug::RenewalRaisesTheHead, an_owner_whose_acked_write_was_lost_raises_no_head),
        (Bug::RenewalIgnoresTheEpoch, an_owner_that_slept_through_a_takeover_is_fenced),
        (Bug::RenewalIgnoresTheStorage, it_does_not_hide_a_recovery_that_lost_that_takeover),
        (Bug::RenewalAcksTheBacklog, || (0..150).for_each(|seed| _ = play(seed, false))),
        (Bug::RenewalKeepsUnlistedSegments, || (0..150).for_each(|seed| _ = play(seed, true))),
    ];
    for (bug, test) in tests {
        assert!(catch_unwind(|| bug.plant(test)).is_err(), "{bug:?}");
    }
}
