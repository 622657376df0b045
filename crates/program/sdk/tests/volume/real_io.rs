//! The real directory and the real socket, against an agent that answers from a mesh in memory.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tallyguard_protocol::activation;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_sdk::blocking::{self, Volume};
use tallyguard_sdk::enclave::{Dir, Enclave};
use tallyguard_sdk::protocol::Digest;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{
    BootFiles, Code, Completion, Directory, Disk, DiskOp, DiskReply, Ends, FileKind, FileName,
    Fingerprint, HostSettings, Link, Options, Standby, TcpLink,
};

/// Answers `quota` envelopes on each connection, and then sends half of an envelope and hangs up.
fn agent(mesh: &MemoryMesh, quota: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mesh) = (listener.local_addr().unwrap(), mesh.clone());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mesh = mesh.clone();
            std::thread::spawn(move || relay(&mesh, stream?, quota));
        }
    });
    address
}

fn relay(mesh: &MemoryMesh, mut stream: TcpStream, mut quota: usize) -> std::io::Result<()> {
    let mut received = Vec::new();
    for byte in std::io::BufReader::new(stream.try_clone()?).bytes() {
        received.push(byte?);
        let Some(envelope) = Envelope::read(&mut &received[..]).unwrap() else { continue };
        // A volume that has waited long asks whether its cell has been recovered.
        if envelope.body == activation::QUERY {
            received = Vec::new();
            continue;
        }
        let ((kind, body), mut answer) = (mesh.cell().answer(envelope).unwrap(), Vec::new());
        Envelope { kind, body: &body, ..envelope }.write(&mut answer);
        if quota == 0 {
            return stream.write_all(&answer[..answer.len() / 2]);
        }
        stream.write_all(&answer)?;
        quota -= 1;
        received = Vec::new();
    }
    Ok(())
}

fn enclave(mesh: &MemoryMesh, agent: SocketAddr, dir: &Path) -> Enclave {
    let settings = serde_json::to_vec(&HostSettings { agent, timeout_s: Some(60.0) }).unwrap();
    Enclave { credentials: mesh.launch("v"), settings, dir: Dir::at(dir).unwrap() }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn a_volume_survives_restarts_on_a_real_directory_and_leaves_other_files_alone() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let (agent, notes) = (agent(&mesh, usize::MAX), dir.path().join("notes.log"));
    fs::write(&notes, "the host's own").unwrap();
    let open = || Volume::open_in(enclave(&mesh, agent, dir.path())).unwrap();
    for round in 0..4_u8 {
        let volume = open();
        assert_eq!(volume.get([99]).unwrap(), round.checked_sub(1).map(|last| vec![last; 9000]));
        (0..100).for_each(|key| assert!(volume.put([key], [round; 9000]).is_ok()));
        if round % 2 == 1 {
            volume.close().unwrap();
        }
    }
    assert_eq!(blocking::verify_in(enclave(&mesh, agent, dir.path())).unwrap().keys, 100);
    open().destroy().unwrap();
    assert_eq!(files(dir.path()), [notes]);
}

#[test]
fn a_closed_log_has_no_padding_and_a_link_in_its_place_is_not_followed() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let agent = agent(&mesh, usize::MAX);
    let volume = Volume::open_in(enclave(&mesh, agent, dir.path())).unwrap();
    volume.put("a", "1").unwrap();
    let [log] = &files(dir.path())[..] else { panic!("one write makes one file") };
    assert!(log.metadata().unwrap().len() > 32 << 10);
    volume.close().unwrap();
    assert_eq!(log.metadata().unwrap().len(), 154 + tallyguard_layout::Clear::ACK_PROOF_LEN as u64);

    fs::rename(log, dir.path().join("elsewhere")).unwrap();
    std::os::unix::fs::symlink("elsewhere", log).unwrap();
    let refused = Volume::open_in(enclave(&mesh, agent, dir.path())).unwrap_err();
    assert_eq!(refused.code(), Code::Corrupt);
}

#[test]
fn a_huge_file_is_read_no_further_than_the_head() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let agent = agent(&mesh, usize::MAX);
    let open = || Volume::open_in(enclave(&mesh, agent, dir.path()));
    open().unwrap().put("a", "1").unwrap();
    let log = fs::File::options().write(true).open(&files(dir.path())[0]).unwrap();
    log.set_len(1 << 40).unwrap();
    open().unwrap().put("a", "2").unwrap();
    fs::remove_file(&files(dir.path())[1]).unwrap();
    assert_eq!(open().unwrap_err().code(), Code::Stale);
}

