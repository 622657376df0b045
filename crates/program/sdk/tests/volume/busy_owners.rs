//! Boots whose owner changes the files between two of their rounds.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};
use tallyguard_copies::Shortfall;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::copies::{CopiesCore, CopiesOutput, FromStore};
use tallyguard_sdk::enclave::Dir;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{
    BootFiles, Completion, Directory, Disk, DiskOp, DiskReply, FileKind, FileName, Fingerprint,
    Lane, Options,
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

#[test]
fn a_boot_with_one_receipt_gives_a_store_that_has_passed_its_head_two_seconds() {
    let bed = Testbed::new(1);
    let cell = bed.paper_cell().charter;
    let manifest = Testbed::program_manifest(cell.body.rules.origin(), cell.reference(), "volume");
    let launch = bed.launch(0, Testbed::with_copies(manifest, bed.group(1, &[0, 1, 2]), 16 << 20));
    let (volume, digest) = (CopiedVolume::of_launch(&launch).unwrap(), Digest::EMPTY);
    let answer_after = |ticks: usize| {
        let mut core = CopiesCore::new(&volume, volume.homes()[0]);
        let dials = std::iter::from_fn(|| core.next_output());
        let links = Vec::from_iter(dials.filter_map(|it| match it {
            CopiesOutput::Dial(link, _) => Some(link),
            _ => None,
        }));
        links[..2].iter().for_each(|link| core.link_up(*link));
        core.submit(Lane::Main, DiskOp::List { head: digest, is_recovered: false });
        core.receive(links[0], FromStore::Receipt { digest, log: None });
        core.receive(links[1], FromStore::Lacks { digest, why: Shortfall::Passed });
        (0..ticks).for_each(|_| core.tick());
        core.receive(links[1], FromStore::Receipt { digest, log: None });
        std::iter::from_fn(|| core.next_output()).find_map(|it| match it {
            CopiesOutput::Done(_, answer) => answer.ok(),
            _ => None,
        })
    };
    assert!(matches!(answer_after(7), Some(DiskReply::Files(_))));
    assert!(matches!(answer_after(8), Some(DiskReply::Lacking(_))));
}
