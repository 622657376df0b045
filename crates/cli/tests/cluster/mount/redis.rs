//! A hostile host against Redis with `appendfsync always`, under load.

use super::history::{Client, History, Op};
use super::{HeldPort, can_mount_with, child_beside, parent_of};
use crate::support::{Dev, Process, Program, Signal, SmallDisk};
use crate::support::{copy_files, descendants, eventually, freeze, is_alive, signal};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::thread::JoinHandle;

struct Fleet {
    mesh: Dev,
    history: History,
}

struct Redis {
    launch: Program,
    port: HeldPort,
    load: Vec<JoinHandle<()>>,
}

impl Fleet {
    fn start() -> Option<Self> {
        let start = || Self { mesh: Dev::start(&["--nodes=3"]), history: History::default() };
        can_mount_with(&["redis-server"]).then(start)
    }

    fn command(&self, disk: &Path, port: &HeldPort) -> Command {
        self.with_redis(self.mesh.run_command("redis-server", "redis", disk), port)
    }

    fn with_redis(&self, mut command: Command, port: &HeldPort) -> Command {
        command.args(["--timeout", "120", "--stop-timeout", "120"]);
        command.args([
            "--mount",
            "/data",
            "--publish",
            &port.number(),
            "--",
            "--port",
            &port.number(),
        ]);
        command.args(["--appendonly", "yes", "--appendfsync", "always", "--save", ""]);
        // Rewrites fork, rename and unlink beside the load.
        command.args(["--auto-aof-rewrite-min-size", "2kb"]);
        command
    }

    fn try_launch(&self, disk: &Path) -> Program {
        Program::start(&mut self.command(disk, &HeldPort::new()))
    }

    fn idle(&self, disk: &Path) -> Redis {
        let port = HeldPort::new();
        let launch = Program::start(&mut self.command(disk, &port)).booted();
        let redis = Redis { launch, port, load: Vec::new() };
        eventually("Redis has loaded its files", || self.client(&redis).call(Op::Read).ok());
        redis
    }

    fn loaded(&self, disk: &Path) -> Redis {
        let redis = self.idle(disk);
        let load = self.history.load(redis.port.address);
        self.history.await_answers(200);
        Redis { load, ..redis }
    }

    fn client(&self, redis: &Redis) -> Client {
        self.history.client(redis.port.address).unwrap()
    }

    /// The last boot's read is in the record too.
    fn judge_after_a_boot_on(&self, disk: &Path) {
        self.idle(disk);
        assert_eq!(self.history.judge(), Ok(()));
    }
}

impl Redis {
    /// Returns the exit code of `run`.
    fn end(mut self) -> Option<i32> {
        let code = self.launch.finish();
        self.load.into_iter().for_each(|client| client.join().unwrap());
        code
    }

    fn kill(self) {
        signal(self.launch.pid(), Signal::KILL);
        assert_eq!(self.end(), Some(1));
    }
}

#[test]
fn no_answered_write_is_lost_whichever_process_is_killed_and_none_outlives_the_launch() {
    let Some(fleet) = Fleet::start() else { return };
    let disk = fleet.mesh.scratch("disk");
    for victim in ["run", "shim", "file server", "first process", "program"] {
        let redis = fleet.loaded(&disk);
        let (server, shim) = (redis.launch.pid(), parent_of(redis.launch.pid()));
        let (all, first) = (descendants(shim), child_beside(shim, server));
        let pid = match victim {
            "run" => redis.launch.process.pid(),
            "shim" => shim,
            "file server" => server,
            "first process" => first,
            _ => child_beside(first, server),
        };
        signal(pid, Signal::KILL);
        redis.end();
        eventually(victim, || (!all.iter().any(|&pid| is_alive(pid))).then_some(()));
    }
    fleet.judge_after_a_boot_on(&disk);
}

#[test]
fn an_old_snapshot_and_an_empty_disk_are_refused_and_disturb_nobody() {
    let Some(fleet) = Fleet::start() else { return };
    let disk = fleet.mesh.scratch("disk");
    let redis = fleet.loaded(&disk);
    signal(redis.launch.process.pid(), Signal::TERM);
    assert_eq!(redis.end(), Some(0));
    let old = copy_files(&disk, &fleet.mesh.scratch("old"));

    let redis = fleet.idle(&disk);
    fleet.client(&redis).call(Op::Add).unwrap();
    fleet.try_launch(&old).refused("stale", 5);
    fleet.try_launch(&fleet.mesh.scratch("empty")).refused("missing", 5);
    fleet.client(&redis).call(Op::Add).unwrap();
    redis.kill();
    fleet.judge_after_a_boot_on(&disk);
}

