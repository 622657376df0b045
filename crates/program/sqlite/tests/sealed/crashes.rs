//! The power is cut at each disk operation in turn, and tears the write that is under way.

use crate::same_as_plain::{SCHEMA, plain_rows, random_change, rows};
use crate::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::sync::atomic::{AtomicI64, Ordering};
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Completion, Disk, DiskOp, Ends};

struct FailingDisk {
    disk: MemoryDisk,
    operations_left: AtomicI64,
}

impl Disk for FailingDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        let left = self.operations_left.fetch_sub(1, Ordering::Relaxed);
        if left > 0 {
            return self.disk.submit(op, done);
        }
        if let (0, DiskOp::Append { file, offset, mut bytes, .. }) = (left, op) {
            bytes.truncate(bytes.len() * 2 / 3);
            drop(self.disk.files().perform(DiskOp::Append {
                file,
                offset,
                bytes,
                ends: Ends::Nothing,
            }));
        }
        std::thread::spawn(|| done.finish(Err(std::io::Error::other("the power is off"))));
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.disk.read_block(file, offset, length, hash)
    }
}

#[test]
fn after_a_power_cut_the_database_is_intact_and_holds_every_acked_commit() {
    let mut cuts = 0;
    for operations in 1.. {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let failing = FailingDisk { disk: disk.clone(), operations_left: operations.into() };
        // Checkpoints come early, so that cuts fall inside them too.
        let options = Options { checkpoint_after: 512, ..Options::default() };
        let Ok(volume) = blocking::Volume::open(mesh.launch("v"), failing, mesh.link(), options)
        else {
            continue;
        };
        let sealed = tallyguard_sqlite::open(volume.pipelined(), NAME).unwrap();
        let acked = rusqlite::Connection::open_in_memory().unwrap();
        let mut rng = SmallRng::seed_from_u64(7);
        let large = "INSERT INTO r (v) VALUES (printf('%.*c', 2500000, 'y'))".to_owned();
        let changes = (0..30).map(|_| random_change(&mut rng)).chain([large]);
        let mut statements = [format!("BEGIN; {SCHEMA}; COMMIT")].into_iter().chain(changes);
        let cut = statements.find_map(|sql| match sealed.execute_batch(&sql) {
            Err(Error::Volume(error)) => Some((sql, error)),
            outcome => {
                assert_eq!(outcome.is_ok(), acked.execute_batch(&sql).is_ok());
                None
            }
        });
        let Some((last, error)) = cut else { break };
        cuts += 1;

        let rebooted = mesh.open("v", &disk.snapshot()).unwrap();
        let rebooted = tallyguard_sqlite::open(rebooted.pipelined(), NAME).unwrap();
        assert_intact(&rebooted);
        let state =
            one::<bool>(&rebooted, "SELECT count(*) FROM sqlite_schema").then(|| rows(&rebooted));
        let acked_state = || acked.table_exists(None, "r").unwrap().then(|| plain_rows(&acked));
        if state != acked_state() {
            assert!(error.in_doubt(), "cut at {operations}: {error}");
            acked.execute_batch(&last).unwrap();
            assert!(state == acked_state(), "cut at {operations}");
        }
    }
    assert!(cuts > 20, "only {cuts} cuts");
}
