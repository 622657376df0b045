//! These use up their process's descriptors, so they have a process to themselves, and take turns.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::Mutex;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{
    Directory, DiskOp, DiskReply, DiskThreads, Ends, Error, FileKind, FileName, Options, Stall,
    Volume,
};

static TURN: Mutex<()> = Mutex::new(());

fn with_no_descriptor<T>(act: impl FnOnce() -> T) -> T {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let result = act();
    setrlimit(Resource::Nofile, limit).unwrap();
    result
}

#[test]
fn an_append_needs_no_descriptor_even_after_a_backup_by_hard_links() {
    let _turn = TURN.lock();
    let scratch = tempfile::tempdir().unwrap();
    let owner = Directory::new(Dir::at(scratch.path()).unwrap());
    let file = FileName { counter: 1, kind: FileKind::Log };
    let append = |offset| {
        owner.perform(DiskOp::Append { file, offset, bytes: vec![1; 64], ends: Ends::Nothing })
    };
    append(0).unwrap();
    std::fs::hard_link(scratch.path().join(file.to_string()), scratch.path().join("backup"))
        .unwrap();
    let appended = with_no_descriptor(|| append(64));
    assert_eq!(appended.unwrap(), DiskReply::Done);
}

#[test]
fn a_write_that_starts_a_file_waits_for_a_descriptor_and_the_instance_goes_on() {
    let _turn = TURN.lock();
    let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let disk = DiskThreads::spawn(2).unwrap().disk(Dir::at(scratch.path()).unwrap());
    let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let volume =
        pollster::block_on(Volume::open(mesh.launch("v"), disk, mesh.link(), options)).unwrap();
    let late = with_no_descriptor(|| volume.put("a", "1").wait()).unwrap_err();
    assert!(late.in_doubt() && !late.is_fatal(), "{late}");
    while let Err(late) = volume.put("b", "2").wait() {
        assert!(!late.is_fatal(), "{late}");
    }
}

#[test]
fn an_owner_with_no_descriptor_heals_once_it_has_some() {
    let _turn = TURN.lock();
    let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let open = || {
        let disk = DiskThreads::spawn(2).unwrap().disk(Dir::at(scratch.path()).unwrap());
        let options = Options { timeout: Duration::from_secs(120), ..Options::default() };
        pollster::block_on(Volume::open(mesh.launch("v"), disk, mesh.link(), options)).unwrap()
    };
    open().put("a", "1").wait().unwrap();
    // The first write of this launch needs a descriptor for its log, before it has looked for damage.
    let volume = open();
    std::fs::remove_file(scratch.path().read_dir().unwrap().next().unwrap().unwrap().path())
        .unwrap();
    let waiting = with_no_descriptor(|| {
        let (waiting, began) = (volume.put("b", "2"), Instant::now());
        // Once an attempt has failed, even a transaction that writes nothing is refused at once.
        let refusal = loop {
            let mut probe = std::pin::pin!(volume.transact(|_| Ok::<_, Error>(())));
            if let Poll::Ready(Err(error)) =
                probe.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                break error;
            }
            assert!(began.elapsed() < Duration::from_secs(120), "no attempt has failed");
            std::thread::sleep(Duration::from_millis(10));
        };
        assert_eq!(refusal, Error::Unavailable(Stall::NoRoomToHeal));
        waiting
    });
    waiting.wait().unwrap();
    assert_eq!(open().scan("").wait().unwrap().len(), 2);
}
