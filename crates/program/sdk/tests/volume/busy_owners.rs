//! Boots in a real directory whose owner changes the files between two of their rounds.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{
    BootFiles, Completion, Directory, Disk, DiskOp, DiskReply, FileKind, FileName, Fingerprint,
    Options,
};

struct InterruptedDisk(Sender<(DiskOp, Completion)>);

impl Disk for InterruptedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.send((op, done)).unwrap();
    }

    fn read_block(&self, _: FileName, _: u32, _: u32, _: Hash) -> std::io::Result<Vec<u8>> {
        unreachable!("the volume is too small to spill")
    }
}

fn open(mesh: &MemoryMesh, dir: &Path, after_first_sync: impl FnOnce() + Send + 'static) -> Volume {
    let (submit, ops) = channel::<(DiskOp, Completion)>();
    let (files, mut interruption) = (Directory::new(Dir::at(dir).unwrap()), Some(after_first_sync));
    std::thread::spawn(move || {
        for (op, done) in ops {
            let (is_sync, reply) = (matches!(op, DiskOp::Sync(_)), files.perform(op));
            interruption.take_if(|_| is_sync).into_iter().for_each(|run| run());
            done.finish(reply);
        }
    });
    let options = Options { timeout: std::time::Duration::from_secs(300), ..Options::default() };
    Volume::open(mesh.launch("v"), InterruptedDisk(submit), mesh.link(), options).unwrap()
}

fn logs(dir: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "log")).collect()
}

#[test]
fn a_boot_finds_the_end_of_a_log_that_goes_between_its_sync_and_its_second_listing() {
    let (mesh, dir) = (MemoryMesh::new(0), tempfile::tempdir().unwrap());
    let owner = open(&mesh, dir.path(), || {});
    owner.put("a", "synced by the boot").unwrap();
    let [log] = logs(dir.path()).try_into().unwrap();
    let successor = open(&mesh, dir.path(), move || {
        owner.put("a", "the end").unwrap();
        while log.exists() {
            owner.put("filler", vec![0; 256 << 10]).unwrap();
        }
    });
    assert_eq!(successor.get("a"), Ok(Some("the end".into())));
}

#[test]
fn a_checkpoint_that_grows_between_two_syncs_is_judged_by_all_its_bytes_at_the_second() {
    let checkpoint = FileName { counter: 9, kind: FileKind::Checkpoint };
    let log = FileName { counter: 10, kind: FileKind::Log };
    let sync = |files: &[FileName]| {
        let read = files.iter().map(|file| (*file, Fingerprint::of(&[1; 200][..]).unwrap()));
        DiskOp::Sync(BootFiles { verified: read.collect(), unfinished: Vec::new() })
    };
    for (is_locked, early, late) in (0..8).map(|bits| (bits & 4 != 0, bits >> 1 & 1, bits & 1)) {
        let dir = tempfile::tempdir().unwrap();
        let path = |file: FileName| dir.path().join(file.to_string());
        let boot = Directory::new(Dir::at(dir.path()).unwrap());
        fs::write(path(log), [1; 200]).unwrap();
        fs::write(path(checkpoint), [early; 100]).unwrap();
        let maker = fs::File::open(path(checkpoint)).unwrap();
        is_locked.then(|| maker.lock().unwrap());
        boot.perform(sync(&[log])).unwrap();
        fs::write(path(checkpoint), [[late; 100], [1; 100]].concat()).unwrap();
        let expected = if late == 1 { DiskReply::Done } else { DiskReply::Changed };
        assert_eq!(boot.perform(sync(&[checkpoint, log])).unwrap(), expected);
    }
}