#[test]
fn no_call_fails_when_the_agent_keeps_hanging_up() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let volume = Volume::open_in(enclave(&mesh, agent(&mesh, 2), dir.path())).unwrap();
    for n in 1..=8 {
        assert_eq!(volume.put("k", [n]).unwrap(), volume.epoch() + u64::from(n));
    }
}

#[test]
fn no_reply_is_left_unread_as_blocked_callers_take_the_socket_and_give_it_back() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let volume = &Volume::open_in(enclave(&mesh, agent(&mesh, 200), dir.path())).unwrap();
    let calls = |key: u8| {
        for n in 0..=255 {
            let (put, get) = (volume.pipelined().put([key], [n]), volume.pipelined().get([key]));
            let got = if n % 2 == 0 { get.wait() } else { pollster::block_on(get) };
            assert_eq!((got, put.wait().is_ok()), (Ok(Some(vec![n])), true));
        }
    };
    calls(0);
    std::thread::scope(|threads| (1..5).for_each(|key| drop(threads.spawn(move || calls(key)))));
}

#[test]
fn a_caller_that_reads_the_socket_still_times_out() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let link = TcpLink::connect(agent(&mesh, usize::MAX)).unwrap();
    let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
    let volume = Volume::open(mesh.launch("v"), disk, link, options).unwrap();
    let silenced = mesh.cell();
    assert_eq!(volume.get("k").unwrap_err().code(), Code::Unavailable);
    drop(silenced);
    assert_eq!(volume.get("k"), Ok(None));
}

#[test]
fn bad_settings_are_named() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    for (settings, cause) in
        [("{}", "agent"), (r#"{"agent":"127.0.0.1:1","timeout_s":-1}"#, "negative")]
    {
        let (credentials, dir) = (mesh.launch("v"), Dir::at(dir.path()).unwrap());
        let error =
            Volume::open_in(Enclave { credentials, settings: settings.into(), dir }).unwrap_err();
        assert_eq!(error.code(), Code::BadRequest);
        assert!(error.to_string().contains(cause), "{error}");
    }
}

type Backup = Vec<(PathBuf, Vec<u8>)>;
type Mishap = fn(&Path, &Backup);

/// What can happen to a running volume's directory.
const MISHAPS: [Mishap; 3] = [
    |dir, _| fs::remove_dir_all(dir).unwrap(),
    |dir, _| fs::rename(dir, dir.with_extension("old")).unwrap(),
    |dir, old| {
        fs::remove_dir_all(dir).and_then(|()| fs::create_dir(dir)).unwrap();
        old.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    },
];

/// And to its files.
const DAMAGES: [Mishap; 12] = [
    |dir, _| fs::remove_file(&files(dir)[0]).unwrap(),
    |dir, _| fs::remove_file(&files(dir)[1]).unwrap(),
    |dir, _| files(dir).iter().for_each(|file| fs::remove_file(file).unwrap()),
    |dir, _| fs::write(&files(dir)[0], "").unwrap(),
    |dir, old| {
        let copy = dir.join("copy");
        fs::write(&copy, &old[1].1).and_then(|()| fs::rename(copy, &old[1].0)).unwrap();
    },
    |_, old| fs::write(&old[1].0, &old[1].1).unwrap(),
    |_, old| fs::write(&old[0].0, vec![0; old[0].1.len()]).unwrap(),
    |dir, _| damage_the_middle(&files(dir)[0]),
    |dir, _| damage_the_middle(&files(dir)[1]),
    |_, old| fs::remove_file(&old[1].0).and_then(|()| symlink("nowhere", &old[1].0)).unwrap(),
    |_, old| fs::remove_file(&old[1].0).and_then(|()| fs::create_dir(&old[1].0)).unwrap(),
    |_, old| {
        fs::remove_file(&old[1].0).and_then(|()| UnixListener::bind(&old[1].0).map(drop)).unwrap()
    },
];

fn damage_the_middle(path: &Path) {
    // Before Linux 6.13, writes within one tick leave the same time.
    std::thread::sleep(Duration::from_millis(30));
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damaged!", 60).unwrap();
}

#[test]
fn an_owner_goes_on_when_its_files_are_linked_or_copied_over_with_the_same_bytes() {
    let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let dir = scratch.path().join("volume");
    let (volume, old) = with_two_logs(&mesh, &dir);
    for file in files(&dir) {
        fs::hard_link(&file, scratch.path().join(file.file_name().unwrap())).unwrap();
        volume.put("a", "4").unwrap();
        fs::write(&file, fs::read(&file).unwrap()).unwrap();
        volume.put("a", "5").unwrap();
    }
    assert_eq!(files(&dir), Vec::from_iter(old.into_iter().map(|(path, _)| path)));
}

/// A running volume with an earlier launch's log and its own, and a copy from one write ago.
fn with_two_logs(mesh: &MemoryMesh, dir: &Path) -> (Volume, Backup) {
    fs::create_dir(dir).unwrap();
    let open = || Volume::open_in(enclave(mesh, agent(mesh, usize::MAX), dir)).unwrap();
    open().put("a", "1").unwrap();
    let volume = open();
    volume.put("a", "2").unwrap();
    let old = files(dir).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    volume.put("a", "3").unwrap();
    (volume, old)
}

#[test]
fn no_write_is_acked_once_the_next_boot_would_not_find_the_directory() {
    for mishap in MISHAPS {
        let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
        let dir = scratch.path().join("volume");
        let (volume, old) = with_two_logs(&mesh, &dir);
        let head = mesh.cell().volumes.clone();
        mishap(&dir, &old);
        let error = volume.put("a", "4").unwrap_err();
        assert_eq!((error.code(), error.is_fatal()), (Code::Io, true));
        assert!(error.to_string().contains("deleted, moved or replaced"), "{error}");
        assert_eq!(mesh.cell().volumes, head);
    }
}

#[test]
fn an_owner_heals_its_files_before_it_acks_a_write_or_closes() {
    for (damage, closes) in DAMAGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
        let dir = scratch.path().join("volume");
        let (volume, old) = with_two_logs(&mesh, &dir);
        damage(&dir, &old);
        if closes { volume.close() } else { volume.put("b", "4").map(drop) }.unwrap();
        assert!(old.iter().all(|(damaged, _)| !damaged.exists() || damaged.is_dir()));
        let next = Volume::open_in(enclave(&mesh, agent(&mesh, usize::MAX), &dir)).unwrap();
        assert_eq!(next.get("a").unwrap().unwrap(), b"3");
        assert_eq!(next.get("b").unwrap().is_none(), closes);
    }
}

