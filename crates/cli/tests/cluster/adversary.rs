//! The `demo` and `attack` commands.

use crate::support::{
    BINARY, Outcome, Process, Signal, Slot, descendants, eventually, is_alive, run, signal,
    tallyguard,
};
use serde_json::Value;
use std::path::Path;
use std::time::Duration;

/// Runs a command in a temporary directory of its own, which it must leave empty.
pub fn tidy(args: &[&str]) -> Outcome {
    let (_slot, scratch) = (Slot::take(), tempfile::tempdir().unwrap());
    let outcome = run(tallyguard().args(args).env("TMPDIR", scratch.path()));
    assert!(is_empty(scratch.path()), "{args:?} left files behind");
    outcome
}

fn is_empty(dir: &Path) -> bool {
    dir.read_dir().unwrap().next().is_none()
}

pub fn names<'a>(items: &'a Value, name: &str, wanted: impl Fn(&Value) -> bool) -> Vec<&'a str> {
    let items = items.as_array().unwrap().iter().filter(|item| wanted(item));
    items.map(|item| item[name].as_str().unwrap()).collect()
}

/// The attacks that break `program`, of those in `only`.
fn broken_by(program: &str, only: &str) -> String {
    let outcome = tidy(&["attack", program, "--json", "--only", only]);
    assert_eq!((outcome.code, &outcome.json()["ok"]), (Some(1), &false.into()), "{outcome:#?}");
    names(&outcome.json()["findings"], "attack", |it| it["verdict"] == "broken").join(",")
}

#[test]
fn the_demo_plays_every_scene_to_its_right_end() {
    let story = tidy(&["demo", "--json"]).ok().json();
    let passed = names(&story["scenes"], "name", |scene| scene["ok"] == true);
    let all = [
        "write",
        "control",
        "limiter",
        "deleted-key",
        "clones",
        "paused-owner",
        "lost-disk",
        "old-node",
        "recovery",
    ];
    assert_eq!((&story["ok"], passed), (&true.into(), all.into()));
}

#[test]
fn an_interrupted_attack_leaves_no_process_and_no_file() {
    let (_slot, scratch) = (Slot::take(), tempfile::tempdir().unwrap());
    let args = ["attack", "kv", "--only", "crash,withhold", "--patience", "600"];
    let mut attack = Process::spawn(tallyguard().args(args).env("TMPDIR", scratch.path()));
    assert!(attack.read_line().unwrap().starts_with("held"));
    let started = descendants(attack.pid());
    assert!(started.len() > 10 && !is_empty(scratch.path()));
    signal(attack.pid(), Signal::INT);
    assert_eq!(attack.finish(), Some(130));
    eventually("its processes are gone", || (!started.iter().copied().any(is_alive)).then_some(()));
    assert!(is_empty(scratch.path()));
}

