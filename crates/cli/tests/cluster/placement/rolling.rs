use super::ThreeCells;
use crate::support::{Outcome, Process, Signal, eventually, freeze, run, signal};
use serde_json::json;
use std::fs;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use tallyguard_dev::LocalNode;

/// It names its cell and seat in the file `asked`, and exits with what the test puts in `answer`.
const HOOK: &str = "echo $2 $3 > asking; mv asking asked
    until code=$(cat answer 2> /dev/null) && [ $code ]; do [ -e mesh ] || exit; sleep 0.02; done
    rm answer; exit $code";

impl ThreeCells {
    /// Runs `act` in place of each hook. Returns the cell of each node that it was called for.
    fn roll(&self, flags: &str, mut act: impl FnMut(&LocalNode) -> u8) -> (Outcome, Vec<usize>) {
        let mut command = self.command(&format!("rollout next --json {flags} -- sh -c"));
        command.args([HOOK, "hook"]);
        std::thread::scope(|scope| {
            let (rollout, mut cells) = (scope.spawn(|| run(&mut command)), Vec::new());
            let asked = || fs::read_to_string(self.0.scratch("asked")).ok();
            let next = || if rollout.is_finished() { Some(None) } else { asked().map(Some) };
            while let Some(asked) = eventually("the hook runs, or the rollout ends", next) {
                let names = self.0.local.dir().cells();
                let is_it =
                    |it: &&LocalNode| asked == format!("{} {}\n", names[it.cell].name, it.seat);
                let node = self.0.local.nodes().iter().find(is_it).unwrap();
                fs::remove_file(self.0.scratch("asked")).unwrap();
                cells.push(node.cell);
                fs::write(self.0.scratch("answer"), act(node).to_string()).unwrap();
            }
            (rollout.join().unwrap(), cells)
        })
    }
}

fn restart(node: &LocalNode) -> u8 {
    node.kill();
    node.start().unwrap();
    0
}

#[test]
fn a_rollout_stops_at_a_failed_hook_and_goes_on_from_there_beside_a_dead_cell() {
    let cells = ThreeCells::start();
    let volumes = [cells.create("a", 1, "main"), cells.create("c", 1, "cell2")].concat();
    let (load, mut calls) = (cells.load(&volumes), 0);
    let (failed, touched) = cells.roll("--canary cell2 --soak 0.1", |node| {
        let has_permit =
            || (cells.of_cells("view")[node.cell]["permit"] == node.seat).then_some(());
        eventually("the cell shows the permit", has_permit);
        calls += 1;
        node.kill();
        if calls == 2 { 7 } else { restart(node) }
    });
    failed.fails(1, "the hook failed");
    assert_eq!(touched, [2, 2]);

    cells.nodes(1).for_each(LocalNode::kill);
    cells.roll("--canary cell1", restart).0.fails(3, "choose another with --canary");
    let (resumed, touched) = cells.roll("--canary cell2 --soak 0.1 --security-version 1", restart);
    assert_eq!(resumed.fails(3, "are missing").json()["missing"], json!(["cell1"]));
    assert_eq!(touched, [2, 2, 0, 0, 0]);
    let left = cells.run("rollout next --among main --dry-run --json").ok().json();
    assert_eq!(left["cells"], json!([{"cell": "main", "seats": []}]));
    cells.assert_kept(&volumes, &load.stop_unharmed());
}

#[test]
fn a_canary_with_the_wrong_version_or_that_crashes_is_the_only_node_touched() {
    let cells = ThreeCells::start();
    let (outcome, touched) = cells.roll("--security-version 2", restart);
    outcome.fails(1, "runs security version 1, and not 2");
    assert_eq!(touched, [0]);

    let left = cells.run("rollout next --dry-run --json").ok().json();
    let canary = cells.nodes(0).find(|it| left["cells"][0]["seats"][0] == it.seat).unwrap();
    let script = r#"exec "$0" rollout next --mesh mesh --soak 86400 -- echo hook 2>&1"#;
    let mut shell = tallyguard_platform::tied_command("/bin/sh");
    shell.args(["-c", script, crate::support::BINARY]).current_dir(cells.0.scratch("."));
    let (mut rollout, mut said) = (crate::support::Process::spawn(&mut shell), String::new());
    while let Some(line) = rollout.read_line() {
        if line.starts_with("hook") || line.contains("is watched") {
            restart(canary);
        }
        said += &line;
    }
    assert_eq!(rollout.finish(), Some(1), "{said}");
    assert!(
        said.contains("has restarted since") && said.matches("hook main").count() == 1,
        "{said}"
    );
}

