//! The sample programs, through `run`.

use crate::disks::fenced;
use crate::support::{Dev, Mesh, Program, Signal, copy_files, signal};
use ed25519_dalek::{Signature, VerifyingKey};
use serde_json::{Value, json};
use std::path::Path;
use tallyguard_ops::MeshDir;
use tallyguard_protocol::ids::{self, PublicKey};
use tallyguard_sdk::Expected;
use tallyguard_sdk::limits::{MAX_KEY, MAX_VALUE};

#[track_caller]
fn start(mesh: &Mesh, program: &str, disk: &Path) -> Program {
    Program::start(mesh.run_command(program, "volume", disk).args(["--timeout", "60"]))
}

fn put(key: &str, value: &str) -> Value {
    json!({"op": "put", "key": key, "value": value})
}

fn guess(pin: &str) -> Value {
    json!({"op": "guess", "account": "a", "pin": pin})
}

fn sign() -> Value {
    json!({"op": "sign", "key": "k", "message": "pay 5"})
}

#[track_caller]
fn assert_refused(answer: Value, error: &str, words: &str) {
    assert_eq!((&answer["error"], &answer["in_doubt"]), (&json!(error), &json!(false)), "{answer}");
    assert!(answer["message"].as_str().unwrap().contains(words), "{answer}");
}

#[test]
fn kv_answers_a_long_pipe_in_order() {
    const ROUNDS: u64 = 10_000;
    let mesh = Dev::start(&[]);
    let mut kv = start(&mesh, "kv", &mesh.scratch("disk")).booted();
    let epoch = kv.boot["counter"].as_u64().unwrap();
    let get = json!({"op": "get", "key": "é\n\"k\""});
    for round in 0..ROUNDS {
        kv.send(&put("é\n\"k\"", &round.to_string()));
        kv.send(&get);
        kv.process.write_line("not JSON");
        kv.send(&json!({"op": "delete", "key": "é\n\"k\""}));
        kv.send(&get);
    }
    assert_eq!(kv.finish(), Some(0));
    let mut last = epoch;
    // If the mesh stalls for a second, the proof of the last ack takes a counter.
    let mut assert_next_write = |answer: serde_json::Value| {
        last += 1 + u64::from(answer["counter"] == last + 2);
        assert_eq!(answer, json!({"ok": true, "counter": last}));
    };
    for round in 0..ROUNDS {
        let mut next = || kv.receive().unwrap();
        assert_next_write(next());
        assert_eq!(next(), json!({"ok": true, "value": round.to_string()}));
        assert_refused(next(), "bad_request", "JSON");
        assert_next_write(next());
        assert_eq!(next(), json!({"ok": true, "value": null}));
    }
    assert_eq!(kv.receive(), None);
}

#[test]
fn kv_takes_all_that_the_limits_allow_and_loses_nothing_past_them() {
    let mesh = Dev::start(&[]);
    let mut kv = start(&mesh, "kv", &mesh.scratch("disk")).booted();
    let (key, escaped) = ("k".repeat(MAX_KEY), "\0".repeat(MAX_VALUE));
    kv.put(&key, &escaped);
    assert_refused(kv.call(put(&format!("{key}k"), "")), "too_large", "key");
    assert_refused(kv.call(json!({"op": "get", "key": format!("{key}k")})), "too_large", "key");
    assert_refused(kv.call(put(&key, &format!("{escaped}v"))), "too_large", "value");
    assert_refused(kv.call(put(&key, &escaped.repeat(2))), "too_large", "line");

    // A volume has no limit of its own. This one spills, and passes what release 0.6 held.
    let value = |number: usize| number.to_string().repeat(MAX_VALUE / 3);
    for batch in (100..400).step_by(20).map(|first| first..first + 20) {
        batch.clone().for_each(|it| assert!(kv.send(&put(&it.to_string(), &value(it)))));
        batch.for_each(|_| assert_eq!(kv.receive().unwrap()["ok"], true));
    }
    assert_eq!(kv.finish(), Some(0));

    let mut kv = start(&mesh, "kv", &mesh.scratch("disk")).booted();
    assert!(kv.get(&key) == Some(escaped));
    assert!((100..400).step_by(7).all(|it| kv.get(&it.to_string()) == Some(value(it))));
}

#[test]
fn without_a_majority_kv_says_so_and_then_goes_on() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    let impatient = || Program::start(mesh.run_command("kv", "v", &disk).args(["--timeout", "3"]));
    let mut kv = impatient().booted();
    kv.put("a", "1");
    let majority = [mesh.node_pid(0), mesh.node_pid(1)];
    majority.iter().for_each(|&node| signal(node, Signal::STOP));

    kv.send(&put("a", "2"));
    kv.send(&json!({"op": "get", "key": "a"}));
    impatient().refused("unavailable", 3);
    let write = kv.receive().unwrap();
    assert_eq!((&write["error"], &write["in_doubt"]), (&json!("unavailable"), &json!(true)));
    assert_refused(kv.receive().unwrap(), "unavailable", "majority");

    majority.iter().for_each(|&node| signal(node, Signal::CONT));
    mesh.healthy();
    assert_eq!(kv.get("a").unwrap(), "2");
}

