//! Logs that cannot be written, or that nobody reads, cost lines and nothing else.

use super::metric;
use crate::support::{Load, Local, Mesh, Signal, descendants, eventually, is_alive, run, signal};
use rustix::fs::{CWD, Mode, OFlags, fcntl_getfl, fcntl_setfl, mkfifoat};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::process::{Child, Command, Stdio};
use tallyguard_dev::CellPlan;

/// Leaves a pipe with no room, so that the next write to it blocks.
fn clog(mut pipe: impl Write + AsFd) {
    let flags = fcntl_getfl(&pipe).unwrap();
    fcntl_setfl(&pipe, flags | OFlags::NONBLOCK).unwrap();
    while pipe.write(b"\n").is_ok() {}
    fcntl_setfl(&pipe, flags).unwrap();
}

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[test]
fn nodes_whose_logs_are_full_stalled_or_unread_rejoin_elect_and_count_the_loss() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let nodes @ [full, stalled, unread] = mesh.local.nodes() else { unreachable!() };
    nodes.iter().for_each(|node| fs::remove_file(&node.log).unwrap());
    std::os::unix::fs::symlink("/dev/full", &full.log).unwrap();
    let [stalled_reader, leaving_reader] = [stalled, unread].map(|node| {
        mkfifoat(CWD, &node.log, Mode::RWXU).unwrap();
        File::options().read(true).write(true).open(&node.log).unwrap()
    });
    clog(&stalled_reader);

    let load = Load::start([mesh.run_command("kv", "ledger", &mesh.scratch("disk"))]);
    for node in nodes {
        node.kill();
        node.start().unwrap();
        let member = node.status(crate::support::TIMEOUT).unwrap().member.to_string();
        mesh.status_when("the new member votes", |status| {
            let seat = &status["nodes"][usize::from(node.seat)];
            status["healthy"] == true && seat["member"] == member && seat["state"] == "voter"
        });
    }
    drop(leaving_reader);
    // A change of leader makes every node log.
    let leader = mesh.leader();
    run(&mut mesh.command(&["order", "permit", &leader.to_string()])).ok();
    eventually("another node leads", || (mesh.leader() != leader).then_some(()));

    load.stop_unharmed();
    assert!(nodes.iter().all(|node| node.crashes() == 0));
    for node in [full, unread] {
        let lost = || metric(node.addresses.metrics, "log_lines_lost_total");
        eventually("lost lines are counted", || (lost() > 0).then_some(()));
    }
}

/// Killed when it is dropped.
struct Server(Child);

impl Server {
    fn start(command: &mut Command, log: &OwnedFd) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| log.try_clone().unwrap());
        Self(command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn().unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn dev_and_the_relays_outlive_output_that_is_full_stalled_or_unread() {
    let ((_stalled_reader, stalled), (_, unread)) = (io::pipe().unwrap(), io::pipe().unwrap());
    clog(&stalled);
    for (log, loses_lines) in
        [(full_disk().into(), true), (stalled.into(), false), (unread.into(), true)]
    {
        let mesh = Mesh::empty();
        let dev = Server::start(&mut mesh.dev_command(&["--nodes", "3"]), &log);
        eventually("the mesh serves", || {
            let boot = run(&mut mesh.run_command("kv", "ledger", &mesh.scratch("disk")));
            (boot.code == Some(0)).then_some(())
        });
        let relays = ["agent", "gateway"].map(|role| {
            // No other test uses this address, so none takes the port before the relay does.
            let metrics = TcpListener::bind("127.0.76.1:0").unwrap().local_addr().unwrap();
            let flags = [role, "--listen=127.0.0.1:0", &format!("--metrics={metrics}")];
            let relay = Server::start(&mut mesh.command(&flags), &log);
            eventually("the relay listens", || std::net::TcpStream::connect(metrics).ok());
            eventually("it is ready", || {
                (super::http_get(metrics, "/readyz").0 == 200).then_some(())
            });
            (relay, metrics)
        });

        // A node's death makes its supervisor and every relay log.
        mesh.healthy();
        let (leader, before) = (mesh.leader(), descendants(dev.0.id()));
        let victim = mesh.node_pid(leader);
        let shim = *before.iter().find(|&&pid| descendants(pid) == [victim]).unwrap();
        signal(victim, Signal::KILL);
        eventually("it is restarted", || (mesh.node_pid(leader) != victim).then_some(()));
        mesh.kv("ledger", &mesh.scratch("disk")).booted().put("key", "value");
        assert!(before.iter().all(|&pid| [victim, shim].contains(&pid) || is_alive(pid)));
        for (relay, metrics) in &relays {
            eventually("it is ready", || {
                (super::http_get(*metrics, "/readyz").0 == 200).then_some(())
            });
            let lost = || metric(*metrics, "log_lines_lost_total") > 0;
            eventually("lost lines are counted", || (lost() == loses_lines).then_some(()));
            assert!(is_alive(relay.0.id()));
        }
    }
}
