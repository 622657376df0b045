use super::{Service, caller_flag, enrol, guess, launch};
use crate::support::{Dev, Mesh, Process, Program, Signal, eventually, signal};
use serde_json::json;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// A primary, and a standby that has bound the same port.
fn pair(mesh: &Mesh, program: &str) -> (Service, Process) {
    let command = |address: &str| {
        let flags = ["--standby", "--stop-timeout=60", &format!("--set=listen={address}")];
        launch(mesh, program, "volume", &flags, &[&caller_flag()])
    };
    let primary = Service::attested(mesh, &mut command("127.0.0.1:0"), program, "volume");
    let mut standby = Process::spawn(&mut command(&primary.address().to_string()));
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
