//! How long a store's disk takes for a small append, for one volume alone and for many at once. It writes in
//! the directory for temporary files, which `TMPDIR` must put on the disk that is to be measured.

use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store::DirShelf;
use tallyguard_store_core::{FileSlot, Shelf, ShelfOp, VolumeOp};

const RECORD: usize = 330;
const RUN: Duration = Duration::from_secs(2);

fn append_for_a_while(shelf: &DirShelf, volume: VolumeId) -> Vec<Duration> {
    shelf.run(&ShelfOp::On(volume, VolumeOp::Open("label".into()))).unwrap();
    let (slot, end) =
        (FileSlot::Named(FileName { counter: 1, kind: FileKind::Log }), Instant::now() + RUN);
    let append = |offset| {
        let (pieces, started) = (vec![vec![1; RECORD].into()], Instant::now());
        shelf.run(&ShelfOp::On(volume, VolumeOp::Write { slot, offset, pieces })).unwrap();
        started.elapsed()
    };
    (0..).step_by(RECORD).take_while(|_| Instant::now() < end).map(append).collect()
}

fn main() {
    for volumes in [32, 1] {
        let root = tempfile::tempdir().unwrap();
        let shelf = &DirShelf::new(Dir::at(root.path()).unwrap());
        let mut waits: Vec<_> = std::thread::scope(|scope| {
            let spawn =
                |number| scope.spawn(move || append_for_a_while(shelf, VolumeId([number; 16])));
            Vec::from_iter((0..volumes).map(spawn))
                .into_iter()
                .flat_map(|it| it.join().unwrap())
                .collect()
        });
        waits.sort();
        let [p50, p99] = [50, 99].map(|rank| waits[waits.len() * rank / 100].as_micros());
        let rate = waits.len() as u64 / RUN.as_secs();
        println!("{volumes} at once: {rate} appends a second, p99 {p99} µs, p50 {p50} µs");
    }
}
