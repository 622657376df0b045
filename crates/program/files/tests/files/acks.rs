//! When an ack is given, and when none ever is.

use crate::{Site, create};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;
use tallyguard_files::{CommitPace, FileError, FileSystem, ROOT};
use tallyguard_sdk::{Code, Error, Options, TICK, blocking, limits};

#[test]
fn a_fenced_file_system_releases_no_reply_even_with_nothing_to_write() {
    let site = Site::new();
    let old = site.boot(CommitPace::default()).unwrap();
    old.acks().wait().unwrap();
    let _new = site.boot(CommitPace::default()).unwrap();

    let (answer, answered) = mpsc::channel();
    old.acks().then(move || answer.send(()).unwrap());
    assert_eq!(old.acks().ended(), Error::Fenced);
    assert_eq!(old.acks().wait(), Err(Error::Fenced));
    // The waiter was not dropped either, which would be an error for the program.
    assert_eq!(answered.try_recv(), Err(TryRecvError::Empty));
}

#[test]
fn a_fenced_file_system_answers_no_sync_of_a_change_and_no_held_write() {
    let site = Site::new();
    let old = site.boot(CommitPace::default()).unwrap();
    let file = create(&old, "file");
    old.acks().wait().unwrap();
    let _new = site.mesh.open("files", &site.disk.snapshot()).unwrap();

    let (outage, (answer, answered)) = (site.mesh.cell(), mpsc::channel());
    let to_the_write = answer.clone();
    old.write_held(file, 0, b"held").unwrap().when_saved(move || to_the_write.send(()).unwrap());
    old.write(file, 9, b"plain").unwrap();
    old.acks().when_saved(move || answer.send(()).unwrap());
    drop(outage);
    assert_eq!(old.acks().ended().code(), Code::Fenced);
    assert_eq!(answered.try_recv(), Err(TryRecvError::Empty));
}

#[test]
fn a_reply_passes_a_held_write_but_not_one_that_has_returned() {
    let site = Site::new();
    let files = site.boot(CommitPace::default()).unwrap();
    let file = create(&files, "file");
    files.acks().wait().unwrap();

    let (stalled_disk, (answer, answered)) = (site.disk.files(), mpsc::channel());
    let [write, reply] = ["write", "reply"].map(|name| {
        let answer = answer.clone();
        move || answer.send(name).unwrap()
    });
    files.write_held(file, 0, b"held").unwrap().when_saved(write);
    files.acks().wait().unwrap();
    files.set_record("plain", vec![1]).unwrap();
    files.acks().then(reply);
    assert!(answered.recv_timeout(Duration::from_millis(300)).is_err());
    drop(stalled_disk);
    assert_eq!(Vec::from_iter(answered.iter().take(2)), ["write", "reply"]);
}

#[test]
fn a_sync_waits_through_an_outage_that_outlasts_the_volumes_timeout() {
    let Site { mesh, disk } = &Site::new();
    let options = Options { timeout: 5 * TICK, ..Options::default() };
    let open =
        || blocking::Volume::open(mesh.launch("files"), disk.clone(), mesh.link(), options).ok();
    let volume = std::iter::repeat_with(open).flatten().next().unwrap();
    let files = FileSystem::open(volume.pipelined().clone(), CommitPace::default()).unwrap();

    let (outage, (answer, answered)) = (mesh.cell(), mpsc::channel());
    create(&files, "file");
    files.acks().when_saved(move || answer.send(()).unwrap());
    for _ in 0..2 {
        assert_eq!(volume.get("any").unwrap_err().code(), Code::Unavailable);
    }
    assert_eq!(answered.try_recv(), Err(TryRecvError::Empty));
    drop(outage);
    answered.recv().unwrap();

    let rebooted = mesh.open("files", disk).unwrap();
    let rebooted = FileSystem::open(rebooted.pipelined().clone(), CommitPace::default()).unwrap();
    rebooted.look_up((ROOT, b"file")).unwrap();
}

#[test]
fn a_commit_that_the_volume_refuses_ends_the_file_system_and_fails_no_call() {
    let site = Site::new();
    let never = CommitPace { interval: Duration::MAX, bytes: usize::MAX, ..CommitPace::default() };
    let files = site.boot(never).unwrap();
    let file = create(&files, "file");
    files.acks().wait().unwrap();
    files.write(file, 0, b"before").unwrap();
    files.set_record("too long", vec![1; limits::MAX_VALUE + 1]).unwrap();

    assert_eq!(files.acks().wait().unwrap_err().code(), Code::Io);
    assert!(matches!(files.write(file, 0, b"after"), Err(FileError::Ended(_))));
    assert_eq!(site.boot(never).unwrap().read(file, 0, 9).unwrap(), b"");
}

#[test]
fn another_programs_keys_and_a_later_format_are_refused_and_left_alone() {
    for (key, words) in [("balance", "another program's"), ("fs/v", "later release's")] {
        let site = Site::new();
        site.volume().put(key, [2]).unwrap();
        let refusal = site.boot(CommitPace::default()).err().unwrap();
        assert!(refusal.to_string().contains(words), "{refusal}");
        assert_eq!(site.volume().scan("").unwrap(), [(key.into(), vec![2])]);
    }
}
