//! A child of `fork` can send nothing, remove nothing, and wait for nothing.
#![allow(unsafe_code)]

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, alarm, fork};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Error, Options, blocking};

/// Returns whether this is the child. The parent goes on once that has exited 0.
fn is_child() -> bool {
    // SAFETY: the child takes no lock that another thread could hold, which is what is tested.
    match unsafe { fork() }.unwrap() {
        ForkResult::Child => _ = alarm::set(60),
        ForkResult::Parent { child } => {
            assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0)));
            return false;
        }
    }
    true
}

fn exit_after(checks: impl FnOnce()) -> ! {
    let has_failed = catch_unwind(AssertUnwindSafe(checks)).is_err();
    // SAFETY: it takes no pointer.
    unsafe { nix::libc::_exit(has_failed.into()) }
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Error>) {
    assert!(result.is_err_and(|error| error.to_string().contains("fork")));
}

#[test]
fn a_child_can_neither_open_nor_use_a_volume() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let (volume, twin) = (mesh.open("v", &disk).unwrap(), mesh.launch("v"));
    let in_flight = volume.pipelined().put("key", "kept");
    if is_child() {
        exit_after(|| {
            assert_refused(blocking::Volume::open(twin, disk, mesh.link(), Options::default()));
            assert_refused(volume.get("key"));
            assert_refused(volume.delete("key"));
            assert_refused(volume.pipelined().transact_unlocked(|tx| tx.delete("key")).wait());
            assert_refused(volume.prove("nonce"));
            assert_refused::<()>(Err(volume.ended()));
            assert!(in_flight.wait().unwrap_err().in_doubt());
            assert_refused(volume.destroy());
        });
    }
    let mut has_forked = false;
    let begun_by_both = volume.transact(|tx| {
        has_forked = is_child();
        tx.put("other", "")
    });
    if has_forked {
        exit_after(|| assert_refused(begun_by_both));
    }
    assert_eq!(volume.get("key").unwrap().unwrap(), b"kept");
}

#[test]
fn a_child_leaves_the_files_of_the_bare_api_alone() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let boot = || mesh.boot_bare("v", dir.path()).unwrap();
    let (owner, ()) = boot().open(|head| Ok((head.verify_empty()?, ()))).unwrap();
    let mut draft = owner.draft().unwrap();
    let mut file = draft.create("state").unwrap();
    file.write_all(b"kept").unwrap();
    if is_child() {
        exit_after(|| {
            assert!(file.write_all(b"more").is_err() && file.take_back().is_err());
            assert_refused(draft.create("other"));
            assert_refused(owner.draft());
            assert_refused(draft.sync(b"kept"));
            assert_refused(owner.destroy());
        });
    }
    let counter = draft.sync(b"kept").unwrap().advance().unwrap();
    let load = |head: &tallyguard_sdk::bare::Head| {
        Ok((head.verify(std::io::read_to_string(head.open(counter, "state")?)?.as_bytes())?, ()))
    };
    boot().open(load).unwrap();
}
