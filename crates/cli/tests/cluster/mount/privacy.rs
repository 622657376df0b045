//! What the host can see of a mounted program, and what that program can see of the host.

use super::{can_mount_with, child_beside, parent_of, shell_on};
use crate::support::{Dev, Program, Signal, eventually, freeze, run, signal};
use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// A script spells it in two pieces, since its text is public.
const SECRET: &str = "hidden-treasure";
const MAKE_SECRET: &str = "secret=hidden; secret=$secret-treasure";

#[test]
fn neither_the_hosts_user_nor_its_disk_nor_its_logs_have_the_plain_text() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let disk = mesh.scratch("disk");
    let script = format!(
        "{MAKE_SECRET}; echo $secret > /data/file; echo $secret > /tmp/file; sync /data/file
        exec 3< /data/file; echo written; sleep 1000"
    );
    let mut launch =
        Program::start(&mut shell_on(&mesh, &disk, &["sync", "sleep"], &script)).booted();
    launch.process.await_error_line("written");
    let first = child_beside(parent_of(launch.pid()), launch.pid());
    let program = child_beside(first, 0);

    let user = 0x7000_0000 + first;
    let status = fs::read_to_string(format!("/proc/{program}/status")).unwrap();
    assert!(status.contains(&format!("Uid:\t{user}\t{user}\t{user}\t{user}\n")), "{status}");
    let read_as = |user, path: &str| run(Command::new("cat").arg(path).uid(user).gid(user));
    for way in ["root/data/file", "root/tmp/file", "cwd/file", "fd/3", "environ", "mem"] {
        // The relays' user, and the enclaves'.
        for host in [65_534, 65_533] {
            read_as(host, &format!("/proc/{program}/{way}")).fails(1, "Permission denied");
        }
    }
    let inside = format!("/proc/{program}/root/data/file");
    read_as(0, &inside).fails(1, "Permission denied");
    assert_eq!(read_as(user, &inside).ok().stdout.trim(), SECRET);
    for file in fs::read_dir(&disk).unwrap().flat_map(|it| fs::read(it.unwrap().path())) {
        assert!(!file.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()));
    }
    drop(launch);

    let mut quiet = mesh.run_command("bash", "files", &disk);
    let script = "read secret < /data/file; echo $secret; echo $secret >&2; exit 7";
    let told = run(quiet.args(["--mount=/data", "--timeout=120", "--", "-c", script])).ok();
    assert!(told.stderr.contains("use `run --show-output`"), "{}", told.stderr);
    assert!(!(told.stdout + &told.stderr).contains(SECRET));
    // A client can read what that launch printed, and its files belong to the next user.
    let next = run(&mut shell_on(&mesh, &disk, &[], "[ -O /data/file ] && echo mine")).ok().stderr;
    let said =
        format!("{SECRET}\n{SECRET}\ntallyguard: the program has ended (exit status: 7)\nmine");
    assert!(next.contains(&said), "{next}");
}

#[test]
fn the_program_has_only_its_pack_and_nothing_of_its_hosts() {
    if !can_mount_with(&["perl"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let (config, unpacked) = (mesh.scratch("config"), mesh.scratch("unpacked"));
    [&config, &unpacked].iter().for_each(|file| fs::write(file, "packed\n").unwrap());
    let outside = TcpListener::bind("127.0.0.1:0").unwrap();
    let script = format!(
        r#"try() {{ (eval "$2") 2> /dev/null && echo "$1: yes" || echo "$1: no"; }}
        cat "$0"
        try 'change a packed file' 'echo >> "$0"'
        try 'write the root' 'echo > /etc/new'
        try 'write /tmp' 'echo > /tmp/new'
        try 'see another file' 'cat {unpacked:?}'
        try 'run its data' 'cat /usr/bin/cat > copy && chmod +x copy && ./copy /dev/null'
        try 'reach the host' 'echo > /dev/tcp/127.0.0.1/{port}'
        try 'see the host' '[ -e /proc/{test}/exe ] && [ {test} -gt 99 ]'
        try 'have a variable' '[ "$HOSTS_OWN" ]'
        try 'have a limit' '[ $(ulimit -f) = 999999 ]'
        try 'ignore a signal' '[ "$(trap)" ]'
        try 'dump core' 'ulimit -c 8'
        try 'make a namespace' 'unshare --user /usr/bin/cat /dev/null'
        try 'clone one' "perl -e 'exit(syscall({clone}, {new_user}, 0, 0, 0, 0) < 0)'"
        try 'clone at all' "perl -e 'exit(syscall({clone}, {plain}, 0, 0, 0, 0) < 0)'"
        try 'have a keyring' "perl -e 'exit(syscall({keyctl}, 0, -2, 1) < 0)'"
        cd /proc/self/fd && echo *"#,
        port = outside.local_addr().unwrap().port(),
        test = std::process::id(),
        clone = libc::SYS_clone,
        keyctl = libc::SYS_keyctl,
        new_user = libc::CLONE_NEWUSER | libc::SIGCHLD,
        plain = libc::SIGCHLD,
    );
    let shell =
        shell_on(&mesh, &mesh.scratch("disk"), &["cat", "chmod", "perl", "unshare"], &script);
    let mut limited = tallyguard_platform::tied_command("bash");
    limited.args(["-c", r#"ulimit -f 999999; exec "$@""#, "limited"]).env("HOSTS_OWN", "1");
    let said =
        run(limited.arg(shell.get_program()).args(shell.get_args()).arg(&config)).ok().stderr;
    let allowed = Vec::from_iter(said.lines().filter_map(|line| line.strip_suffix(": yes")));
    assert_eq!(
        (allowed, said.matches(": no\n").count()),
        (vec!["write /tmp", "clone at all"], 13),
        "{said}"
    );
    // The fourth is the listing's own.
    assert!(said.contains("packed\n") && said.contains("\n0 1 2 3\n"), "{said}");
}

#[test]
fn a_sync_waits_for_the_mesh_and_an_unlinked_file_stays_open() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let script = "echo kept > open; exec 3< open; rm open; cat <&3
        until [ -e /tmp/go ]; do sleep 0.05; done
        echo 1 > file; : > /tmp/written; sync file; : > /tmp/synced; echo done";
    let mut shell = shell_on(&mesh, &mesh.scratch("disk"), &["cat", "rm", "sleep", "sync"], script);
    let mut launch = Program::start(&mut shell).booted();
    launch.process.await_error_line("kept");
    let first = child_beside(parent_of(launch.pid()), launch.pid());
    let scratch = std::path::PathBuf::from(format!("/proc/{first}/root/tmp"));

    let nodes = [0, 1, 2].map(|node| mesh.node_pid(node));
    nodes.into_iter().for_each(freeze);
    fs::write(scratch.join("go"), "").unwrap();
    eventually("it has written", || scratch.join("written").exists().then_some(()));
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert!(scratch.join("written").exists() && !scratch.join("synced").exists());
    nodes.into_iter().for_each(|node| signal(node, Signal::CONT));
    launch.process.await_error_line("done");
    assert_eq!(launch.finish(), Some(0));
}