#[test]
fn a_crash_just_after_a_healings_advance_leaves_no_file_that_stops_a_boot() {
    let damages: [fn(&Path); 2] = [
        |path| {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"salt", 20).unwrap()
        },
        |path| {
            let (copy, mut bytes) = (path.with_extension("copy"), fs::read(path).unwrap());
            bytes[20] ^= 1;
            fs::write(&copy, bytes).and_then(|()| fs::rename(copy, path)).unwrap();
        },
    ];
    for damage in damages {
        let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
        let (submit, jobs) = channel::<(DiskOp, Completion)>();
        let directory = Directory::new(Dir::at(dir.path()).unwrap());
        let until_a_removal = std::thread::spawn(move || {
            let jobs = jobs.iter().take_while(|(op, _)| !matches!(op, DiskOp::Remove(_)));
            jobs.for_each(|(op, done)| done.finish(directory.perform(op)));
        });
        let (disk, options) = (WatchedDisk(submit), Options::default());
        let opening = tallyguard_sdk::Volume::open(mesh.launch("v"), disk, mesh.link(), options);
        let volume = pollster::block_on(opening).unwrap();
        volume.put("a", "1").wait().unwrap();
        damage(&files(dir.path())[0]);
        let unanswered = volume.put("b", "2");
        until_a_removal.join().unwrap();
        drop((unanswered, volume));
        let next = Volume::open_in(enclave(&mesh, agent(&mesh, usize::MAX), dir.path())).unwrap();
        assert_eq!(next.scan("").unwrap().len(), 2);
    }
}

