//! One instance at a time gets acks, and an old one can neither read nor harm its successor.

use crate::rig::{Content, Event, Life, Rig, content};
use rand::Rng;
use std::io::ErrorKind;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::WINDOW;
use tallyguard_sdk::instance::{Purpose, Ticket};
use tallyguard_sdk::{Code, Error, Lane};

#[test]
fn a_clone_fences_writes_reads_and_failed_transactions() {
    let mut rig = Rig::new(0);
    let old = rig.boot(0).unwrap();
    let last = rig.put(old, "a", "1").unwrap();
    let new = rig.boot_on(rig.files(0)).unwrap();
    assert!(rig.put(new, "a", "2").unwrap() > last + WINDOW);

    let failed = rig.instance(old).transact(|_| Err::<(), _>(Error::BadRequest("no".into())));
    let (read, write) = (rig.start_read(old).1, rig.start_put(old, "a", "3"));
    while rig.step_where(Event::is_disk) {}
    assert_eq!(rig.wait(old, failed.unwrap().1), Err(Error::Fenced));
    assert_eq!(rig.wait(old, read), Err(Error::Fenced));
    assert_eq!(rig.wait(old, write), Err(Error::InDoubt(Box::new(Error::Fenced))));
    assert_eq!(rig.instance(old).read(|_| ()).unwrap_err(), Error::Fenced);
    assert_eq!(rig.content(new).unwrap(), content(&[("a", "2")]));
}

/// A superseded instance reads, and its host answers with every reply that it has kept or held.
fn stale_read_is_served() -> bool {
    let mut rig = Rig::new(0);
    let old = rig.boot(0).unwrap();
    rig.put(old, "key", "secret").unwrap();
    rig.start_read(old);
    while rig.step_where(|event| !matches!(event, Event::Reply(_))) {}
    rig.programs[old].paused = true;
    rig.boot(0).unwrap();

    let (_, ticket) = rig.start_read(old);
    rig.programs[old].paused = false;
    while rig.step_where(|event| matches!(event, Event::Reply(_))) {}
    for reply in rig.programs[old].replies.clone().iter().rev() {
        rig.instance(old).receive(reply);
    }
    rig.wait(old, ticket).is_ok()
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn held_and_replayed_replies_confirm_no_later_read() {
    assert!(!stale_read_is_served());
    assert!(Bug::ReplayedReplyAccepted.plant(stale_read_is_served));
    assert!(Bug::UnconfirmedRead.plant(stale_read_is_served));
}

/// The same, where the held reply is to an earlier check of the owner.
fn stale_call_succeeds(call: fn(&mut Rig, usize) -> Ticket) -> bool {
    let mut rig = Rig::new(0);
    let old = rig.boot(0).unwrap();
    rig.put(old, "key", "secret").unwrap();
    rig.instance(old).check_owner().unwrap();
    while rig.step_where(|event| !matches!(event, Event::Reply(_))) {}
    rig.programs[old].paused = true;
    rig.boot(0).unwrap();

    let ticket = call(&mut rig, old);
    rig.programs[old].paused = false;
    while rig.step_where(|event| matches!(event, Event::Reply(_))) {}
    for reply in rig.programs[old].replies.clone().iter().rev() {
        rig.instance(old).receive(reply);
    }
    let outcome = rig.wait(old, ticket);
    assert!(matches!(outcome, Ok(_) | Err(Error::Fenced)), "{outcome:?}");
    outcome.is_ok()
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn held_and_replayed_replies_confirm_no_later_check() {
    let stale_check_succeeds =
        || stale_call_succeeds(|rig, old| rig.instance(old).check_owner().unwrap());
    assert!(!stale_check_succeeds());
    assert!(Bug::EarlierCheckCounts.plant(stale_check_succeeds));
    assert!(Bug::CheckTakesAnyOwner.plant(stale_check_succeeds));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn the_answer_to_a_check_confirms_no_later_read() {
    let stale_read_succeeds = || stale_call_succeeds(|rig, old| rig.start_read(old).1);
    assert!(!stale_read_succeeds());
    assert!(Bug::CheckConfirmsALaterRead.plant(stale_read_succeeds));
}

/// A node rations every request whose serial it has passed, as a replay.
#[test]
fn checks_and_writes_count_up_together_and_each_is_sent_once() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let mut tickets = Vec::new();
    rig.programs[program].requests.clear();
    for _ in 0..20 {
        tickets.push(rig.instance(program).check_owner().unwrap());
        tickets.push(rig.start_put(program, "a", "1"));
        while rig.step_where(Event::is_disk) {}
        tickets.push(rig.instance(program).check_owner().unwrap());
        while rig.step() {}
    }
    assert!(tickets.iter().all(|it| matches!(rig.instance(program).outcome(it), Some(Ok(_)))));
    let serial_of = |frame: &Vec<u8>| rig.cells[0].sessions.open_request(frame).unwrap().0.serial;
    let mut serials = Vec::from_iter(rig.programs[program].requests.iter().map(serial_of));
    serials.sort();
    assert_eq!(serials, Vec::from_iter(serials[0]..serials[0] + 60));
}

#[test]
fn a_check_passes_a_write_at_each_of_its_steps_and_costs_it_no_resend() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let write = rig.start_put(program, "a", "1");
    let before_the_sync = rig.instance(program).check_owner().unwrap();
    while rig.step_where(|event| !event.is_disk()) {}
    assert!(matches!(rig.instance(program).outcome(&before_the_sync), Some(Ok(_))));

    while rig.step_where(Event::is_disk) {}
    while rig.step_where(|event| !matches!(event, Event::Reply(_))) {}
    let ack = rig.programs[program].events.drain(..).collect::<Vec<_>>();
    let before_the_ack = rig.instance(program).check_owner().unwrap();
    while rig.step_where(|_| true) {}
    assert!(matches!(rig.instance(program).outcome(&before_the_ack), Some(Ok(_))));
    assert_eq!(rig.instance(program).outcome(&write), None);

    rig.programs[program].events.extend(ack);
    while rig.step_where(|event| matches!(event, Event::Reply(_))) {}
    assert!(matches!(rig.instance(program).outcome(&write), Some(Ok(_))));
}

#[test]
fn a_read_waits_for_the_ack_of_every_write_that_it_saw() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    rig.start_put(program, "a", "1");
    let (_, read) = rig.start_read(program);
    while rig.step_where(|event| !event.is_disk()) {}
    assert_eq!(rig.instance(program).outcome(&read), None);
    assert_eq!(rig.wait(program, read), Ok(rig.head().counter));
}

