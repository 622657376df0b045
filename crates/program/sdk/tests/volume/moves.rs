//! A volume that changes cells is followed, and never started afresh.

use crate::rig::{Content, Event, Life, Rig, VOLUME, content};
use rand::Rng;
use tallyguard_protocol::activation::NotFollowed;
use tallyguard_protocol::frame::{Answer, unverified_command};
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_sdk::instance::{DeadEnd, Purpose};
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, Error, StandbyState};

/// Gives the volume up at cell `from`, and returns what the other cell is to import.
fn export(rig: &mut Rig, from: usize) -> VolumeState {
    let to = rig.cells[1 - from].charter.reference();
    let volume_state = rig.cells[from].volumes.get_mut(&VOLUME).unwrap();
    let VolumeState::Live(record) = *volume_state else { panic!("the volume is {volume_state:?}") };
    *volume_state = VolumeState::Moved { to, moves: record.moves + 1 };
    VolumeState::Live(Record { moves: record.moves + 1, ..record })
}

#[test]
fn an_owner_rides_through_moves_there_and_back_with_no_failed_write() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        rig.loss = 0.1;
        let mut life = Life::boot(&mut rig, 0, &[Content::new()]);
        for from in [0, 1, 0, 1, 0] {
            let steps = [(); 2].map(|()| rig.rng.random_range(0..60));
            life.run(&mut rig, &[], steps[0]);
            let record = export(&mut rig, from);
            life.run(&mut rig, &[], steps[1]);
            rig.cells[1 - from].volumes.insert(VOLUME, record);
        }
        rig.content(life.program).unwrap();
        assert_eq!(life.acked(&rig), life.writes());
        let legacy = life.legacy(&rig).unwrap();
        Life::boot(&mut rig, 0, &legacy);
    }
}

#[test]
fn a_boot_follows_a_move_at_any_step() {
    for steps in 0..20 {
        let mut rig = Rig::new(steps);
        let first = rig.boot(0).unwrap();
        rig.put(first, "a", "1").unwrap();
        let second = rig.launch(0, Purpose::Serve);
        (0..steps).for_each(|_| _ = rig.step());
        let record = export(&mut rig, 0);
        rig.settle();
        rig.cells[1].volumes.insert(VOLUME, record);
        rig.finish_boot(second).unwrap();
        assert_eq!(rig.content(second).unwrap(), content(&[("a", "1")]));
        assert_eq!(rig.content(first).unwrap_err().code(), Code::Fenced);
    }
}

#[test]
fn a_volume_in_transit_is_never_started_afresh_whichever_cell_is_pinned() {
    let mut rig = Rig::new(0);
    let first = rig.boot(0).unwrap();
    rig.put(first, "a", "1").unwrap();
    let record = export(&mut rig, 0);
    for (imported, refusal) in [(VolumeState::Unknown, Code::Unavailable), (record, Code::Missing)]
    {
        rig.cells[1].volumes.insert(VOLUME, imported);
        for pinned in 0..2 {
            rig.pinned = pinned;
            assert_eq!(rig.boot_on(Files::default()), Err(refusal));
        }
    }
}

#[test]
fn another_identity_at_the_new_cell_refuses_a_boot_but_does_not_end_an_owner() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    let record = export(&mut rig, 0);
    rig.cells[1].volumes.insert(VOLUME, record);
    let (write, booting) = (rig.start_put(owner, "a", "1"), rig.launch(0, Purpose::Serve));
    let [from, to] = rig.cells.each_ref().map(|cell| cell.charter.reference());
    while rig.step_where(|it| !matches!(it, Event::Handshake(cell) if *cell == to)) {}
    for program in [owner, booting] {
        rig.programs[program].events.clear();
        let why = NotFollowed::NeedsNewManifest;
        let wrong = HandshakeError::NotFollowed { pinned: to.id, found: from.id, why };
        rig.instance(program).handshake_done(to, Err(wrong));
    }
    assert_eq!(rig.finish_boot(booting).unwrap_err().code(), Code::Moved);
    rig.wait(owner, write).unwrap();
}

#[test]
fn an_owner_that_follows_a_move_straight_into_a_successor_is_not_told_that_it_is_fenced() {
    for (generation, ending) in [(0, Err(Code::Fenced)), (1, Ok(()))] {
        let mut rig = Rig::new(0);
        let owner = rig.boot(0).unwrap();
        let VolumeState::Live(record) = export(&mut rig, 0) else { unreachable!() };
        rig.cells[1].volumes.insert(VOLUME, VolumeState::Live(Record { owner: None, ..record }));
        rig.instance(owner).note_generation(generation);
        assert_eq!(rig.content(owner).map(drop).map_err(|it| it.code()), ending);
        assert_eq!(rig.instance(owner).ended().is_some(), ending.is_err());
    }
}