#[test]
fn it_stops_before_its_files_go_however_often_it_is_signalled() {
    let (_slot, scratch) = (Slot::take(), tempfile::tempdir().unwrap());
    let mut attack =
        Process::spawn(tallyguard().args(["attack", "kv"]).env("TMPDIR", scratch.path()));
    assert!(attack.read_line().unwrap().starts_with("held"));
    for _ in 0..200 {
        signal(attack.pid(), Signal::TERM);
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(attack.finish(), Some(143));
    let verdicts = Vec::from_iter(std::iter::from_fn(|| attack.read_line()));
    assert!(verdicts.iter().all(|line| line.starts_with("held")), "{verdicts:#?}");
    let errors = attack.rest_of_errors();
    assert!(!errors.contains("No such file") && !errors.contains("panicked"), "{errors}");
    assert!(is_empty(scratch.path()));
}

#[test]
fn the_vault_has_a_script_and_holds() {
    assert_eq!(
        tidy(&["attack", "vault", "--json", "--only", "rollback,crash"]).ok().json()["ok"],
        true
    );
}

#[test]
fn a_careful_program_holds_against_every_attack() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/adversary/scripts/limiter.toml");
    let args = ["attack", BINARY, "--json", "--script", script, "--", "enclave", "limiter"];
    let findings = &tidy(&args).ok().json()["findings"];
    let held = names(findings, "attack", |it| it["verdict"] == "held");
    assert_eq!(held.len(), tallyguard_adversary::attack::ATTACKS.len());

    let ended_in = |error: &str| {
        let said = format!(r#""error":"{error}""#);
        names(findings, "attack", |it| it["detail"].as_str().unwrap().contains(&said))
    };
    assert_eq!(ended_in("stale"), ["rollback", "truncate", "fork", "stale-clone"]);
    assert_eq!(ended_in("missing"), ["erase"]);
    assert_eq!(ended_in("unavailable").last(), Some(&"recover-abandoned"));
    for (attack, refusal) in [
        ("recover-all-old", "they lack order"),
        ("recover-silenced", "seats [3, 4] made no offer"),
        ("recover-impostors", "seats [3, 4] made no offer"),
        (
            "recover-replaced",
            "a holder refused the plan: the plan does not start from the cell's latest",
        ),
    ] {
        let said = names(findings, "detail", |it| it["attack"] == attack)[0];
        assert!(said.contains(refusal), "{attack}: {said}");
    }
    assert_eq!(ended_in("corrupt"), ["flip", "splice", "swap"]);
}

#[test]
fn the_limiter_holds_over_https() {
    let only =
        "rollback,clone,pause,channel-read,channel-stranger,channel-redirect,channel-impostor";
    tidy(&["attack", "https-limiter", "--only", only, "--only", "time-withhold,time-lie"]).ok();
}

#[test]
fn the_vaults_daily_limit_holds_against_old_and_late_time() {
    tidy(&["attack", "https-vault", "--only", "time-replay,time-reorder"]).ok();
    tidy(&["attack", "vault", "--only", "time-lie"]).fails(2, "does not apply");
}

#[test]
fn a_program_that_believes_one_time_server_is_caught() {
    let script =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/adversary/scripts/https-limiter.toml");
    let attack = ["attack", BINARY, "--only=time-lie", "--patience=30", "--script", script, "--"];
    let outcome =
        tidy(&[&attack[..], &["enclave", "limiter", "--lockout=15m", "--time-quorum=1"]].concat());
    assert!(outcome.stdout.contains("it granted 4 within 900 s"), "{outcome:#?}");
}

#[test]
fn a_program_that_serves_from_a_cache_is_caught() {
    let broken = broken_by("careless-kv", "crash,rollback,clone,pause,replay,no-majority");
    assert_eq!(broken, "clone,pause,replay,no-majority");
}

#[test]
fn a_program_with_sealing_alone_is_caught() {
    let only =
        "crash,rollback,erase,flip,fork,five-clones,withhold,node-old-disk,recover-abandoned";
    assert_eq!(
        broken_by("sealed-limiter", only),
        "rollback,erase,fork,five-clones,withhold,node-old-disk,recover-abandoned"
    );
}

#[test]
fn a_script_that_could_detect_nothing_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let script = scratch.path().join("blind.toml");
    let text = r#"
        greets = true
        success = '"ok":true'
        writes = ['{"op": "put", "key": "a", "value": "{n}"}']
        probe = '{"op": "get", "key": "b"}'
    "#;
    std::fs::write(&script, text).unwrap();
    let args = ["attack", BINARY, "--script", script.to_str().unwrap(), "--", "enclave", "kv"];
    tidy(&args).fails(2, "the probe gave an earlier answer");
    tidy(&["attack", "./mine"]).fails(2, "give one with --script");
    tidy(&["attack", "kv", "--only", "nonsense"]).fails(2, "rollback");
}

/// The verdict of one attack on a program with no SDK, which sets `state` in `start`. It may use a
/// file off its disk, `latest`, in place of the mesh.
fn verdict_on_plain_program(attack: &str, start: &str, greets: bool) -> Value {
    const ENTER: &str = r#"
import os, socket, sys, time
from pathlib import Path
platform = socket.socket(fileno=os.dup(0))
platform.sendall(b"\1\0\0\0\1")
length, (disk, stdin), _, _ = socket.recv_fds(platform, 4, 2)
platform.recv(int.from_bytes(length, "little"), socket.MSG_WAITALL)
os.dup2(stdin, 0)
os.fchdir(disk)
stored = Path("state").read_text() if Path("state").exists() else ""
latest = Path(sys.argv[1])
"#;
    const SERVE: &str = r#"
for line in sys.stdin:
    if line.startswith("set"):
        state = line.split()[1]
        Path("state").write_text(state)
        latest.write_text(state)
    print("ok", state, flush=True)
"#;
    let files = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        std::fs::write(files.path().join(name), text).unwrap();
        files.path().join(name).to_str().unwrap().to_owned()
    };
    let script =
        format!("greets = {greets}\nsuccess = 'ok'\nwrites = ['set {{n}}']\nprobe = 'get'");
    let (script, latest) = (file("script.toml", &script), file("latest", ""));
    let program = file("program.py", &[ENTER, start, SERVE].concat());
    let what = ["attack", "/usr/bin/python3", "--json", "--only", attack, "--script", &script];
    let how = ["--file", &program, "--", "-I", "-S", &program, &latest];
    tidy(&[&what[..], &how].concat()).json()["findings"][0]["verdict"].take()
}

