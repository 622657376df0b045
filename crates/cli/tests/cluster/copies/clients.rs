//! Programs of a user's own, and the clients of a service that changes hosts.

use super::{destroy_host, on_host, with_hosts};
use crate::examples::example;
use crate::support::{BINARY, Process, Program, Signal, TIMEOUT, run, signal};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::process::Command;
use tallyguard_adversary::net::HttpsClient;
use tallyguard_channel::{AttestedService, QUOTE_PATH, TlsIdentity, Trust};
use tallyguard_dev::Reserved;

#[test]
fn a_binary_that_is_named_by_its_path_has_copies_unless_it_keeps_its_own_files() {
    let mesh = with_hosts(3);
    let kv =
        |host| Program::start(on_host(&mesh, BINARY, "own", host).args(["--", "enclave", "kv"]));
    kv(0).booted().put("key", "value");
    destroy_host(&mesh, 0);
    assert_eq!(kv(1).booted().get("key").unwrap(), "value");
    run(on_host(&mesh, &example("sealed_file"), "bare", 1).args(["--", "read"])).fails(1, "copies");
}

#[test]
fn a_client_goes_on_with_the_successor_and_with_nobody_else() {
    let (mesh, ports) = (with_hosts(3), Reserved::new(0).unwrap());
    // One address stands for a load balancer's: whichever launch serves takes its connections.
    let (address, caller) = (ports.agent, TlsIdentity::generate(&["app"]).unwrap());
    let limiter = |volume, host| {
        let mut command = on_host(&mesh, "limiter", volume, host);
        command.args(["--standby", &format!("--set=listen={address}")]);
        Process::spawn(command.args(["--", &format!("--caller={}", caller.pin())]))
    };
    let trust = Trust::load(&mesh.dir, "limiter", "pins").unwrap();
    let service = AttestedService::new(&format!("https://{address}"), trust, TIMEOUT);
    let call = |request: Value| {
        let mut client = HttpsClient::with(address, service.client_config(Some(&caller)))?;
        client.post(&request.to_string()).map(|(_, body)| body)
    };
    let guess = || call(json!({"op": "guess", "account": "ann", "pin": "wrong"}));

    let mut owner = Program::of(limiter("pins", 0)).booted();
    call(json!({"op": "enrol", "account": "ann", "pin": "1", "secret": "s", "attempts": 3}))
        .unwrap();
    assert!(guess().unwrap().contains(r#""remaining":2"#));
    assert_eq!(health_of(address), "200");
    signal(owner.pid(), Signal::KILL);
    owner.finish();
    destroy_host(&mesh, 0);
    assert_eq!(health_of(address), "000");

    let mut successor = Program::of(limiter("pins", 1)).booted();
    assert!(guess().unwrap().contains(r#""remaining":1"#));
    signal(successor.pid(), Signal::KILL);
    successor.finish();

    let _impostor = Program::of(limiter("other", 2)).booted();
    let refusal = guess().unwrap_err().to_string();
    assert!(refusal.contains("not to be trusted"), "{refusal}");
}

/// The check that the manual gives a load balancer.
fn health_of(address: SocketAddr) -> String {
    let url = format!("https://{address}{QUOTE_PATH}{}", "0".repeat(64));
    run(Command::new("curl").args(["-sk", "-o", "/dev/null", "-w", "%{http_code}", &url])).stdout
}