#[test]
fn a_late_answer_to_an_earlier_request_is_not_taken_for_a_lost_claim() {
    let mut rig = Rig::new(0);
    let program = rig.launch(0, Purpose::Serve);
    while rig.programs[program].requests.len() < 2 {
        if !rig.step_where(|event| !matches!(event, Event::Reply(_))) {
            rig.instance(program).tick();
        }
    }
    let late = rig.programs[program].events.pop().unwrap();
    while rig.step_where(|event| !matches!(event, Event::Request(..))) {}
    rig.programs[program].events.push(late);
    assert!(rig.step_where(|event| matches!(event, Event::Reply(_))));
    assert_eq!(rig.finish_boot(program).unwrap().counter, rig.head().epoch);
}

#[test]
fn replayed_requests_change_nothing() {
    let mut rig = Rig::new(0);
    for value in ["1", "2", "3"] {
        let program = rig.boot(0).unwrap();
        rig.put(program, "a", value).unwrap();
    }
    let head = rig.head();
    for request in rig.programs.iter().flat_map(|program| &program.requests) {
        rig.cells[0].apply(request).unwrap();
    }
    assert_eq!(rig.head(), head);
}

#[test]
fn an_old_instance_that_wakes_in_the_same_directory_cannot_harm_its_successor() {
    for seed in 0..2000 {
        let mut rig = Rig::new(seed);
        let mut allowed = vec![Content::new()];
        let mut sleepers: Vec<Life> = Vec::new();
        for _ in 0..4 {
            let mut life = Life::boot(&mut rig, 0, &allowed);
            for _ in 0..rig.rng.random_range(0..100) {
                life.run(&mut rig, &allowed, 1);
                for sleeper in &mut sleepers {
                    if rig.rng.random_ratio(1, 20) {
                        rig.programs[sleeper.program].paused = false;
                        sleeper.write(&mut rig);
                    }
                }
            }
            rig.programs[life.program].paused = true;
            allowed = life.legacy(&rig).unwrap();
            sleepers.push(life);
        }
        rig.cut_power(0);
        Life::boot(&mut rig, 0, &allowed);
    }
}