#[test]
fn no_restart_old_disk_or_clone_wins_the_limiter_a_guess() {
    let mesh = Dev::start(&[]);
    let disk = mesh.scratch("disk");
    let enrol = json!({"op": "enrol", "account": "a", "pin": "1234", "secret": "s", "attempts": 3});
    let verdict = |verdict, left| json!({"ok": true, "verdict": verdict, "remaining": left});
    let mut limiter = start(&mesh, "limiter", &disk).booted();
    assert_refused(limiter.call(guess("1234")), "bad_request", "does not exist");
    assert_eq!(limiter.call(enrol.clone())["remaining"], 3);
    assert_eq!(limiter.call(guess("0000")), verdict("wrong", 2));
    let right = json!({"ok": true, "verdict": "right", "remaining": 3, "secret": "s"});
    assert_eq!(limiter.call(guess("1234")), right);
    let full = copy_files(&disk, &mesh.scratch("full"));
    assert_eq!(limiter.call(guess("0001")), verdict("wrong", 2));

    start(&mesh, "limiter", &full).refused("stale", 5);
    let mut clone = start(&mesh, "limiter", &disk).booted();
    // Not even the right PIN is judged without a charge.
    fenced(limiter, guess("1234"));
    assert_eq!(clone.call(guess("0002")), verdict("wrong", 1));
    drop(clone);

    let mut limiter = start(&mesh, "limiter", &disk).booted();
    assert_refused(limiter.call(enrol), "bad_request", "taken");
    assert!(limiter.send(&guess("0003")) && limiter.send(&guess("1234")));
    assert_eq!(limiter.receive().unwrap(), verdict("wrong", 0));
    assert_eq!(limiter.receive().unwrap(), verdict("locked", 0));
    assert_eq!(limiter.call(json!({"op": "remaining", "account": "a"}))["remaining"], 0);
}

#[test]
fn a_deleted_key_never_signs_again_even_in_a_paused_instance() {
    let mesh = Dev::start(&[]);
    let (disk, create) = (mesh.scratch("disk"), json!({"op": "create", "key": "k"}));
    let mut paused = start(&mesh, "vault", &disk).booted();
    let public: PublicKey = field(paused.call(create.clone()), "public_key");
    let signature: ids::Signature = field(paused.call(sign()), "signature");
    let verifier = VerifyingKey::from_bytes(&public.0).unwrap();
    verifier.verify_strict(b"pay 5", &Signature::from_bytes(&signature.0)).unwrap();
    let with_key = copy_files(&disk, &mesh.scratch("with-key"));
    signal(paused.pid(), Signal::STOP);

    let mut vault = start(&mesh, "vault", &disk).booted();
    let record = json!({"ok": true, "public_key": public, "deleted": true});
    assert_eq!(vault.call(json!({"op": "delete", "key": "k"})), record);
    signal(paused.pid(), Signal::CONT);
    fenced(paused, sign());
    start(&mesh, "vault", &with_key).refused("stale", 5);

    let mut vault = start(&mesh, "vault", &disk).booted();
    assert_refused(vault.call(sign()), "bad_request", "was deleted");
    assert_refused(vault.call(create), "bad_request", "taken");
    assert_eq!(vault.call(json!({"op": "describe", "key": "k"})), record);
}

#[test]
fn the_vault_proves_a_deletion_to_someone_who_trusts_only_the_owner() {
    let mesh = Dev::start(&[]);
    let mut vault = start(&mesh, "vault", &mesh.scratch("disk")).booted();
    let public: PublicKey = field(vault.call(json!({"op": "create", "key": "k"})), "public_key");
    let prove = json!({"op": "prove_deleted", "key": "k", "nonce": "fresh"});
    assert_refused(vault.call(prove.clone()), "bad_request", "not been deleted");
    vault.call(json!({"op": "delete", "key": "k"}));

    let (quote, dir) = (field(vault.call(prove), "quote"), MeshDir::open(&mesh.dir).unwrap());
    let expected = Expected {
        authority: &dir.authority,
        floors: &Default::default(),
        cell: dir.cell(None).unwrap().charter().unwrap().reference().id,
        program: "vault",
        volume: "volume",
        min_security_version: 1,
        min_signer_serial: 1,
    };
    let record = |nonce| format!(r#"["deleted","k","{public}","{nonce}"]"#);
    assert!(expected.verify(&quote, record("fresh").as_bytes()).is_ok());
    assert!(expected.verify(&quote, record("other").as_bytes()).is_err());
}

#[track_caller]
fn field<T: serde::de::DeserializeOwned>(answer: Value, name: &str) -> T {
    T::deserialize(&answer[name]).unwrap_or_else(|error| panic!("{error}: {answer}"))
}