#[test]
fn a_healing_outlives_a_close_that_is_dropped_in_an_outage() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let agent = agent(&mesh, usize::MAX);
    let settings = serde_json::to_vec(&HostSettings { agent, timeout_s: Some(10.0) }).unwrap();
    let volume =
        Volume::open_in(Enclave { settings, ..enclave(&mesh, agent, dir.path()) }).unwrap();
    volume.put("a", "1").unwrap();
    fs::remove_file(&files(dir.path())[0]).unwrap();
    let (outage, began) = (mesh.cell(), Instant::now());
    let head = outage.volumes.clone();
    let handle = volume.pipelined().clone();
    drop(volume);
    let mut close = Box::pin(handle.close());
    // Well past the timeout, by when the close has found the damage.
    while began.elapsed() < Duration::from_secs(12) {
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(close.as_mut().poll(&mut context).is_pending(), "its caller would exit");
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(close);
    drop(outage);
    while mesh.cell().volumes == head {
        assert!(began.elapsed() < Duration::from_secs(120), "it does not heal");
        std::thread::sleep(Duration::from_millis(10));
    }
    let next = Volume::open_in(enclave(&mesh, agent, dir.path())).unwrap();
    assert_eq!(next.get("a").unwrap().unwrap(), b"1");
}

#[test]
fn an_instance_whose_successor_has_removed_its_files_writes_no_new_ones() {
    for closes in [false, true] {
        let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
        let dir = scratch.path().join("volume");
        let (old, own) = with_two_logs(&mesh, &dir);
        let new = Volume::open_in(enclave(&mesh, agent(&mesh, usize::MAX), &dir)).unwrap();
        while own.iter().any(|(file, _)| file.exists()) {
            new.put("a", [4; 9000]).unwrap();
        }
        new.close().unwrap();
        let before = files(&dir);
        let late = if closes { old.close() } else { old.put("a", "late").map(drop) };
        assert_eq!((late.unwrap_err().code(), files(&dir)), (Code::Fenced, before));
    }
}

#[test]
fn an_instance_whose_files_went_after_a_takeover_is_told_that_it_is_fenced() {
    let (mesh, scratch) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let dir = scratch.path().join("volume");
    let (old, _) = with_two_logs(&mesh, &dir);
    let new = Volume::open_in(enclave(&mesh, agent(&mesh, usize::MAX), &dir)).unwrap();
    new.put("a", "4").unwrap();
    fs::remove_dir_all(&dir).unwrap();
    assert_eq!(old.put("a", "late").unwrap_err().code(), Code::Fenced);
}

#[test]
fn an_owner_heals_once_a_backup_has_overwritten_an_earlier_launchs_log() {
    for closes in [false, true] {
        let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
        let agent = agent(&mesh, usize::MAX);
        let open = || Volume::open_in(enclave(&mesh, agent, dir.path())).unwrap();
        let first = open();
        first.put("a", "1").unwrap();
        let log = files(dir.path()).remove(0);
        let backup = fs::read(&log).unwrap();
        first.put("b", "2").unwrap();
        if closes {
            first.close().unwrap();
        }
        let second = open();
        second.put("c", "3").unwrap();
        fs::write(&log, backup).unwrap();
        second.put("d", "4").unwrap();
        assert_eq!(open().scan("").unwrap().len(), 4);
    }
}

const CHECKPOINT: FileName = FileName { counter: 19, kind: FileKind::Checkpoint };

fn log(counter: u64) -> FileName {
    FileName { counter, kind: FileKind::Log }
}

fn append(file: FileName, offset: u64) -> DiskOp {
    DiskOp::Append { file, offset, bytes: vec![1; 100], ends: Ends::Nothing }
}

/// Ends with an empty block.
fn whole_checkpoint() -> DiskOp {
    let bytes = [&[1; 100][..], &[0; 4], &[0xff; 4], &[2; 16]].concat();
    DiskOp::Append { file: CHECKPOINT, offset: 0, bytes, ends: Ends::Nothing }
}

/// A paused instance with two logs, and a successor that has read them and not yet synced them.
fn two_instances(dir: &Path, unfinished: &[FileName]) -> (Directory, Directory, DiskOp) {
    let [old, new] = [(); 2].map(|()| Directory::new(Dir::at(dir).unwrap()));
    let verified = [log(10), log(20)].map(|file| {
        old.perform(append(file, 0)).unwrap();
        (file, Fingerprint::of(&[1; 100][..]).unwrap())
    });
    (old, new, DiskOp::Sync(BootFiles { verified: verified.into(), unfinished: unfinished.into() }))
}

#[test]
fn an_owner_goes_on_when_its_predecessor_wakes_and_finishes_a_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let (old, new, sync) = two_instances(dir.path(), &[CHECKPOINT]);
    new.perform(sync).unwrap();
    new.perform(append(log(30), 0)).unwrap();

    old.perform(whole_checkpoint()).unwrap();
    old.perform(DiskOp::Remove(vec![log(10)])).unwrap();
    assert_eq!(new.perform(append(log(30), 100)).unwrap(), DiskReply::Done);
    fs::remove_file(dir.path().join(CHECKPOINT.to_string())).unwrap();
    assert_eq!(new.perform(append(log(30), 200)).unwrap(), DiskReply::Damaged);
}

