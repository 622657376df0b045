use super::{Service, launch, time_flag};
use crate::support::{Dev, Program, eventually, run};
use serde_json::{Value, json};

/// Test 1 of RFC 8032, whose message is empty.
const SEED: &str = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
const PUBLIC_KEY: &str = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
const SIGNATURE_START: &str = "e5564300c360ac729086e2cc806e828a";

fn import(key: &str, seed: &str) -> Value {
    json!({"op": "import", "key": key, "seed": seed})
}

fn sign(key: &str) -> Value {
    json!({"op": "sign", "key": key, "message": ""})
}

#[test]
fn an_imported_key_signs_and_once_deleted_cannot_come_back() {
    let mesh = Dev::start(&["--nodes=3"]);
    let mut in_the_open = Program::start(&mut launch(&mesh, "vault", "keys", &[], &[])).booted();
    assert!(in_the_open.call(import("k", SEED)).to_string().contains("only over HTTPS"));
    assert_eq!(in_the_open.finish(), Some(0));

    let vault = Service::start(&mesh, "vault", "keys", &[]);
    let (status, refusal) = vault.call(import("k", &SEED[1..]));
    assert!(status == 400 && !refusal.to_string().contains(&SEED[1..9]), "{refusal}");
    assert_eq!(vault.demand(import("k", SEED))["public_key"], PUBLIC_KEY);
    assert!(vault.demand(sign("k"))["signature"].as_str().unwrap().starts_with(SIGNATURE_START));
    vault.demand(json!({"op": "delete", "key": "k"}));
    assert!(vault.call(import("again", SEED)).1.to_string().contains("imported before"));
    assert_eq!([vault.call(sign("k")).0, vault.call(sign("again")).0], [400; 2]);

    let proof = vault.demand(json!({"op": "prove_deleted", "key": "k", "nonce": "n"}));
    std::fs::write(mesh.scratch("proof"), proof.to_string()).unwrap();
    let check = |key| {
        run(mesh
            .command(&["proof", "check", "proof", "--json", "--public-key", key])
            .args(["--program=vault", "--volume=keys"]))
    };
    assert_eq!(check(PUBLIC_KEY).ok().json()["deleted"]["imported"], true);
    check(SEED).fails(1, "no deletion of that public key");
}

#[test]
fn a_daily_limit_holds_for_each_key_across_a_restart_and_then_refills() {
    let mesh = Dev::start(&["--nodes=3"]);
    let start = |window| {
        Service::start(&mesh, "vault", "keys", &["--daily-limit=2", window, &time_flag(&mesh)])
    };
    let vault = start("--window=24h");
    for key in ["k", "other"] {
        vault.demand(json!({"op": "create", "key": key}));
    }
    assert_eq!(["k", "k", "k", "other"].map(|key| vault.call(sign(key)).0), [200, 200, 429, 200]);
    drop(vault);

    let (_, refusal) = start("--window=24h").call(sign("k"));
    assert!(refusal["error"] == "limited" && refusal["retry_after_s"].is_u64(), "{refusal}");
    let vault = start("--window=1s");
    eventually("it signs again", || (vault.call(sign("k")).0 == 200).then_some(()));
}
