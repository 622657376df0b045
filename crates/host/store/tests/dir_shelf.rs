//! A store's real directory, while something else changes it.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use tallyguard_enclave::Dir;
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store::DirShelf;
use tallyguard_store_core::{FileSlot, FileStanding, Shelf, ShelfOp, ShelfReply, VolumeOp};

const VOLUME: VolumeId = VolumeId([7; 16]);
const LOG: FileName = FileName { counter: 2, kind: FileKind::Log };
const SEGMENT: FileName = FileName { counter: 1, kind: FileKind::Segment { serial: 0 } };

struct OpenShelf(DirShelf);

impl OpenShelf {
    /// Also gives the files that it takes for changed.
    fn at(root: &Path) -> (Self, Vec<FileName>) {
        let shelf = Self(DirShelf::new(Dir::at(root).unwrap()));
        let touched = shelf.touched(VolumeOp::Open("label".into()));
        (shelf, touched)
    }

    fn run(&self, op: VolumeOp) -> std::io::Result<ShelfReply> {
        self.0.run(&ShelfOp::On(VOLUME, op))
    }

    fn touched(&self, op: VolumeOp) -> Vec<FileName> {
        let files = self.standings(op).into_iter();
        files.filter(|it| it.1 != FileStanding::Untouched).map(|it| it.0).collect()
    }

    fn standings(&self, op: VolumeOp) -> Vec<(FileName, FileStanding)> {
        let Ok(ShelfReply::Files { files, .. }) = self.run(op) else { panic!("it lists no files") };
        files.iter().map(|it| (it.file, it.standing)).collect()
    }

    fn add_a_segment(&self) {
        self.write(FileSlot::Arriving(SEGMENT), 0).unwrap();
        self.run(VolumeOp::Name(FileSlot::Arriving(SEGMENT), SEGMENT)).unwrap();
    }

    fn write(&self, slot: FileSlot, offset: u64) -> std::io::Result<ShelfReply> {
        self.run(VolumeOp::Write { slot, offset, pieces: vec!["by".into(), "tes".into()] })
    }
}

fn path(root: &Path, file: FileName) -> PathBuf {
    root.join(VOLUME.to_string()).join(file.to_string())
}

/// The kernel's clock for files is coarse, so it repeats the change until that shows.
fn until_it_shows(path: &Path, change: impl Fn()) {
    let time = || fs::metadata(path).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let before = time();
    while time() == before {
        change();
    }
}