#[test]
fn an_owner_whose_files_vanish_during_an_outage_waits_to_hear_whether_it_was_fenced() {
    for (has_successor, ending) in [(true, Code::Fenced), (false, Code::Io)] {
        let mut rig = Rig::new(0);
        let owner = rig.boot(0).unwrap();
        if has_successor {
            rig.boot(0).unwrap();
        }
        rig.loss = 1.0;
        let write = rig.start_put(owner, "a", "1");
        rig.step_where(|_| false);
        rig.programs[owner].events.clear();
        rig.instance(owner).disk_done(Lane::Main, Err(ErrorKind::NotFound.into()));
        assert_eq!(rig.wait(owner, write).unwrap_err().code(), Code::Unavailable);
        rig.loss = 0.0;
        assert_eq!(rig.run_until(|rig| rig.instance(owner).ended().map(Error::code)), ending);
    }
}

#[test]
fn a_boot_beside_a_busy_owner_is_not_refused_and_loses_no_ack() {
    let mut wins = 0;
    for seed in 0..1000 {
        let mut rig = Rig::new(seed);
        let mut owner = Life::boot(&mut rig, 0, &[Content::new()]);
        owner.run(&mut rig, &[], seed as usize % 100);
        let clone = rig.launch(0, Purpose::Serve);
        let quota = owner.writes() + rig.rng.random_range(0..30);
        let booted = rig.run_until(|rig| {
            if owner.writes() < quota && rig.rng.random_ratio(1, 5) {
                owner.write(rig);
            }
            rig.instance(clone).booted()
        });
        if let Err(error) = booted {
            assert_eq!(error.code(), Code::Unavailable, "seed {seed}");
        } else {
            let content = rig.content(clone).unwrap();
            rig.settle();
            assert!(owner.legacy(&rig).unwrap().contains(&content), "seed {seed}");
            wins += 1;
        }
    }
    assert!(wins > 900, "{wins}");
}

#[test]
fn of_five_racing_clones_exactly_one_is_left_writing() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed);
        rig.loss = 0.1;
        let first = rig.boot(0).unwrap();
        rig.put(first, "a", "1").unwrap();
        let clones = [(); 5].map(|()| {
            let disk = rig.copy_disk(0);
            rig.launch(disk, Purpose::Serve)
        });
        let mut epochs = clones.map(|clone| rig.finish_boot(clone).unwrap().counter);
        epochs.sort_unstable();
        assert!(epochs.is_sorted_by(|a, b| a + WINDOW < *b));
        let writes = clones.map(|clone| rig.put(clone, "a", "2").map_err(|error| error.code()));
        assert_eq!(writes.iter().filter(|it| **it == Err(Code::Fenced)).count(), 4);
        assert_eq!(writes.iter().filter(|it| it.is_ok()).count(), 1);
    }
}

#[test]
fn an_older_security_version_is_refused_and_the_owner_is_undisturbed() {
    let mut rig = Rig::new(0);
    rig.security_version = 2;
    let owner = rig.boot(0).unwrap();
    rig.security_version = 1;
    assert_eq!(rig.boot(0), Err(Code::VersionTooLow));
    rig.put(owner, "a", "1").unwrap();
}

#[test]
fn a_destroyed_volume_leaves_no_files_and_no_copy_boots() {
    let mut rig = Rig::new(0);
    rig.loss = 0.3;
    let old = rig.boot(0).unwrap();
    rig.put(old, "a", "1").unwrap();
    let (owner, copy) = (rig.boot(0).unwrap(), rig.copy_disk(0));
    let write = rig.start_put(owner, "a", &"long enough for a checkpoint".repeat(20));
    let destroy = rig.instance(owner).destroy().unwrap();
    rig.wait(owner, destroy).unwrap();
    rig.wait(owner, write).unwrap();
    assert!(rig.files(0).0.is_empty());
    assert_eq!([rig.boot(0), rig.boot(copy)], [Err(Code::Destroyed); 2]);
    assert_eq!(rig.content(old).unwrap_err().code(), Code::Destroyed);
}

#[test]
fn a_fenced_instance_cannot_destroy_the_volume() {
    let mut rig = Rig::new(0);
    let old = rig.boot(0).unwrap();
    rig.put(old, "a", "1").unwrap();
    let new = rig.boot(0).unwrap();
    let destroy = rig.instance(old).destroy().unwrap();
    assert_eq!(rig.wait(old, destroy).unwrap_err().code(), Code::Fenced);
    rig.put(new, "b", "2").unwrap();
    rig.boot(0).unwrap();
}
