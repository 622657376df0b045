//! One user's requests keep no other user from a launch.

use crate::rig::{Guest, Rig, said};
use crate::trickery::connect;
use rustix::net::sockopt;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::time::Duration;
use tallyguard_platform::OWN_IMAGE;
use tallyguard_protocol::ids::PublicKey;

/// Only under root is the sender another user. Otherwise it shuts out its own, and no more.
pub fn files_that_never_close_keep_nobody_out() {
    let rig = Rig::new();
    said(rig.host(&rig.signed()).args(["linger", "100"]));
    tallyguard_platform::ping(rig.secrets.machine(), Duration::from_secs(60)).unwrap();
    let threads = std::fs::read_dir(format!("/proc/{}/task", rig.platform.id())).unwrap();
    assert!(threads.count() < 40);
    if rustix::process::geteuid().is_root() {
        assert_eq!(rig.launch(&rig.signed(), &rig.path("host")).ask("write"), "Ok(())");
    }
}

/// This harness has no `should_panic`, so it asserts the fault.
pub fn known_issue_a_user_shuts_out_none_of_its_own_launches() {
    let rig = Rig::new();
    let (machine, manifest, dir) = (rig.secrets.machine(), rig.signed(), rig.path("host"));
    assert_eq!(rig.launch(&manifest, &dir).ask("write"), "Ok(())");
    send_lingering_files(machine, 200);
    let (launched, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        launched.send(Guest::launch(machine, &manifest, OWN_IMAGE.as_ref(), &dir).is_ok())
    });
    assert_ne!(outcome.recv_timeout(Duration::from_secs(2)), Ok(true), "the known issue has gone");
}

/// Each malformed request has a socket whose last close waits an hour for its data to be read.
pub fn send_lingering_files(machine: PublicKey, count: usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    sockopt::set_socket_recv_buffer_size(&listener, 1024).unwrap();
    for _ in 0..count {
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (far, _) = listener.accept().unwrap();
        sockopt::set_socket_send_buffer_size(&near, 4096).unwrap();
        near.set_nonblocking(true).unwrap();
        while near.write(&[0; 4096]).is_ok() {}
        sockopt::set_socket_linger(&near, Some(Duration::from_secs(3600))).unwrap();

        let (mut platform, files) = (connect(machine).unwrap(), [near.as_fd(), far.as_fd()]);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&files)));
        let length = [IoSlice::new(&[1, 0, 0, 0])];
        sendmsg(&platform, &length, &mut control, SendFlags::NOSIGNAL).ok();
        // If the platform has let go of them already, this close is the last, and must not hang us.
        std::thread::spawn(move || drop((near, far)));
        std::thread::sleep(Duration::from_millis(10));
        platform.write_all(b"?").ok();
    }
}
