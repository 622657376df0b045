use super::{Service, caller_flag, enrol, guess, launch};
use crate::support::{
    Dev, Mesh, Process, Program, Signal, eventually, freeze, full_pipe, run, signal,
};
use serde_json::json;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tallyguard_adversary::net::HttpsClient;

/// A primary, and a standby that has bound the same port.
fn pair(mesh: &Mesh, program: &str) -> (Service, Process) {
    pair_on(mesh, program, "127.0.0.1")
}

fn pair_on(mesh: &Mesh, program: &str, standbys_ip: &str) -> (Service, Process) {
    let command = |address: &str| {
        let flags = ["--standby", "--stop-timeout=60", &format!("--set=listen={address}")];
        launch(mesh, program, "volume", &flags, &[&caller_flag()])
    };
    let primary = Service::attested(mesh, &mut command("127.0.0.1:0"), program, "volume");
    let mut standby =
        Process::spawn(&mut command(&format!("{standbys_ip}:{}", primary.address().port())));
    standby.await_error_line("standby: ready");
    (primary, standby)
}

#[test]
fn a_stopped_limiter_answers_every_guess_that_it_counts_and_its_standby_takes_the_port() {
    const ATTEMPTS: u32 = 1_000_000;
    let mesh = Dev::start(&["--nodes=3"]);
    let (mut primary, standby) = pair(&mesh, "limiter");
    let accounts = Vec::from_iter((0..16).map(|number| format!("account {number}")));
    accounts.iter().for_each(|account| drop(primary.demand(enrol(account, ATTEMPTS))));
    let judged = AtomicU64::new(0);
    std::thread::scope(|scope| {
        for account in &accounts {
            let (mut client, judged) = (primary.connect(), &judged);
            scope.spawn(move || {
                while let Ok((status, body)) = client.post(&guess(account, "wrong").to_string()) {
                    assert_eq!(status, 200, "{body}");
                    judged.fetch_add(1, SeqCst);
                }
            });
        }
        eventually("guesses are judged", || (judged.load(SeqCst) > 200).then_some(()));
        signal(primary.program.process.pid(), Signal::TERM);
        assert_eq!(primary.program.finish(), Some(0));
    });
    let successor = Service::of(&mesh, Program::of(standby), "limiter", "volume");
    assert_eq!(successor.url, primary.url);
    let spent = accounts.iter().map(|account| u64::from(ATTEMPTS) - successor.remaining(account));
    assert_eq!(spent.sum::<u64>(), judged.into_inner());
}

#[test]
fn a_vaults_standby_lacks_the_key_that_was_deleted_just_before_the_primary_died() {
    let mesh = Dev::start(&["--nodes=3"]);
    let (mut primary, standby) = pair(&mesh, "vault");
    for (op, name) in [("create", "kept"), ("create", "deleted"), ("delete", "deleted")] {
        primary.demand(json!({"op": op, "key": name}));
    }
    signal(primary.program.pid(), Signal::KILL);
    primary.program.finish();
    let successor = Service::of(&mesh, Program::of(standby), "vault", "volume");
    let sign = |name| successor.call(json!({"op": "sign", "key": name, "message": "00"})).0;
    assert_eq!(["kept", "deleted"].map(sign), [200, 400]);
}

#[test]
fn a_stop_waits_for_each_request_that_it_has_taken_however_long_the_mesh_stalls() {
    let mesh = Dev::start(&["--nodes=3"]);
    let (mut primary, standby) = pair(&mesh, "limiter");
    primary.demand(enrol("ann", 1));
    let nodes = [0, 1, 2].map(|node| mesh.node_pid(node));
    let stored = || {
        let files = mesh.scratch("volume").read_dir().unwrap();
        Vec::from_iter(files.map(|file| std::fs::read(file.unwrap().path()).unwrap()))
    };
    let before = stored();
    nodes.into_iter().for_each(freeze);
    let mut client = primary.connect();
    client.send(HttpsClient::request(&guess("ann", "right").to_string())).unwrap();
    eventually("the guess is charged", || (stored() != before).then_some(()));
    signal(primary.program.process.pid(), Signal::TERM);
    // Longer than the server waits for any client.
    std::thread::sleep(std::time::Duration::from_secs(11));
    nodes.into_iter().for_each(|node| signal(node, Signal::CONT));
    assert!(client.receive().unwrap().1.contains("secret"));
    assert_eq!(primary.program.finish(), Some(0));
    assert_eq!(Service::of(&mesh, Program::of(standby), "limiter", "volume").remaining("ann"), 1);
}