/// They park, and resume as the same members.
fn crash_together(cells: &ThreeCells, cell: usize) {
    let pids = Vec::from_iter(cells.nodes(cell).filter_map(LocalNode::pid));
    cells.nodes(cell).filter(|node| node.pid().is_some()).for_each(|node| {
        let can_park = || crate::node::metric(node.addresses.metrics, "can_park") == 1;
        eventually("it can park", || can_park().then_some(()))
    });
    pids.iter().copied().for_each(freeze);
    for how in [Signal::ABORT, Signal::CONT] {
        pids.iter().for_each(|&pid| signal(pid, how));
    }
}

#[test]
fn a_canary_whose_nodes_crash_together_and_resume_stops_the_rollout() {
    let cells = ThreeCells::start();
    let mut rollout = Process::spawn(&mut cells.command("rollout next --soak 86400 -- echo hook"));
    rollout.await_error_line("hook main");
    let permit = eventually("it has a permit", || cells.of_cells("view")[0]["permit"].as_u64());
    let canary = cells.nodes(0).find(|it| u64::from(it.seat) == permit).unwrap();
    restart(canary);
    rollout.await_error_line("is watched");
    // With one seat down, the canary cannot come back as another member.
    let other = cells.nodes(0).find(|it| it.seat != canary.seat).unwrap();
    other.kill();
    crash_together(&cells, 0);
    other.start().unwrap();
    rollout.await_error_line("has restarted since");
    assert_eq!(rollout.finish(), Some(1));
}

#[test]
fn a_node_that_restarts_after_its_cell_is_done_stops_the_rollout_and_is_done_again() {
    let cells = ThreeCells::start();
    let restarting_one_in = |done: usize| {
        let mut victim = cells.nodes(done).next();
        move |node: &LocalNode| {
            victim.take_if(|_| node.cell > done).map(restart);
            restart(node)
        }
    };
    let (outcome, touched) = cells.roll("--soak 0.1", restarting_one_in(0));
    outcome.fails(1, "cell main is no longer done");
    assert_eq!(touched, [0, 0, 0, 1, 1, 1]);
    let (outcome, touched) = cells.roll("--soak 0.1", restarting_one_in(1));
    outcome.fails(1, "cell cell1 is no longer done");
    assert_eq!(touched, [0, 2, 2, 2]);
    cells.0.healthy();
    let (outcome, touched) = cells.roll("--soak 0.1", restart);
    outcome.ok();
    assert_eq!(touched, [1]);
}

#[test]
fn a_keeper_is_done_only_while_the_one_that_its_hook_started_runs() {
    let cells = ThreeCells::start();
    cells.roll("--among main --soak 0.1", restart).0.ok();
    cells
        .roll("--among main --timeout 10 --keeper-hook true", restart)
        .0
        .fails(1, "its old keeper");

    // Another process writes it, or a child of ours could still have it open when it is run.
    let write = r#"printf '#!/bin/sh\n%s\n' "$0" > hook; chmod +x hook"#;
    run(Command::new("sh").args(["-c", write, HOOK]).current_dir(cells.0.scratch("."))).ok();
    let restart_keeper = |node: &LocalNode| {
        drop(node.take_keeper());
        node.start_keeper().map(|()| 0).unwrap()
    };
    for seats in [3, 1] {
        let (outcome, touched) = cells.roll("--among main --keeper-hook ./hook", restart_keeper);
        outcome.ok();
        assert_eq!(touched.len(), seats);
        drop(cells.0.local.nodes()[0].take_keeper());
        cells.0.status_when("it is missed", |it| it["nodes"][0]["has_keeper"] == false);
    }
}

