use super::{Service, enrol, guess, launch, time_flag};
use crate::support::{Dev, Program, Signal, eventually, signal};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Mutex;
use tallyguard_adversary::net::TimeRelay;

#[test]
fn an_account_that_was_locked_for_ever_opens_under_a_manifest_with_a_lockout() {
    let mesh = Dev::start(&["--nodes=3"]);
    let mut timeless = Program::start(&mut launch(&mesh, "limiter", "pins", &[], &[])).booted();
    timeless.call(enrol("a", 1));
    timeless.call(guess("a", "wrong"));
    let locked = json!({"ok": true, "verdict": "locked", "remaining": 0});
    assert_eq!(timeless.call(guess("a", "right")), locked);
    assert_eq!(timeless.finish(), Some(0));

    let limiter = Service::start(&mesh, "limiter", "pins", &["--lockout=1s", &time_flag(&mesh)]);
    assert_eq!(limiter.demand(guess("a", "right")), locked);
    let opened =
        eventually("it opens", || limiter.demand(guess("a", "right")).get("secret").cloned());
    assert_eq!(opened, "s");
}

#[test]
fn an_earlier_lockouts_time_does_not_count_for_the_next() {
    let (mesh, relay) = (Dev::start(&["--nodes=3"]), TimeRelay::open().unwrap());
    let time = format!("--set=time={}", relay.address());
    let mut command = launch(&mesh, "limiter", "pins", &[&time], &["--lockout=1h"]);
    command.args(relay.keys().map(|key| format!("--time-key={key}")));
    let mut limiter = Program::start(&mut command).booted();
    limiter.call(enrol("a", 1));
    let mut verdict = |pin| limiter.call(guess("a", pin))["verdict"].clone();
    assert_eq!(
        [verdict("right"), verdict("wrong"), verdict("right")],
        ["right", "wrong", "locked"]
    );
    eventually("the lockout ends", || {
        relay.advance(3600);
        (verdict("wrong") == "wrong").then_some(())
    });
    let queries = relay.queries();
    eventually("it has heard the time again", || {
        assert_eq!(verdict("right"), "locked");
        (relay.queries() > queries + 2).then_some(())
    });
}

#[test]
fn right_guesses_that_come_at_once_never_find_the_account_locked() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &["--lockout=1h", &time_flag(&mesh)]);
    limiter.demand(enrol("a", 1));
    std::thread::scope(|scope| {
        for mut client in [(); 32].map(|()| limiter.connect()) {
            scope.spawn(move || {
                let (_, answer) = client.post(&guess("a", "right").to_string()).unwrap();
                assert!(answer.contains(r#""verdict":"right""#), "{answer}");
            });
        }
    });
    assert_eq!(limiter.remaining("a"), 1);
}

#[test]
fn no_attempt_is_given_twice_while_the_limiter_and_the_leader_are_killed_under_load() {
    const ATTEMPTS: u32 = 1_000_000;
    let mesh = Dev::start(&[]);
    let mut limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let accounts = Vec::from_iter((0..16).map(|number| format!("account {number}")));
    accounts.iter().for_each(|account| drop(limiter.demand(enrol(account, ATTEMPTS))));
    let given = Mutex::new(BTreeSet::new());
    let wait_for_more = || {
        let wanted = given.lock().unwrap().len() + 200;
        eventually("more are judged", || (given.lock().unwrap().len() > wanted).then_some(()));
    };
    for _ in 0..2 {
        mesh.healthy();
        std::thread::scope(|scope| {
            let mut limiter = limiter;
            for account in accounts.iter().cycle().take(64) {
                let (mut client, given) = (limiter.connect(), &given);
                scope.spawn(move || {
                    while let Ok((_, body)) = client.post(&guess(account, "wrong").to_string()) {
                        let answer: Value = serde_json::from_str(&body).unwrap();
                        let attempt = (account, answer["remaining"].as_u64().expect(&body));
                        assert!(given.lock().unwrap().insert(attempt), "{attempt:?} came twice");
                    }
                });
            }
            wait_for_more();
            signal(mesh.node_pid(mesh.leader()), Signal::KILL);
            wait_for_more();
            signal(limiter.program.process.pid(), Signal::KILL);
            limiter.program.finish();
        });
        limiter = Service::start(&mesh, "limiter", "pins", &[]);
    }
    let given = given.into_inner().unwrap();
    for account in &accounts {
        let judged = given.iter().filter(|it| it.0 == account).count() as u64;
        let spent = u64::from(ATTEMPTS) - limiter.remaining(account);
        assert!((judged..=judged + 2 * 4).contains(&spent), "{judged} judged, and {spent} spent");
    }
}