fn overwrite(path: &Path) {
    until_it_shows(path, || fs::write(path, fs::read(path).unwrap()).unwrap());
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

/// Two tests that each hold 512 would pass the usual limit of one process.
static MANY_DESCRIPTORS: std::sync::Mutex<()> = std::sync::Mutex::new(());

#[test]
fn a_segment_that_was_copied_or_written_is_foreign_but_one_with_a_new_mode_is_only_touched() {
    let put_back = |path: &Path| {
        let (bytes, written_at) = (fs::read(path).unwrap(), fs::metadata(path).unwrap().modified());
        // The copy gets another inode, and keeps its time of writing.
        let _old = fs::File::open(path).unwrap();
        fs::remove_file(path).and_then(|()| fs::write(path, bytes)).unwrap();
        fs::File::open(path).unwrap().set_modified(written_at.unwrap()).unwrap();
    };
    let changes: [(fn(&Path), _); 4] = [
        (restore_in_place, FileStanding::Foreign),
        (overwrite, FileStanding::Foreign),
        (put_back, FileStanding::Foreign),
        (|path| until_it_shows(path, || set_mode(path, 0o600)), FileStanding::Touched),
    ];
    for (change, standing) in changes {
        let root = tempfile::tempdir().unwrap();
        let (shelf, _) = OpenShelf::at(root.path());
        shelf.add_a_segment();
        change(&path(root.path(), SEGMENT));
        assert_eq!(shelf.standings(VolumeOp::Look), [(SEGMENT, standing)]);
        // Nothing says why a file changed while the store was stopped.
        let reopened = shelf.standings(VolumeOp::Open("label".into()));
        assert_eq!(reopened, [(SEGMENT, FileStanding::Foreign)]);
    }
}

/// As `cp -a` does.
fn restore_in_place(path: &Path) {
    let written_at = fs::metadata(path).unwrap().modified().unwrap();
    overwrite(path);
    fs::File::open(path).unwrap().set_modified(written_at).unwrap();
}

fn link_and_unlink(path: &Path) {
    let link = path.with_extension("backup");
    until_it_shows(path, || {
        fs::hard_link(path, &link).and_then(|()| fs::remove_file(&link)).unwrap()
    });
}

#[test]
fn links_that_come_and_go_only_touch_a_segment_and_hide_no_restore() {
    use FileStanding::{Foreign, Touched};
    type Change = fn(&Path);
    let keep_mode: Change =
        |it| until_it_shows(it, || set_mode(it, fs::metadata(it).unwrap().mode()));
    // What is done to the label and to the segment, and the standing of one that the shelf has named or has found.
    let cases: [(Change, Change, &[_]); 5] = [
        (link_and_unlink, link_and_unlink, &[Touched, Touched]),
        (keep_mode, keep_mode, &[Touched, Touched]),
        (restore_in_place, restore_in_place, &[Foreign, Foreign]),
        (|_| (), restore_in_place, &[Foreign, Foreign]),
        (link_and_unlink, restore_in_place, &[Foreign]),
    ];
    for (to_label, to_segment, standings) in cases {
        for (is_named, &standing) in [true, false].into_iter().zip(standings) {
            let root = tempfile::tempdir_in("/dev/shm").unwrap();
            let ((shelf, _), segment) = (OpenShelf::at(root.path()), path(root.path(), SEGMENT));
            if is_named {
                shelf.add_a_segment();
            } else {
                fs::write(&segment, "seeded").unwrap();
                shelf.run(VolumeOp::Open("label".into())).unwrap();
            }
            for label in ["second", "third"] {
                to_label(&segment.with_file_name("manifests"));
                to_segment(&segment);
                assert_eq!(shelf.standings(VolumeOp::Look), [(SEGMENT, standing)], "{label}");
                shelf.run(VolumeOp::Label(label.into())).unwrap();
                if standing == Foreign {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_segment_that_was_never_hashed_or_has_failed_is_foreign() {
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    let reopened = || shelf.standings(VolumeOp::Open("label".into()));
    fs::write(path(root.path(), SEGMENT), "seeded").unwrap();
    assert_eq!(reopened(), [(SEGMENT, FileStanding::Foreign)]);
    shelf.run(VolumeOp::NoteSound(SEGMENT)).unwrap();
    assert_eq!(reopened(), [(SEGMENT, FileStanding::Untouched)]);
    shelf.run(VolumeOp::NoteDamaged(SEGMENT)).unwrap();
    assert_eq!(reopened(), [(SEGMENT, FileStanding::Foreign)]);
}

/// Root may read and write anything, so the test's thread gives that up.
fn obey_modes() {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
    let none = CapabilitySet::empty();
    set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })
        .unwrap();
}

#[test]
fn an_unreadable_file_keeps_its_name_until_true_bytes_take_that() {
    obey_modes();
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    let fill = || {
        shelf.add_a_segment();
        shelf.write(FileSlot::Named(LOG), 0).unwrap();
    };
    let unreadable_with = |mode| {
        [SEGMENT, LOG].into_iter().for_each(|file| set_mode(&path(root.path(), file), mode));
        let files = shelf.standings(VolumeOp::Open("label".into()));
        assert_eq!(files.len(), 2);
        files.iter().filter(|it| it.1 == FileStanding::Unreadable).count()
    };
    fill();
    assert_eq!([0, 0o644, 0].map(unreadable_with), [2, 0, 2]);
    fill();
    assert_eq!(shelf.touched(VolumeOp::Look), []);
    let names = Dir::at(root.path().join(VOLUME.to_string())).unwrap().list().unwrap();
    assert_eq!(names.iter().filter(|it| it.ends_with(".stray")).count(), 2, "{names:?}");
}

#[test]
fn a_probe_leaves_no_trace_and_a_directory_that_takes_no_file_is_noticed() {
    obey_modes();
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    assert!(matches!(shelf.0.run(&ShelfOp::Probe), Ok(ShelfReply::Room { free: 1.., .. })));
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    for (mode, is_writable) in [(0o555, false), (0o755, true)] {
        set_mode(root.path(), mode);
        set_mode(&root.path().join(VOLUME.to_string()), mode);
        assert_eq!(shelf.0.run(&ShelfOp::Probe).is_ok(), is_writable);
        let files = Vec::new();
        assert_eq!(shelf.run(VolumeOp::Look).unwrap(), ShelfReply::Files { files, is_writable });
    }
}

#[test]
fn a_restart_doubts_exactly_the_segments_that_have_changed_since_they_were_hashed() {
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    shelf.add_a_segment();
    assert_eq!(OpenShelf::at(root.path()).1, []);

    overwrite(&path(root.path(), SEGMENT));
    assert_eq!(OpenShelf::at(root.path()).1, [SEGMENT]);
    let (shelf, touched) = OpenShelf::at(root.path());
    assert_eq!(touched, [SEGMENT], "a restart before the hashing must not end the doubt");
    shelf.run(VolumeOp::NoteSound(SEGMENT)).unwrap();
    assert_eq!(OpenShelf::at(root.path()).1, []);
}

#[test]
fn a_log_that_was_changed_or_removed_takes_no_append() {
    for harm in [overwrite, |path: &Path| fs::remove_file(path).unwrap()] {
        let root = tempfile::tempdir().unwrap();
        let (shelf, _) = OpenShelf::at(root.path());
        shelf.write(FileSlot::Named(LOG), 0).unwrap();
        shelf.write(FileSlot::Named(LOG), 5).unwrap();
        assert_eq!(shelf.touched(VolumeOp::Look), []);
        assert!(fs::read(path(root.path(), LOG)).unwrap().starts_with(b"bytesbytes\0"));
        harm(&path(root.path(), LOG));
        assert!(shelf.write(FileSlot::Named(LOG), 10).is_err());
    }
}

#[test]
fn opening_removes_drafts_and_erasing_leaves_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    for slot in [FileSlot::Arriving(SEGMENT), FileSlot::Fetched(1), FileSlot::Named(LOG)] {
        shelf.write(slot, 0).unwrap();
    }
    let (shelf, _) = OpenShelf::at(root.path());
    let names = Dir::at(root.path().join(VOLUME.to_string())).unwrap().list().unwrap();
    assert_eq!(names, [LOG.to_string(), "manifests".into()]);
    assert_eq!(shelf.0.run(&ShelfOp::Labels).unwrap(), ShelfReply::Labels(vec!["label".into()]));
    shelf.run(VolumeOp::NoteSound(SEGMENT)).unwrap();
    shelf.run(VolumeOp::Erase).unwrap();
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
}

#[test]
fn whatever_stands_in_a_files_place_is_set_aside() {
    let strays: [fn(&Path); 3] = [
        |path| fs::create_dir_all(path.join("inside")).unwrap(),
        |path| std::os::unix::fs::symlink("nowhere", path).unwrap(),
        |path| rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap(),
    ];
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join(VOLUME.to_string());
    strays[1](&dir);
    OpenShelf::at(root.path());
    for put in strays {
        for name in [&LOG.to_string(), "manifests", "fetched-1.draft"] {
            _ = fs::remove_file(dir.join(name));
            put(&dir.join(name));
        }
        let (shelf, _) = OpenShelf::at(root.path());
        for slot in [FileSlot::Fetched(1), FileSlot::Named(LOG)] {
            shelf.write(slot, 0).unwrap();
        }
        assert_eq!(shelf.touched(VolumeOp::Look), []);
    }
    let names = Dir::at(dir).unwrap().list().unwrap();
    assert_eq!(names.iter().filter(|it| it.ends_with(".stray")).count(), 9, "{names:?}");
}

#[test]
fn a_log_with_a_new_mode_or_link_takes_an_append_and_is_said_to_be_touched_once() {
    let changes: [fn(&Path); 3] = [
        |log| set_mode(log, 0o600),
        |log| set_mode(log, fs::metadata(log).unwrap().mode()),
        |log| {
            let link = log.with_extension("backup");
            fs::hard_link(log, &link).and_then(|()| fs::remove_file(link)).unwrap();
        },
    ];
    for change in changes {
        let root = tempfile::tempdir().unwrap();
        let ((shelf, _), log) = (OpenShelf::at(root.path()), path(root.path(), LOG));
        shelf.write(FileSlot::Named(LOG), 0).unwrap();
        until_it_shows(&log, || change(&log));
        let replies = [5, 10].map(|offset| shelf.write(FileSlot::Named(LOG), offset).unwrap());
        assert_eq!(replies, [ShelfReply::Touched(LOG), ShelfReply::Done]);
    }
}

fn shelf_of_many_volumes() -> (tempfile::TempDir, OpenShelf) {
    // On a disk, so many syncs would take seconds.
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let shelf = OpenShelf(DirShelf::new(Dir::at(root.path()).unwrap()));
    for volume in 0..600u128 {
        let open = VolumeOp::Open("label".into());
        shelf.0.run(&ShelfOp::On(VolumeId(volume.to_be_bytes()), open)).unwrap();
    }
    (root, shelf)
}

#[test]
fn the_last_of_many_volumes_takes_no_write_in_a_directory_that_was_put_back() {
    let _turn = MANY_DESCRIPTORS.lock();
    let (root, shelf) = shelf_of_many_volumes();
    let (dir, backup) = (root.path().join(VOLUME.to_string()), root.path().join("backup"));
    shelf.touched(VolumeOp::Open("label".into()));
    shelf.write(FileSlot::Named(LOG), 0).unwrap();
    // Neither a new log nor one that the backup shares, as after `cp -al`, shows any change.
    for (log, offset) in [(FileName { counter: 3, ..LOG }, 0), (LOG, 5)] {
        fs::create_dir(&backup).unwrap();
        for file in fs::read_dir(&dir).unwrap().map(Result::unwrap) {
            fs::hard_link(file.path(), backup.join(file.file_name())).unwrap();
        }
        shelf.add_a_segment();
        fs::remove_dir_all(&dir).unwrap();
        fs::rename(&backup, &dir).unwrap();
        assert!(shelf.write(FileSlot::Named(log), offset).is_err(), "{log} took a write");
        shelf.touched(VolumeOp::Open("label".into()));
        shelf.write(FileSlot::Named(log), offset).unwrap();
    }
}

#[test]
fn many_volumes_take_few_descriptors_and_the_last_still_notices_a_restore() {
    let _turn = MANY_DESCRIPTORS.lock();
    let (root, shelf) = shelf_of_many_volumes();
    let open =
        fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| fs::read_link(it.ok()?.path()).ok());
    let place = root.path().canonicalize().unwrap();
    assert!(open.filter(|it| it.starts_with(&place)).count() < 550);

    shelf.touched(VolumeOp::Open("label".into()));
    shelf.add_a_segment();
    shelf.write(FileSlot::Named(LOG), 0).unwrap();
    assert_eq!(shelf.touched(VolumeOp::Look), []);
    let (dir, old) = (root.path().join(VOLUME.to_string()), root.path().join("old"));
    fs::rename(&dir, &old).unwrap();
    assert!(shelf.run(VolumeOp::Look).is_err());
    fs::create_dir(&dir).unwrap();
    for file in fs::read_dir(old).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.join(file.file_name())).unwrap();
    }
    assert!(shelf.write(FileSlot::Named(LOG), 5).is_err());
    assert!(shelf.run(VolumeOp::Look).is_err());
    let standings = shelf.standings(VolumeOp::Open("label".into()));
    assert!(standings.contains(&(SEGMENT, FileStanding::Foreign)));
}

#[test]
fn a_probe_reads_its_block_back() {
    let bytes_read = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let root = tempfile::tempdir().unwrap();
    let ((shelf, _), before) = (OpenShelf::at(root.path()), bytes_read());
    shelf.0.run(&ShelfOp::Probe).unwrap();
    assert!(bytes_read() - before >= 4096);
}
