//! Instances that have been superseded.

use super::{Scene, boot, create, get, get_line, put, put_line, refusal};
use crate::support::{TIMEOUT, eventually};
use serde_json::Value;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};
use tallyguard_adversary::guest::Guest;
use tallyguard_adversary::net::{Tap, Toward};
use tallyguard_protocol::envelope::Kind;

#[test]
fn an_owner_paused_for_30_seconds_with_writes_in_flight_wakes_fenced() {
    let scene = Scene::new();
    let (guest, tap) = (scene.guest("keys"), Tap::open(scene.mesh.agent(), 1).unwrap());
    let owner = create(&guest.via(tap.address()));
    let last_numbered = put(&owner, "key", "alive") + 2;
    tap.hold(Toward::Program);
    owner.send(put_line("recorded", "its ack is held"));
    assert!(tap.catch(Toward::Program, TIMEOUT));
    tap.hold(Toward::Mesh);
    owner.send(put_line("unrecorded", "its advance is held"));
    assert!(tap.catch(Toward::Mesh, TIMEOUT));
    owner.enclave.pause().unwrap();
    let paused = Instant::now();

    let clone = boot(&guest, &owner.snapshot().unwrap());
    let first_counter = put(&clone, "key", "dead");
    assert!(first_counter - 1 > last_numbered, "the claim reused a counter");
    while paused.elapsed() < Duration::from_secs(30) {
        put(&clone, "clock", paused.elapsed().as_millis());
        std::thread::sleep(Duration::from_millis(100));
    }
    owner.send(get_line("key"));
    owner.send(put_line("key", "revived"));
    tap.release();
    owner.enclave.resume().unwrap();

    let mut answers: Vec<Value> = std::iter::from_fn(|| owner.answer().ok()).collect();
    // The first write was recorded before the claim, so it alone may be acked.
    if answers[0]["ok"] == true {
        assert!(answers.remove(0)["counter"].as_u64().unwrap() < first_counter);
    }
    assert_eq!((&answers[0]["error"], &answers[0]["in_doubt"]), (&"fenced".into(), &true.into()));
    assert!(answers.iter().all(|answer| answer["ok"] == false), "{answers:?}");
    assert_eq!(owner.enclave.wait().unwrap().code(), Some(4));
    assert_eq!(refusal(&guest, &owner.kill().unwrap()), "stale");

    put(&clone, "after", "the clone still owns it");
    let successor = boot(&guest, &clone.kill().unwrap());
    assert_eq!(get(&successor, "key"), "dead");
    assert_eq!(get(&successor, "recorded"), "its ack is held");
    assert_eq!(get(&successor, "unrecorded"), Value::Null);
}

#[test]
fn an_old_version_cannot_claim_after_a_newer_one_has() {
    let scene = Scene::new();
    let mut fixed = scene.kv.clone();
    fixed.release.security_version += 1;
    let (old, new) = (scene.guest("keys"), Guest::new(&scene.mesh, &fixed, "keys").unwrap());
    let flawed = create(&old);
    put(&flawed, "key", "from the old version");
    let before_the_upgrade = flawed.kill().unwrap();

    let upgraded = boot(&new, &before_the_upgrade);
    assert_eq!(refusal(&old, &before_the_upgrade), "version_too_low");
    put(&upgraded, "undisturbed", "yes");
    let disk = upgraded.kill().unwrap();
    assert_eq!(refusal(&old, &disk), "version_too_low");
    assert_eq!(get(&boot(&new, &disk), "key"), "from the old version");
}

/// A slow mesh makes a program repeat its requests, and an idle one asks whether it still is the owner.
#[test]
fn a_tap_takes_no_other_frame_for_a_write_or_its_ack() {
    let scene = Scene::new();
    for (volume, toward) in [("advances", Toward::Mesh), ("acks", Toward::Program)] {
        let tap = Tap::open(scene.mesh.agent(), 1).unwrap();
        let owner = create(&scene.guest(volume).via(tap.address()));
        put(&owner, "key", "earlier");
        tap.hold(toward);
        let (passed, mut repeats) = (tap.recorded(toward).len(), Vec::new());
        let mut requests = tap.recorded(Toward::Mesh);
        requests.retain(|it| it.kind == Kind::Request);
        requests.iter().for_each(|request| request.envelope().write(&mut repeats));
        let mut link = TcpStream::connect(tap.address()).unwrap();
        eventually("the repeats are held", || {
            link.write_all(&repeats).unwrap();
            (tap.recorded(toward).len() >= passed + requests.len()).then_some(())
        });
        assert!(!tap.catch(toward, Duration::ZERO), "{toward:?}");
        owner.send(put_line("key", "new"));
        assert!(tap.catch(toward, TIMEOUT), "{toward:?}");
    }
}