#[test]
fn no_rollout_touches_a_cell_while_a_stopped_ones_hook_still_runs() {
    let cells = ThreeCells::start();
    let mut first = cells.command("rollout earlier --among main -- sh -c");
    let first = Process::spawn(first.args([HOOK, "hook"]));
    eventually("the hook runs", || fs::remove_file(cells.0.scratch("asked")).ok());
    drop(first);
    cells.run("order cancel-permit --cell main").ok();
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");

    fs::write(cells.0.scratch("answer"), "0").unwrap();
    let (outcome, touched) = cells.roll("--among main --soak 0.1", restart);
    outcome.ok();
    assert_eq!(touched, [0, 0, 0]);
}

#[test]
fn nor_while_a_command_of_a_killed_hook_does() {
    let cells = ThreeCells::start();
    let mut first = cells.command("rollout next --among main -- sh -c");
    let mut first = Process::spawn(first.args([&format!("(kill $$; {HOOK}); true"), "hook"]));
    assert_eq!(first.finish(), Some(1));
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");
    fs::write(cells.0.scratch("answer"), "0").unwrap();
}

#[test]
fn nor_if_that_command_has_an_input_of_its_own() {
    kill_a_hook_beside_its_command("");
}

#[test]
fn nor_if_the_hook_traps_the_signal() {
    kill_a_hook_beside_its_command("trap 'exit 1' TERM;");
}

fn kill_a_hook_beside_its_command(first_line: &str) {
    let cells = ThreeCells::start();
    let mut first = cells.command("rollout next --among main -- sh -c");
    let hook = format!("{first_line} (exec < /dev/null; kill $$; {HOOK}) & wait");
    let mut first = Process::spawn(first.args([&hook, "hook"]));
    assert_eq!(first.finish(), Some(1));
    eventually("the command runs", || fs::remove_file(cells.0.scratch("asked")).ok());
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");
    fs::write(cells.0.scratch("answer"), "0").unwrap();
    cells.roll("--among main --soak 0.1", restart).0.ok();
}

#[test]
fn a_watcher_that_stays_holds_no_pipe_of_the_rollout() {
    let cells = ThreeCells::start();
    let hook = format!("({HOOK}) > /dev/null 2>&1 & exit 1");
    run(cells.command("rollout next --among main -- sh -c").args([&hook, "hook"]))
        .fails(1, "the hook failed");
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");
    fs::write(cells.0.scratch("answer"), "0").unwrap();
}

/// The hook starts a command by way of `launcher`, and then signals the rollout's process group.
fn signal_a_rollouts_group(cells: &ThreeCells, launcher: &str, signal: &str) {
    let hook = format!(
        "{launcher} sh -c '{HOOK}' > /dev/null 2>&1 &
         until rm asked 2> /dev/null; do sleep 0.02; done; kill -{signal} 0; exit 1"
    );
    let mut rollout = cells.command("rollout next --among main -- sh -c");
    assert_ne!(run(rollout.args([&hook, "hook"]).process_group(0)).code, Some(0));
}

#[test]
fn no_signal_to_a_rollouts_group_frees_its_lock_beside_a_hooks_command() {
    let cells = ThreeCells::start();
    for signal in ["INT", "TERM", "KILL"] {
        signal_a_rollouts_group(&cells, "timeout 600", signal);
        let mut next = Process::spawn(&mut cells.command("rollout next --among main -- false"));
        next.await_error_line("a hook of one that was stopped");
        fs::write(cells.0.scratch("answer"), "0").unwrap();
        next.await_error_line("the hook failed");
    }
}

#[test]
fn a_daemon_that_an_interrupted_hook_has_started_holds_up_no_rollout() {
    let cells = ThreeCells::start();
    signal_a_rollouts_group(&cells, "setsid", "INT");
    cells.run("rollout next --among main --timeout 30 -- false").fails(1, "the hook failed");
}

/// `su -c` runs its command in this way.
#[test]
fn a_command_with_a_session_of_its_own_does_if_it_keeps_the_hooks_output() {
    let cells = ThreeCells::start();
    let hook =
        format!("setsid sh -c '{HOOK}' & until rm asked 2> /dev/null; do sleep 0.02; done; exit 1");
    let mut first = cells.command("rollout next --among main -- sh -c");
    assert_eq!(Process::spawn(first.args([&hook, "hook"])).finish(), Some(1));
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");
}