#[test]
fn an_owner_that_cannot_reach_the_new_cell_goes_on_once_its_volume_is_back() {
    for seed in 0..100 {
        let mut rig = Rig::new(seed);
        let owner = rig.boot(0).unwrap();
        rig.loss = 0.1;
        let record = export(&mut rig, 0);
        rig.cells[1].volumes.insert(VOLUME, record);
        let write = rig.start_put(owner, "a", "1");
        let run_cut_off = |rig: &mut Rig| {
            for _tick in 0..400 {
                while rig.step_where(|event| !matches!(event, Event::Handshake(_))) {}
                rig.instance(owner).tick();
            }
            rig.instance(owner).outcome(&write)
        };
        assert!(run_cut_off(&mut rig).is_none());
        let record = export(&mut rig, 1);
        rig.cells[0].volumes.insert(VOLUME, record);
        run_cut_off(&mut rig).unwrap().unwrap();
        // The other cell's welcomes come late.
        rig.settle();
        assert_eq!(rig.content(owner).unwrap(), content(&[("a", "1")]));
    }
}

/// `order set-program` clears the owner, just as a recovery does.
#[test]
fn an_owner_that_sleeps_through_a_move_and_a_new_program_is_fenced() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.instance(owner).note_generation(1);
    let VolumeState::Live(record) = export(&mut rig, 0) else { unreachable!() };
    rig.cells[1].volumes.insert(VOLUME, VolumeState::Live(Record { owner: None, ..record }));
    let (_, read) = rig.start_read(owner);
    let is_a_claim =
        |frame: &[u8]| matches!(unverified_command(frame), Some(Command::Claim { .. }));
    while rig.step_where(|it| !matches!(it, Event::Request(_, frame) if is_a_claim(frame))) {}
    let Some(Event::Request(_, claim)) = rig.programs[owner].events.pop() else {
        panic!("no claim")
    };
    let mut reply = Vec::new();
    rig.cells[1].sessions.open_request(&claim).unwrap().1.seal(Answer::WrongProgram, &mut reply);
    rig.instance(owner).receive(&reply);
    assert_eq!(rig.wait(owner, read).unwrap_err().code(), Code::Fenced);
}

#[test]
fn an_owner_goes_on_in_its_epoch_when_the_cell_that_its_volume_has_left_is_recovered() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed);
        let mut life = Life::boot(&mut rig, 0, &[Content::new()]);
        let steps = [(); 2].map(|()| rig.rng.random_range(0..60));
        life.run(&mut rig, &[], steps[0]);
        let is_idle = seed % 2 == 0;
        if is_idle {
            rig.rest();
        }
        let (epoch, record) = (rig.head().epoch, export(&mut rig, 0));
        rig.cells[1].volumes.insert(VOLUME, record);
        rig.instance(life.program).cell_recovered();
        life.run(&mut rig, &[], steps[1]);
        rig.rest();
        match rig.instance(life.program).ended().cloned() {
            None => {
                rig.content(life.program).unwrap();
                assert_eq!(life.acked(&rig), life.writes());
                assert_eq!(rig.instance(life.program).epoch(), epoch);
            }
            Some(error) => assert!(!is_idle && error == Error::Recovered, "{error}"),
        }
        let legacy = life.legacy(&rig).unwrap();
        Life::boot(&mut rig, 0, &legacy);
    }
}

/// A resend below level 8 keeps the owner, which the recovered cell may have fenced.
#[test]
fn but_not_on_a_record_that_has_been_sent_back_to_the_recovered_cell() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.rest();
    let resent = Record { moves: 2, ..rig.head() };
    rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(resent));
    rig.instance(owner).cell_recovered();
    assert_eq!(rig.content(owner), Err(Error::Recovered));
}

#[test]
fn a_recovery_that_it_may_not_follow_ends_an_owner_or_a_standby_only_if_the_cell_stays_silent() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    let standby = rig.launch(0, Purpose::Standby);
    rig.run_until(|rig| {
        (rig.instance(standby).standby_state() != StandbyState::Loading).then_some(())
    });
    let end_of_an_outage = |rig: &mut Rig, program| {
        (0..1000).for_each(|_| rig.instance(program).tick());
        rig.instance(program).ended().cloned()
    };
    rig.instance(owner).note_dead_end(DeadEnd::Successor);
    rig.content(owner).unwrap();
    rig.start_put(owner, "a", "1");
    rig.settle();
    rig.instance(owner).look_for_move();
    for program in [owner, standby] {
        assert_eq!(end_of_an_outage(&mut rig, program), None);
        rig.instance(program).note_dead_end(DeadEnd::Successor);
        assert_eq!(end_of_an_outage(&mut rig, program), Some(Error::Recovered));
    }
}