#[test]
fn a_checkpoint_that_is_partial_or_that_no_record_names_excuses_no_lost_file() {
    for (named, written) in [(&[CHECKPOINT][..], append(CHECKPOINT, 0)), (&[], whole_checkpoint())]
    {
        let dir = tempfile::tempdir().unwrap();
        let (old, new, sync) = two_instances(dir.path(), named);
        new.perform(sync).unwrap();
        old.perform(written).unwrap();
        fs::remove_file(dir.path().join(log(10).to_string())).unwrap();
        assert_eq!(new.perform(append(log(30), 0)).unwrap(), DiskReply::Damaged);
    }
}

#[test]
fn nothing_rests_on_a_file_that_changed_between_the_boots_read_and_its_sync() {
    let mishaps: [fn(&Path); 2] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, [[0; 50], [1; 50]].concat()).unwrap(),
    ];
    for mishap in mishaps {
        let dir = tempfile::tempdir().unwrap();
        let (_old, new, sync) = two_instances(dir.path(), &[]);
        mishap(&dir.path().join(log(10).to_string()));
        let appended = new.perform(sync).and_then(|_| new.perform(append(log(30), 0)));
        assert!(matches!(appended, Ok(DiskReply::Damaged) | Err(_)), "{appended:?}");
    }
}

#[test]
fn each_sync_of_a_boot_rereads_all_of_a_file_whoever_has_it_locked() {
    let sync = |read: &[u8]| {
        let verified = vec![(log(10), Fingerprint::of(read).unwrap())];
        DiskOp::Sync(BootFiles { verified, unfinished: Vec::new() })
    };
    for lost in [None, Some(50), Some(150)] {
        for (is_replaced, is_locked) in [(false, false), (false, true), (true, false)] {
            let dir = tempfile::tempdir().unwrap();
            let (path, other) = (dir.path().join(log(10).to_string()), dir.path().join("other"));
            let (boot, mut found) = (Directory::new(Dir::at(dir.path()).unwrap()), [1; 200]);
            fs::write(&path, [1; 100]).unwrap();
            let maker = fs::File::open(&path).unwrap();
            is_locked.then(|| maker.lock().unwrap());
            boot.perform(sync(&[1; 100])).unwrap();
            lost.into_iter().for_each(|at| found[at] = 0);
            fs::write(if is_replaced { &other } else { &path }, found).unwrap();
            assert_eq!(fs::rename(other, path).is_ok(), is_replaced);
            let expected = if lost.is_some() { DiskReply::Changed } else { DiskReply::Done };
            assert_eq!(boot.perform(sync(&[1; 200])).unwrap(), expected, "{lost:?}");
        }
    }
}

#[test]
fn a_boots_sync_reports_each_piece_that_it_has_read_back() {
    let (dir, bytes) = (tempfile::tempdir().unwrap(), vec![1; 5 << 20]);
    fs::write(dir.path().join(log(10).to_string()), &bytes).unwrap();
    let (boot, (report, reports)) =
        (Directory::new(Dir::at(dir.path()).unwrap()), std::sync::mpsc::channel());
    boot.report_progress(move || report.send(()).unwrap());
    let verified = vec![(log(10), Fingerprint::of(&bytes[..]).unwrap())];
    boot.perform(DiskOp::Sync(BootFiles { verified, unfinished: Vec::new() })).unwrap();
    assert!(reports.try_iter().count() >= 5);
    boot.perform(DiskOp::Check { is_thorough: true }).unwrap();
    assert!(reports.try_iter().count() >= 5, "so does a close");
}

#[test]
fn an_append_that_fails_still_looks_for_damage_to_the_older_files() {
    for is_damaged in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let owner = Directory::new(Dir::at(dir.path()).unwrap());
        owner.perform(append(log(10), 0)).unwrap();
        fs::create_dir(dir.path().join(log(20).to_string())).unwrap();
        if is_damaged {
            fs::remove_file(dir.path().join(log(10).to_string())).unwrap();
        }
        let reply = owner.perform(append(log(20), 0)).ok();
        assert_eq!(reply, is_damaged.then_some(DiskReply::Damaged));
    }
}

