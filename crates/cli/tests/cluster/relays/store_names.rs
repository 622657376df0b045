//! Stores and gates that have names, in a network whose `/etc/hosts` is the test's.

use super::has_own_network;
use super::names::WITH_OWN_NAMES;
use crate::copies::signing::{edit_config, sign};
use crate::copies::with_hosts;
use crate::support::{Local, Process, Program, Signal, TIMEOUT, eventually, signal};
use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;
use tallyguard_channel::{TlsIdentity, Trust};
use tallyguard_gate::GateClient;
use tallyguard_ops::MeshDir;
use tallyguard_ops::stores::briefing::briefing_for;
use tallyguard_ops::stores::names::StoreNames;

/// The stores stay where they are. It gives the lines for `/etc/hosts`.
fn name_the_stores(mesh: &Local) -> String {
    let line = |(number, host): (usize, &tallyguard_dev::LocalHost)| {
        let (address, port) = host.host.store.rsplit_once(':').unwrap();
        let [old, new] =
            [address, &format!("host-{number}.test")].map(|it| format!("\"{it}:{port}\""));
        edit_config(mesh, |text| text.replace(&old, &new));
        format!("{address} host-{number}.test\n")
    };
    mesh.local.hosts().iter().enumerate().map(line).collect()
}

#[test]
fn a_standby_that_starts_without_dns_takes_over_once_that_is_back() {
    let test =
        "relays::store_names::a_standby_that_starts_without_dns_takes_over_once_that_is_back";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let mesh = with_hosts(3);
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let launch = |host: &str| {
        mesh.command(&["run", "kv", "--manifest=manifests/ledger.manifest", "--timeout=60", host])
    };
    let mut owner = Program::start(&mut launch("--machine=host-0")).booted();
    owner.put("key", "acked");
    let table = name_the_stores(&mesh);
    let mut standby = Process::spawn(launch("--machine=host-1").arg("--standby"));
    standby.await_error_line("counts as down for now");

    fs::write("/etc/hosts", table).unwrap();
    owner.finish();
    assert_eq!(Program::of(standby).booted().get("key").unwrap(), "acked");
}

#[test]
fn a_store_looks_up_only_its_groups_hosts_and_keeps_their_addresses_without_dns() {
    let test = "relays::store_names::a_store_looks_up_only_its_groups_hosts_and_keeps_their_addresses_without_dns";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let mesh = with_hosts(9);
    let own = mesh.local.hosts()[0].host.key;
    mesh.local.hosts().iter().for_each(|host| host.kill());
    let table = name_the_stores(&mesh);
    fs::write("/etc/hosts", table).unwrap();
    let (dir, mut names) = (MeshDir::open(&mesh.dir).unwrap(), StoreNames::default());
    briefing_for(&dir, (own, &mesh.dir), 0, &mut names).unwrap();
    let found = names.await_first_lookups().clone();
    let plan = tallyguard_ops::stores::plan::StorePlan::read(&mesh.dir).unwrap();
    let group = plan.all().find(|group| group.zone_of(own).is_some()).unwrap();
    assert!(found.0.keys().all(|key| group.zone_of(*key).is_some()));
    assert_eq!(
        [found.0.len(), tallyguard_daemon::known_names().len()],
        [group.machines().count(); 2]
    );

    fs::write("/etc/hosts", "127.0.0.77 host-0.test\n").unwrap();
    eventually("it follows the name that has moved", || names.refresh().then_some(()));
    let mut expected = found;
    expected.0.get_mut(&own).unwrap().set_ip([127, 0, 0, 77].into());
    assert_eq!(briefing_for(&dir, (own, &mesh.dir), 0, &mut names).unwrap().stores, expected);
}

#[test]
fn an_attestation_and_a_proxy_outlast_their_name_server() {
    let test = "relays::store_names::an_attestation_and_a_proxy_outlast_their_name_server";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let (mesh, key) = (with_hosts(0), TlsIdentity::generate(&[]).unwrap());
    let mut launch = mesh.run_command("limiter", "pins", &mesh.scratch("pins"));
    launch.args(["--timeout=60", "--set=listen=127.0.0.1:0", "--"]);
    let limiter = Program::start(launch.arg(format!("--caller={}", key.pin()))).booted();
    let gate = limiter.boot["url"].as_str().unwrap().replace("https://127.0.0.1", "gate.test");
    let trust = Trust::load(&mesh.dir.join("authority.json"), "limiter", "pins").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for table in ["127.0.0.1 gate.test\n", ""] {
        fs::write("/etc/hosts", table).unwrap();
        let trust = trust.clone();
        let trust = Box::new(move || Ok(trust.clone()));
        let proxy = GateClient::new(vec![gate.clone()], trust, key.clone(), TIMEOUT);
        // Only a program that has been attested and then reached can say so.
        let answer = runtime.block_on(proxy.check(1)).unwrap_err().to_string();
        assert!(answer.contains("the program refused the connection"), "{answer}");
    }
}

/// Answers each query after 300 ms, with the last byte of an address on the loopback.
fn serve_names_slowly(host: Arc<AtomicU8>) {
    let socket = UdpSocket::bind("127.0.0.53:53").unwrap();
    std::thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((length, asker)) = socket.recv_from(&mut query) {
            let mut answer = query[..length].to_vec();
            answer[2..4].copy_from_slice(&[0x81, 0x80]);
            let asks_for_ipv4 = answer.ends_with(&[0, 1, 0, 1]);
            if asks_for_ipv4 {
                std::thread::sleep(Duration::from_millis(300));
                answer[7] = 1;
                answer.extend([
                    0xc0,
                    12,
                    0,
                    1,
                    0,
                    1,
                    0,
                    0,
                    0,
                    0,
                    0,
                    4,
                    127,
                    0,
                    0,
                    host.load(SeqCst),
                ]);
            }
            socket.send_to(&answer, asker).unwrap();
        }
    });
}

#[test]
fn a_proxys_first_connection_follows_a_name_that_has_moved() {
    let test = "relays::store_names::a_proxys_first_connection_follows_a_name_that_has_moved";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let (mesh, key) = (with_hosts(0), TlsIdentity::generate(&[]).unwrap());
    let (named, runtime) = (Arc::new(AtomicU8::new(0)), tokio::runtime::Runtime::new().unwrap());
    serve_names_slowly(named.clone());
    let trust = Trust::load(&mesh.dir.join("authority.json"), "limiter", "pins").unwrap();
    let trust = Box::new(move || Ok(trust.clone()));
    let proxy = GateClient::new(vec!["gate.test:7443".into()], trust, key.clone(), TIMEOUT);
    for host in [71, 72] {
        let mut launch = mesh.run_command("limiter", "pins", &mesh.scratch("pins"));
        launch.args(["--timeout=60", &format!("--set=listen=127.0.0.{host}:7443"), "--"]);
        let mut limiter = Program::start(launch.arg(format!("--caller={}", key.pin()))).booted();
        named.store(host, SeqCst);
        let answer = runtime.block_on(proxy.check(1)).unwrap_err().to_string();
        assert!(answer.contains("the program refused the connection"), "{answer}");
        signal(limiter.pid(), Signal::KILL);
        limiter.finish();
    }
}