#[test]
fn a_paused_instance_wakes_after_its_clone_and_answers_nothing_from_its_memory() {
    let Some(fleet) = Fleet::start() else { return };
    let mut disk = fleet.mesh.scratch("disk");
    for (round, is_loaded) in [false, true, false].into_iter().enumerate() {
        let old = if is_loaded { fleet.loaded(&disk) } else { fleet.idle(&disk) };
        let mut loyal = fleet.client(&old);
        loyal.call(Op::Add).unwrap();
        freeze(old.launch.pid());
        disk = copy_files(&disk, &fleet.mesh.scratch(&format!("clone-{round}")));
        let clone = fleet.loaded(&disk);

        let asked = loyal.send(Op::Read);
        signal(old.launch.pid(), Signal::CONT);
        assert_eq!(loyal.receive(asked), Err(String::new()));
        assert_eq!(old.end(), Some(4));
        clone.kill();
    }
    fleet.judge_after_a_boot_on(&disk);
}

#[test]
fn a_second_launch_takes_the_volume_and_the_port_from_a_busy_one() {
    let Some(fleet) = Fleet::start() else { return };
    let disk = fleet.mesh.scratch("disk");
    let Redis { mut launch, port, load } = fleet.loaded(&disk);
    let new = Program::start(&mut fleet.command(&disk, &port)).booted();
    assert_eq!(launch.receive().unwrap()["error"], "fenced");
    assert_eq!(launch.finish(), Some(4));
    let new = Redis { launch: new, port, load };
    eventually("the new one answers", || fleet.client(&new).call(Op::Add).ok());
    new.kill();
    fleet.judge_after_a_boot_on(&disk);
}

#[test]
fn a_full_disk_ends_the_launch_and_fails_no_write() {
    let Some(fleet) = Fleet::start() else { return };
    let Some(small) = SmallDisk::mount(&fleet.mesh.scratch("small"), 16) else { return };
    let disk = small.path.join("disk");
    let mut redis = fleet.loaded(&disk);
    // The volume frees room as it goes.
    eventually("the launch has ended", || {
        small.fill();
        (!is_alive(redis.launch.pid())).then_some(())
    });
    assert_eq!(redis.launch.receive().unwrap()["error"], "io");
    assert_eq!(redis.end(), Some(1));
    small.make_room();
    fleet.judge_after_a_boot_on(&disk);
}

#[test]
fn no_answered_write_is_lost_in_a_power_cut() {
    let Some(fleet) = Fleet::start() else { return };
    let mut at = fleet.mesh.scratch("cached");
    let Some(mut cached) = SmallDisk::with_a_cache(&at) else { return };
    for cut in 0..3 {
        fleet.loaded(&cached.path.join("disk")).kill();
        let after = fleet.mesh.scratch(&format!("after-{cut}"));
        (cached, at) = (SmallDisk::after_a_power_cut(&at, &after), after);
    }
    fleet.judge_after_a_boot_on(&cached.path.join("disk"));
}

#[test]
fn with_copies_a_standby_has_every_answered_write_after_the_host_and_its_disk_are_lost() {
    if !can_mount_with(&["redis-server"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3", "--hosts=3", "--no-restart"]);
    let (fleet, port) = (Fleet { mesh, history: History::default() }, HeldPort::new());
    let launch_on = |machine| {
        let mut command = fleet.mesh.command(&["run", "redis-server", "--volume=redis"]);
        command.args(["--copies=3", "--standby", "--machine", machine]);
        Process::spawn(&mut fleet.with_redis(command, &port))
    };
    let add = || fleet.history.client(port.address)?.call(Op::Add).ok();
    let owner = Program::of(launch_on("host-0")).booted();
    eventually("the owner answers", add);
    let (standby, load) = (launch_on("host-1"), fleet.history.load(port.address));
    fleet.history.await_answers(200);

    let store = &fleet.mesh.status()["stores"][0];
    let store_pid = store["pid"].as_u64().unwrap() as u32;
    [store_pid, owner.process.pid()].into_iter().for_each(|pid| signal(pid, Signal::KILL));
    eventually("the disk is gone", || std::fs::remove_dir_all(store["data_dir"].as_str()?).ok());
    load.into_iter().for_each(|client| client.join().unwrap());

    let _standby = Program::of(standby).booted();
    eventually("the standby answers", add);
    assert_eq!(fleet.history.judge(), Ok(()));
}

#[test]
fn a_proxy_that_is_killed_gives_a_waiting_client_no_orderly_close() {
    let Some(fleet) = Fleet::start() else { return };
    let redis = fleet.idle(&fleet.mesh.scratch("disk"));
    let (mut client, mut reply) = (TcpStream::connect(redis.port.address).unwrap(), [0; 7]);
    client.write_all(b"PING\r\n").unwrap();
    client.read_exact(&mut reply).unwrap();
    // For a `dev` mesh, `run` is the proxy.
    signal(redis.launch.process.pid(), Signal::KILL);
    assert_eq!(client.read(&mut reply).map_err(|why| why.kind()), Err(ErrorKind::ConnectionReset));
}