#[test]
fn only_a_running_writers_own_directory_is_listed_as_such() {
    let [own, links] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let list = |dir: &Path| {
        Directory::new(Dir::at(dir).unwrap())
            .perform(DiskOp::List { head: Digest::EMPTY, is_recovered: false })
            .unwrap()
    };
    let writer = Directory::new(Dir::at(own.path()).unwrap());
    writer.perform(append(log(10), 0)).unwrap();
    let [original, link] = [&own, &links].map(|it| it.path().join(log(10).to_string()));
    fs::hard_link(original, link).unwrap();
    assert_eq!(list(own.path()), DiskReply::WritersFiles(vec![log(10)]));
    assert_eq!(list(links.path()), DiskReply::Files(vec![log(10)]));
    drop(writer);
    assert_eq!(list(own.path()), DiskReply::Files(vec![log(10)]));
}

#[test]
fn a_boot_past_its_first_round_can_read_a_listed_log_after_the_owner_has_removed_it() {
    let dir = tempfile::tempdir().unwrap();
    let (old, new, _) = two_instances(dir.path(), &[]);
    (0..2).for_each(|_| {
        drop(new.perform(DiskOp::List { head: Digest::EMPTY, is_recovered: false }).unwrap())
    });
    old.perform(append(log(20), 100)).unwrap();
    old.perform(DiskOp::Remove(vec![log(10), log(20)])).unwrap();
    let read = DiskOp::Read { file: log(20), offset: 100, length: 100 };
    assert_eq!(new.perform(read).unwrap(), DiskReply::Bytes(vec![1; 100]));
}

/// Tells, after each operation, whether that was a listing and how many of its files are open.
struct WatchedDisk(Sender<(DiskOp, Completion)>);

impl WatchedDisk {
    fn at(dir: &Path) -> (Self, Receiver<(bool, usize)>) {
        let ((submit, ops), (tell, told)) = (channel::<(DiskOp, Completion)>(), channel());
        let (files, dir) = (Directory::new(Dir::at(dir).unwrap()), dir.canonicalize().unwrap());
        std::thread::spawn(move || {
            for (op, done) in ops {
                let is_listing = matches!(op, DiskOp::List { .. });
                done.finish(files.perform(op));
                let all = fs::read_dir("/proc/self/fd").unwrap().flatten();
                let open = all.filter_map(|it| it.path().read_link().ok());
                let _ =
                    tell.send((is_listing, open.filter(|it| it.parent() == Some(&dir)).count()));
            }
        });
        (Self(submit), told)
    }
}

impl Disk for WatchedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.send((op, done)).unwrap();
    }

    fn read_block(&self, _: FileName, _: u32, _: u32, _: Hash) -> std::io::Result<Vec<u8>> {
        unreachable!("the volume is too small to spill")
    }
}

#[test]
fn a_standby_keeps_no_file_open_whose_room_its_owner_may_need() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let disk = MemoryDisk::default();
    let owner = mesh.open("v", &disk).unwrap();
    owner.put("a", "1").unwrap();
    for (name, bytes) in &disk.files().0 {
        fs::write(dir.path().join(name.to_string()), bytes).unwrap();
    }
    let (disk, told) = WatchedDisk::at(dir.path());
    let standby = Standby::start(mesh.launch("v"), disk, mesh.link(), Options::default()).unwrap();
    let ops = told.iter().inspect(|(_, open)| assert_eq!(*open, 0));
    assert!(ops.filter(|(is_listing, _)| *is_listing).nth(2).is_some());
    standby.control().promote(owner.epoch());
    let successor = pollster::block_on(standby.open()).unwrap();
    assert_eq!(successor.get("a").wait(), Ok(Some("1".into())));
}

/// To the sender's kernel, a full window is as good as a network that drops everything.
#[test]
fn a_link_dials_again_when_its_bytes_are_not_taken() {
    let agent = TcpListener::bind("127.0.0.1:0").unwrap();
    let link = TcpLink::connect(agent.local_addr().unwrap()).unwrap();
    link.send(Envelope::complaint(0));
    let (_unread, began) = (agent.accept().unwrap(), Instant::now());
    agent.set_nonblocking(true).unwrap();
    while agent.accept().is_err() {
        assert!(began.elapsed() < Duration::from_secs(120), "it keeps to the silent connection");
        (0..64)
            .for_each(|tag| link.send(Envelope { body: &[0; 4096], ..Envelope::complaint(tag) }));
        std::thread::sleep(Duration::from_millis(10));
    }
}