#[test]
fn a_caller_that_reads_no_answer_loses_its_connection() {
    let mesh = Dev::start(&["--nodes=3"]);
    let vault = Service::start(&mesh, "vault", "keys", &[]);
    let mut client = vault.connect();
    for key in 0..50 {
        client.post(&json!({"op": "create", "key": format!("{key:0900}")}).to_string()).unwrap();
    }
    let list = HttpsClient::request(&format!("{:1000}", r#"{"op": "list"}"#));
    let asking = std::thread::spawn(move || while client.send(&list).is_ok() {});
    eventually("the server hangs up", || asking.is_finished().then_some(()));
}

#[test]
fn another_volume_is_refused_the_port_before_it_claims() {
    let mesh = Dev::start(&["--nodes=3"]);
    let [first, second] = ["first", "second"].map(|it| Service::start(&mesh, "limiter", it, &[]));
    for ip in ["127.0.0.1", "0.0.0.0"] {
        let listen = format!("--set=listen={ip}:{}", first.address().port());
        let clash =
            Program::start(&mut launch(&mesh, "limiter", "second", &[&listen], &[&caller_flag()]));
        assert!(clash.boot.to_string().contains("another volume"), "{}", clash.boot);
        clash.refused("bad_request", 1);
    }
    second.demand(enrol("ann", 1));
}

#[test]
fn a_hung_owner_gets_no_connection_once_its_standby_serves() {
    let mesh = Dev::start(&["--nodes=3"]);
    let (primary, standby) = pair(&mesh, "limiter");
    primary.demand(enrol("ann", 3));
    freeze(primary.program.pid());
    run(&mut mesh.command(&["volume", "promote", "volume", "--disk=volume", "--timeout=60"])).ok();
    let successor = Service::of(&mesh, Program::of(standby), "limiter", "volume");
    (0..20).for_each(|_| assert_eq!(successor.remaining("ann"), 3));
}

#[test]
fn a_hung_owner_gets_no_connection_from_a_standby_on_a_wider_address() {
    let mesh = Dev::start(&["--nodes=3"]);
    let (primary, standby) = pair_on(&mesh, "limiter", "0.0.0.0");
    freeze(primary.program.pid());
    run(&mut mesh.command(&["volume", "promote", "volume", "--disk=volume", "--timeout=60"])).ok();
    let _successor = Program::of(standby).booted();
    let attest = ["attest", &primary.url, "--program=limiter", "--volume=volume", "--timeout=60"];
    (0..8).for_each(|_| _ = run(&mut mesh.command(&attest)).ok());
}

#[test]
fn a_service_on_a_wider_address_leaves_an_unrelated_server_its_connections() {
    let mesh = Dev::start(&["--nodes=3"]);
    let shared = tallyguard_sdk::SharedPort::bind(([127, 0, 0, 1], 0).into());
    let unrelated = shared.unwrap().listen().unwrap();
    unrelated.set_nonblocking(true).unwrap();
    let address = unrelated.local_addr().unwrap();
    let listen = format!("--set=listen=0.0.0.0:{}", address.port());
    let wider =
        Process::spawn(&mut launch(&mesh, "limiter", "pins", &[&listen], &[&caller_flag()]));
    let _wider = Program::of(wider).booted();
    let _caller = std::net::TcpStream::connect(address).unwrap();
    eventually("it gets its connection", || unrelated.accept().ok());
}

#[test]
fn a_successor_serves_though_nobody_reads_its_output() {
    let mesh = Dev::start(&["--nodes=3"]);
    let old = Service::start(&mesh, "limiter", "pins", &[]);
    let (_unread, log) = full_pipe();
    let listen = format!("--set=listen={}", old.address());
    let mut new = launch(&mesh, "limiter", "pins", &[&listen], &[&caller_flag()]);
    let mut new = new.stdin(std::process::Stdio::null()).stdout(log).spawn().unwrap();
    let Service { mut program, url, .. } = old;
    assert_eq!(program.finish(), Some(4));
    let mut attest = mesh.command(&["attest", &url, "--program=limiter", "--volume=pins"]);
    eventually("it answers", || (run(&mut attest).code == Some(0)).then_some(()));
    new.kill().and_then(|()| new.wait()).unwrap();
}