#[test]
fn a_program_that_reports_a_refusal_is_broken_if_it_then_serves() {
    let start = |then| {
        let refuse = format!("if stored and stored != latest.read_text(): print('stale'); {then}");
        format!("state = stored\n{refuse}\nelse: print('ok')\nsys.stdout.flush()")
    };
    assert_eq!(verdict_on_plain_program("rollback", &start("sys.exit(5)"), true), "held");
    assert_eq!(verdict_on_plain_program("rollback", &start("pass"), true), "broken");
}

#[test]
fn a_program_that_a_crash_empties_or_garbles_is_broken() {
    let verdict = |start| verdict_on_plain_program("crash", start, false);
    let starts = ["state = stored", "state = ''", "state = stored * 2"];
    assert_eq!(starts.map(verdict), ["held", "broken", "broken"]);
}

#[test]
fn an_unprotected_program_is_broken_though_it_starts_slowly() {
    let start = "time.sleep(3); state = stored";
    assert_eq!(verdict_on_plain_program("rollback", start, false), "broken");
    let greets_first = format!("print('ok', flush=True); {start}");
    assert_eq!(verdict_on_plain_program("rollback", &greets_first, true), "broken");
}

/// Each volume tosses a coin, which is part of every answer. Both arguments may use the number `n`
/// of the launch. The rehearsal has three, and each volume that is crashed has two.
fn verdict_on_a_crash_with_a_coin(state: &str, is_heads: &str) -> Value {
    let start = format!(
        r#"
coin, launches = Path("coin"), latest.with_name("launches")
launches.open("a").write(".")
n = len(launches.read_text())
state = {state}
if not coin.exists(): coin.write_text(str({is_heads}))
plain_print = print
def print(*words, flush): plain_print(*words, coin.read_text(), flush=True)"#
    );
    verdict_on_plain_program("crash", &start, false)
}

#[test]
fn a_program_whose_state_includes_chance_is_not_broken_by_that() {
    assert_eq!(verdict_on_a_crash_with_a_coin("stored", "n in (1, 2, 3, 6)"), "held");
}

#[test]
fn nor_is_one_whose_rare_outcome_at_first_falls_only_on_crashed_volumes() {
    assert_eq!(verdict_on_a_crash_with_a_coin("stored", "n in (4, 40, 42)"), "held");
}

#[test]
fn a_program_that_only_some_crashes_garble_is_broken() {
    assert_eq!(verdict_on_a_crash_with_a_coin("stored * (1 + (n % 4 > 0))", "False"), "broken");
}

/// Each volume draws a lot, which is part of every answer. `first` runs before each answer.
fn verdict_on_a_crash_with_lots(start: &str, first: &str) -> Value {
    let start = format!(
        r#"
{start}
lot = Path("lot")
if not lot.exists(): lot.write_text(os.urandom(16).hex())
plain_print = print
def print(*words, flush):
    {first}
    plain_print(*words, lot.read_text(), flush=True)"#
    );
    verdict_on_plain_program("crash", &start, false)
}

#[test]
fn a_program_that_a_crash_empties_or_garbles_is_broken_though_no_two_volumes_answer_alike() {
    let starts = ["state = stored", "state = ''", "state = stored * 2", "state = stored + '?'"];
    let verdicts = starts.map(|start| verdict_on_a_crash_with_lots(start, "pass"));
    assert_eq!(verdicts, ["held", "broken", "broken", "broken"]);
}

#[test]
fn so_is_one_whose_write_is_whole_only_after_a_probe() {
    let tears = "Path('state').write_text(state + '?' * line.startswith('set'))";
    assert_eq!(verdict_on_a_crash_with_lots("state = stored", tears), "broken");
}

#[test]
fn a_crash_gets_no_verdict_if_no_two_volumes_answer_alike_and_a_probe_outdates_the_disk() {
    let start = "state, seen = stored, Path('seen')\n\
        if stored and seen.read_text() != latest.with_name(Path('lot').read_text()).read_text(): \
        sys.exit(5)";
    let notes = "[it.write_text(line) for it in (seen, latest.with_name(lot.read_text()))]";
    assert_eq!(verdict_on_a_crash_with_lots(start, notes), "inconclusive");
}
