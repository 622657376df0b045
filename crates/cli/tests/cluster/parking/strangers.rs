//! Keepers beside other local users.

use super::all_can_park;
use crate::support::{Dev, Signal, freeze, signal};
use rustix::net::sockopt::set_socket_linger;
use rustix::process::{Uid, geteuid};
use std::io::{Read, Write, stderr};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::thread;
use std::time::Duration;
use tallyguard_enclave::channel;
use tallyguard_ops::MeshDir;
use tallyguard_supervisor::keeper_socket::KeeperSocket;

fn call_as_nobody(keeper: SocketAddr) -> UnixStream {
    let stranger = thread::spawn(move || {
        rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
        UnixStream::connect_addr(&keeper).unwrap()
    });
    stranger.join().unwrap()
}

/// The keeper's supervisor must run in the real binary, which is also its shim.
#[test]
fn another_users_call_is_refused_though_it_carries_a_socket_that_never_closes() {
    if !geteuid().is_root() {
        return stderr().write_all(b"SKIPPED a test of two users: it needs root\n").unwrap();
    }
    let dev = Dev::start(&[]);
    let status = all_can_park(&dev);
    let data_dir = status["nodes"][0]["data_dir"].as_str().unwrap();
    let dir = MeshDir::open(&dev.dir).unwrap();
    let machine = dir.machine(&dir.cell(None).unwrap().seat(0).unwrap().machine).unwrap();
    let keeper = KeeperSocket::of(data_dir.as_ref(), machine).unwrap().address().unwrap();

    let sink = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut slow = TcpStream::connect(sink.local_addr().unwrap()).unwrap();
    slow.set_nonblocking(true).unwrap();
    while slow.write(&[0; 4096]).is_ok() {}
    set_socket_linger(&slow, Some(Duration::from_secs(3600))).unwrap();
    // The call must hold the socket's last copy by the time that it is refused.
    freeze(dev.process.pid());
    channel::send(call_as_nobody(keeper.clone()), &(), &[slow.as_fd()]).unwrap();
    drop(slow);
    signal(dev.process.pid(), Signal::CONT);

    let mut next = call_as_nobody(keeper);
    next.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    assert_eq!(next.read(&mut [0]).expect("the keeper hangs"), 0);
}
