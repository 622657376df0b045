//! A store's real directory, while something else changes it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tallyguard_enclave::Dir;
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store::DirShelf;
use tallyguard_store_core::{FileSlot, Shelf, ShelfOp, ShelfReply, VolumeOp};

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
        let Ok(ShelfReply::Files(files)) = self.run(op) else { panic!("it lists no files") };
        files.iter().filter(|it| it.is_touched).map(|it| it.file).collect()
    }

    fn write(&self, slot: FileSlot, offset: u64) -> std::io::Result<ShelfReply> {
        self.run(VolumeOp::Write { slot, offset, pieces: vec!["by".into(), "tes".into()] })
    }
}

fn path(root: &Path, file: FileName) -> PathBuf {
    root.join(VOLUME.to_string()).join(file.to_string())
}

/// The kernel's clock for files is coarse, so it writes until the change shows.
fn overwrite(path: &Path) {
    let time = || fs::metadata(path).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let (before, bytes) = (time(), fs::read(path).unwrap());
    while time() == before {
        fs::write(path, &bytes).unwrap();
    }
}

#[test]
fn a_restart_doubts_exactly_the_segments_that_have_changed_since_they_were_hashed() {
    let root = tempfile::tempdir().unwrap();
    let (shelf, _) = OpenShelf::at(root.path());
    shelf.write(FileSlot::Arriving(SEGMENT), 0).unwrap();
    shelf.run(VolumeOp::Name(FileSlot::Arriving(SEGMENT), SEGMENT)).unwrap();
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
    for slot in [FileSlot::Arriving(SEGMENT), FileSlot::Fetched, FileSlot::Named(LOG)] {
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
        for name in [&LOG.to_string(), "manifests", "fetched.draft"] {
            _ = fs::remove_file(dir.join(name));
            put(&dir.join(name));
        }
        let (shelf, _) = OpenShelf::at(root.path());
        for slot in [FileSlot::Fetched, FileSlot::Named(LOG)] {
            shelf.write(slot, 0).unwrap();
        }
        assert_eq!(shelf.touched(VolumeOp::Look), []);
    }
    let names = Dir::at(dir).unwrap().list().unwrap();
    assert_eq!(names.iter().filter(|it| it.ends_with(".stray")).count(), 9, "{names:?}");
}
