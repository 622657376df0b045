//! A process of its own, since it measures its memory.

use std::sync::Barrier;
use std::time::Duration;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Options, SpillLimits, blocking};

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

/// They take turns, and each thread keeps its heap until all are done.
#[test]
fn sorts_on_several_threads_leave_no_heap_at_its_peak() {
    const THREADS: usize = 4;
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let (timeout, spills) = (Duration::from_secs(600), SpillLimits::DEFAULT);
    let options = Options { timeout, spills, ..Options::default() };
    let volume =
        blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options).unwrap();
    let sorted = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 27000)
        SELECT k, randomblob(4000) FROM n ORDER BY -k LIMIT -1 OFFSET 26999";
    let (turn, done) = (std::sync::Mutex::new(Vec::new()), Barrier::new(THREADS));
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                let db = tallyguard_sqlite::open(volume.pipelined(), "db").unwrap();
                let mut resident = turn.lock().unwrap();
                let outcome = db.run(sorted, &[]);
                let stored: usize = disk.files().0.values().map(Vec::len).sum();
                resident.push(outcome.map(|_| resident_mib().saturating_sub(stored >> 20)));
                drop(resident);
                done.wait();
            });
        }
    });
    // One sort takes about 140 MiB.
    let resident = Vec::from_iter(turn.into_inner().unwrap().into_iter().map(Result::unwrap));
    assert!(resident[THREADS - 1] < 400, "{resident:?}");
}