#[test]
fn it_does_so_though_the_rollouts_own_output_is_discarded() {
    let cells = ThreeCells::start();
    let hook = format!(
        "setsid sh -c '{HOOK}' & until rm asked 2> /dev/null; do sleep 0.02; done; kill -INT 0; exit 1"
    );
    let script = r#"exec "$0" rollout next --mesh mesh --among main -- sh -c "$1" 2> /dev/null"#;
    let mut shell = tallyguard_platform::tied_command("/bin/sh");
    shell.args(["-c", script, crate::support::BINARY, &hook]).current_dir(cells.0.scratch("."));
    assert_ne!(run(shell.process_group(0)).code, Some(0));
    let second = cells.run("rollout next --among main --timeout 30 -- false");
    assert!(!second.stderr.contains("the hook failed"), "a second hook has run beside the first");
    second.fails(3, "a hook of one that was stopped");
}

/// `/proc` shows no output for it, as for `ssh-agent`.
#[test]
fn a_failed_hooks_daemon_that_has_closed_its_output_holds_up_no_rollout() {
    let cells = ThreeCells::start();
    signal_a_rollouts_group(&cells, r#"setsid sh -c 'exec >&-; "$@" > /dev/null & wait' -"#, "INT");
    cells.run("rollout next --among main --timeout 30 -- false").fails(1, "the hook failed");
}

#[test]
fn all_that_a_hook_prints_comes_before_its_failure() {
    let cells = ThreeCells::start();
    let mut rollout = cells.command("rollout next --among main -- sh -c");
    let said = run(rollout.arg("seq 50000; echo last >&2; exit 1")).stderr;
    let printed = String::from_iter((1..=50000).map(|it| format!("{it}\n"))) + "last\n";
    assert!(said.split_once(&printed).unwrap().1.contains("the hook failed"));
}

#[test]
fn what_a_hook_leaves_when_it_succeeds_holds_up_nothing_and_can_still_print() {
    let cells = ThreeCells::start();
    let hook = format!("(({HOOK}); echo it still prints) &");
    let mut first = cells.command("rollout next --among main --timeout 10 -- sh -c");
    let mut first = Process::spawn(first.args([&hook, "hook"]));
    eventually("the command runs", || fs::remove_file(cells.0.scratch("asked")).ok());
    signal(first.pid(), Signal::KILL);
    cells.run("rollout next --among main --timeout 30 -- false").fails(1, "the hook failed");
    fs::write(cells.0.scratch("answer"), "0").unwrap();
    first.await_error_line("it still prints");
}

#[test]
fn another_users_command_is_no_daemon_whatever_its_output() {
    if !rustix::process::geteuid().is_root() {
        return io::stderr().write_all(b"SKIPPED a test of two users: it needs root\n").unwrap();
    }
    let cells = ThreeCells::start();
    // It ends with its input.
    let hook = format!(
        "mkfifo input; setsid setpriv --reuid 65534 cat < input > /dev/null 2>&1 & command=$!
         setsid sh -c '{HOOK}' > input 2>&1 &
         until grep -q ^Uid:.65534 /proc/$command/status && rm asked
         do sleep 0.02; done 2> /dev/null; exit 1"
    );
    run(cells.command("rollout next --among main -- sh -c").arg(hook)).fails(1, "the hook failed");
    cells
        .run("rollout next --among main --timeout 10 -- false")
        .fails(3, "a hook of one that was stopped");
}

#[test]
fn another_users_command_can_open_a_hooks_output() {
    if !rustix::process::geteuid().is_root() {
        return io::stderr().write_all(b"SKIPPED a test of two users: it needs root\n").unwrap();
    }
    let cells = ThreeCells::start();
    let hook = "setpriv --reuid 65534 --regid 65534 --clear-groups sh -c \
        'expr 600 + 1 > /dev/stdout; expr 600 + 2 > /dev/stderr'; exit 1";
    let said = run(cells.command("rollout next --among main -- sh -c").arg(hook)).stderr;
    assert!(said.contains("601\n602\n"), "{said}");
}
