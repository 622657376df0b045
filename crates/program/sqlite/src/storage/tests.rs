//! Transactions that outgrow every buffer, on a volume that spills, beside a plain SQLite.

use crate::{Connection, open};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, Options, SpillLimits, Volume, blocking};

const CONTENTS: &str =
    "SELECT count(*) || ':' || total(k * (length(v) + unicode(v) + unicode(substr(v, -1)))) FROM t";
/// So that SQLite writes pages long before the commit.
const SMALL_CACHE: &str = "PRAGMA cache_size = 5; PRAGMA temp.cache_size = 5";

struct Rig {
    mesh: MemoryMesh,
    disk: MemoryDisk,
    volume: Volume,
    db: Connection,
}

impl Rig {
    fn launch(mesh: MemoryMesh, disk: MemoryDisk) -> Self {
        let (timeout, spills) =
            (std::time::Duration::from_secs(600), SpillLimits::scaled_to(256 << 10));
        let options = Options { timeout, spills, cache_bytes: 256 << 10, ..Options::default() };
        let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
        let volume = volume.unwrap().pipelined().clone();
        let db = open(&volume, "db").unwrap();
        db.execute_batch(SMALL_CACHE).unwrap();
        Self { mesh, disk, volume, db }
    }

    /// Whatever this launch has sent ahead is acked, and it gets no chance to sweep that.
    fn crash(self) -> Self {
        self.volume.close().wait().unwrap();
        Self::launch(self.mesh, self.disk)
    }

    /// Each stored block is one of the file's, in one place, and no temporary file is left.
    fn assert_no_strays(&self) {
        let pages: i64 = self
            .db
            .query_one(
                "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size",
                [],
                |it| it.get(0),
            )
            .unwrap();
        let mut indexes = Vec::new();
        for (key, _) in self.volume.scan("").wait().unwrap() {
            match key.strip_prefix(b"sqlite/db\0").expect("a temporary file is left") {
                [] | [0xfe, _, _, _, _] => {}
                index => indexes.push(u32::from_be_bytes(*index.last_chunk().unwrap())),
            }
        }
        indexes.sort();
        assert!(indexes.is_sorted_by(|a, b| a < b), "a block is in both places");
        assert!(indexes.last().is_none_or(|last| i64::from(*last) * 4096 < pages));
    }
}

fn contents(db: &Connection) -> String {
    db.query_one(CONTENTS, [], |row| row.get(0)).unwrap()
}

fn statement(below: &mut impl FnMut(u64) -> u64) -> String {
    let (step, letter, length) = (1 + below(6), 65 + below(26), [20, 300, 6000][below(3) as usize]);
    let value = format!("printf('%.*c', {length} + k % 50, char({letter}))");
    match below(8) {
        0..3 => format!(
            "WITH RECURSIVE n (k) AS (SELECT {} UNION ALL SELECT k + {step} FROM n LIMIT {})
             REPLACE INTO t SELECT k, {value} FROM n",
            below(1500),
            1 + below(200_000 / (length + 300))
        ),
        3 | 4 => {
            format!("UPDATE t SET v = {value} WHERE k % {step} = 0 AND length(v) > {}", length / 4)
        }
        5 => format!("DELETE FROM t WHERE k % {step} = 0"),
        6 => "UPDATE t SET v = lower(v) WHERE k IN (SELECT k FROM t ORDER BY v || k LIMIT 300)"
            .into(),
        _ => format!("DELETE FROM t WHERE k > {}", below(1500)),
    }
}

#[test]
fn large_transactions_commit_whole_or_not_at_all_and_leave_nothing_over() {
    let settings =
        ["", "PRAGMA auto_vacuum = FULL", "PRAGMA page_size = 1024", "PRAGMA page_size = 16384"];
    let (mut has_moved, mut has_overflowed) = (false, false);
    for (seed, setting) in (1..).zip(settings) {
        let mut random: u64 = seed * 7919;
        let mut below = |limit: u64| {
            random = random * 48271 % 0x7fff_ffff;
            random % limit
        };
        let mut rig = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        let expected = || plain.query_row(CONTENTS, [], |row| row.get::<_, String>(0)).unwrap();
        let both = |rig: &Rig, sql: &str| {
            rig.db.execute_batch(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
            plain.execute_batch(sql).unwrap();
        };
        both(
            &rig,
            &format!(
                "{setting}; CREATE TABLE t (k INTEGER PRIMARY KEY, v); CREATE INDEX i ON t (substr(v, 1, 30), k)"
            ),
        );
        for _ in 0..25 {
            let mode = ["DELETE", "PERSIST", "TRUNCATE"][below(3) as usize];
            rig.db.execute_batch(&format!("PRAGMA journal_mode = {mode}")).unwrap();
            let (reader, before) = (open(&rig.volume, "db").unwrap(), expected());
            reader.execute_batch("BEGIN; SELECT 1 FROM t WHERE k = 0").unwrap();
            both(
                &rig,
                &format!(
                    "BEGIN; {}; SAVEPOINT s; {}",
                    statement(&mut below),
                    statement(&mut below)
                ),
            );
            if below(3) == 0 {
                both(&rig, &format!("ROLLBACK TO s; {}", statement(&mut below)));
            }
            assert_eq!(contents(&rig.db), expected());
            assert_eq!(contents(&open(&rig.volume, "db").unwrap()), before);
            has_overflowed |= !rig.volume.scan("sqlite/tallyguard:").wait().unwrap().is_empty();
            match below(8) {
                0 => both(&rig, "ROLLBACK"),
                1 => {
                    plain.execute_batch("ROLLBACK").unwrap();
                    assert_eq!(contents(&reader), before);
                    rig = rig.crash();
                }
                2 => both(&rig, "COMMIT; VACUUM"),
                _ => both(&rig, "COMMIT"),
            }
            assert!(rig.volume != reader.shared.volume || contents(&reader) == before);
            assert_eq!(contents(&rig.db), expected());
            rig.assert_no_strays();
            has_moved |= !rig.volume.scan(b"sqlite/db\0\xff").wait().unwrap().is_empty();
        }
        let image = rig.db.serialize("main").unwrap();
        rig.db.execute_batch("UPDATE t SET v = 'other'").unwrap();
        rig.db.restore(&image).unwrap();
        let Rig { volume, db, .. } = rig.crash();
        assert_eq!(
            db.query_one("PRAGMA integrity_check", [], |row| row.get(0)),
            Ok("ok".to_string())
        );
        assert_eq!(contents(&db), expected());
        drop(db);
        crate::delete_database(&volume, "db").unwrap();
        assert_eq!(volume.scan("").wait().unwrap(), []);
    }
    assert!(has_moved && has_overflowed);
}

#[test]
fn the_next_launch_sweeps_what_a_commit_had_replaced() {
    let rig = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
    let fill = "CREATE TABLE t AS WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 200)
        SELECT k, printf('%.3000c', 'a') AS v FROM n";
    rig.db.execute_batch(fill).unwrap();
    let before = rig.volume.scan("").wait().unwrap();
    rig.db.execute_batch("UPDATE t SET v = upper(v)").unwrap();
    let (expected, mut header) =
        (contents(&rig.db), rig.volume.get("sqlite/db\0").wait().unwrap().unwrap());
    // This is the state between the commit and its sweep.
    let gone = before.iter().filter(|(key, _)| rig.volume.get(key).wait().unwrap().is_none());
    assert!(gone.filter(|(key, block)| rig.volume.put(key, block).wait().is_ok()).count() > 150);
    *header.last_mut().unwrap() = 250;
    rig.volume.put("sqlite/db\0", header).wait().unwrap();
    let rig = rig.crash();
    assert_eq!(contents(&rig.db), expected);
    rig.assert_no_strays();
}

/// It takes every write, whatever room it claims.
struct ClaimedRoom(MemoryDisk, Arc<AtomicU64>);

impl Disk for ClaimedRoom {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        self.1.load(SeqCst)
    }

    fn read_block(
        &self,
        file: FileName,
        at: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.0.read_block(file, at, length, hash)
    }
}

#[test]
fn a_large_transaction_waits_while_the_volume_makes_room() {
    let Rig { mesh, disk, volume, db } = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
    db.execute_batch("CREATE TABLE t AS SELECT 1 AS k, printf('%.900000c', 'a') AS v").unwrap();
    volume.close().wait().unwrap();
    let (room, timeout) = (Arc::new(AtomicU64::new(0)), std::time::Duration::from_secs(600));
    let (disk, options) =
        (ClaimedRoom(disk, room.clone()), Options { timeout, ..Options::default() });
    let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
    // The volume asks again only once it has refused a write.
    room.store(u64::MAX, SeqCst);
    let db = open(volume.pipelined(), "db").unwrap();
    db.execute_batch("UPDATE t SET v = upper(v)").unwrap();
    assert_eq!(contents(&db), "1:900130.0");
}

const BIG_SORT: &str = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 4000)
    SELECT sum(k) FROM (SELECT k, printf('%.1000c', 'a') AS v FROM n ORDER BY k * 7919 % 4001, v LIMIT 4000)";

fn sort(volume: &Volume) -> crate::Result<i64> {
    let db = open(volume, "db")?;
    db.execute_batch(SMALL_CACHE)?;
    db.query_one(BIG_SORT, [], |row| row.get(0))
}

#[test]
fn a_sort_that_outgrows_its_memory_goes_to_the_volume_or_is_refused_for_want_of_room() {
    let timeout = std::time::Duration::from_secs(600);
    let never = SpillLimits::NEVER;
    for (spills, room, is_stored) in [
        (SpillLimits::DEFAULT, u64::MAX, true),
        (SpillLimits::DEFAULT, 0, false),
        (never, 0, false),
    ] {
        let (mesh, disk) =
            (MemoryMesh::new(1), ClaimedRoom(Default::default(), Arc::new(room.into())));
        let options = Options { timeout, spills, ..Options::default() };
        let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
        // It keeps the files' shared count alive.
        let _db = open(volume.pipelined(), "db").unwrap();
        for _ in 0..2 {
            match sort(volume.pipelined()) {
                Ok(sum) => assert!(sum == 4000 * 4001 / 2 && (is_stored || spills == never)),
                Err(error) => {
                    assert!(!is_stored && error.to_string().contains("no room"), "{error}")
                }
            }
        }
        assert_eq!(volume.scan("").unwrap(), []);
        assert_eq!(volume.delete("").unwrap() > volume.epoch() + 1, is_stored);
    }
}

/// It says that it holds so many bytes in all.
struct SizedDisk(MemoryDisk, usize);

impl Disk for SizedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        self.1.saturating_sub(self.0.files().0.values().map(Vec::len).sum()) as u64
    }

    fn read_block(
        &self,
        file: FileName,
        at: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.0.read_block(file, at, length, hash)
    }
}

#[test]
fn a_sort_gets_the_room_of_dead_data_that_its_own_snapshot_has() {
    let (mesh, disk) = (MemoryMesh::new(1), SizedDisk(MemoryDisk::default(), 18 << 20));
    let (timeout, spills) = (std::time::Duration::from_secs(60), SpillLimits::scaled_to(1 << 20));
    let options = Options { timeout, spills, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
    let [db, earlier] = [(); 2].map(|()| open(volume.pipelined(), "db").unwrap());
    let rows = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 2500)
        SELECT k, randomblob(4000) AS v FROM n";
    earlier
        .execute_batch(&format!("{SMALL_CACHE}; CREATE TABLE t (v); CREATE TEMP TABLE u AS {rows}"))
        .unwrap();
    db.execute_batch(&format!("{SMALL_CACHE}; BEGIN; SELECT * FROM t")).unwrap();
    drop(earlier);
    let sorted = format!("{rows} ORDER BY -k LIMIT -1 OFFSET 2499");
    assert_eq!(db.query_one(&sorted, [], |row| row.get(0)), Ok(1_i64));
}

/// Deletions whose values a merge has dropped, as an earlier temporary file leaves them, can bring the estimate to 0.
#[test]
fn a_vacuum_fits_though_the_volumes_estimate_of_its_size_is_too_small() {
    let (mesh, timeout) = (MemoryMesh::new(1), std::time::Duration::from_secs(600));
    let options =
        Options { timeout, spills: SpillLimits::scaled_to(4 << 20), ..Options::default() };
    let volume =
        blocking::Volume::open(mesh.launch("v"), MemoryDisk::default(), mesh.link(), options);
    let volume = volume.unwrap().pipelined().clone();
    let db = open(&volume, "db").unwrap();
    db.execute_batch(SMALL_CACHE).unwrap();
    let size = 3 * super::sizes::LEAST_SCRATCH_LIMIT / 2;
    db.execute_batch(&format!("CREATE TABLE t AS SELECT 1 k, printf('%.{size}c', 'a') v")).unwrap();
    let before = contents(&db);
    let delete_absent_keys = |tx: &mut tallyguard_sdk::Transaction| {
        (0..16_000u32).try_for_each(|key| tx.delete(key.to_be_bytes()))
    };
    volume.transact(delete_absent_keys).wait().unwrap();
    db.execute_batch("VACUUM").unwrap();
    assert_eq!(contents(&db), before);
}

#[test]
fn a_deletion_that_a_full_disk_cannot_hold_is_told_so_and_smaller_ones_work() {
    let Rig { mesh, disk, volume, db } = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
    let fill = "CREATE TABLE t AS WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 2000)
        SELECT k, printf('%.300c', 'a') AS v FROM n";
    db.execute_batch(fill).unwrap();
    volume.close().wait().unwrap();
    // A deletion of up to 16 KiB is then always taken.
    let (timeout, spills) = (std::time::Duration::from_secs(600), SpillLimits::scaled_to(2 << 20));
    let options = Options { timeout, spills, ..Options::default() };
    let disk = ClaimedRoom(disk, Arc::default());
    let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
    let db = open(volume.pipelined(), "db").unwrap();
    // The first is one write, and the second many.
    for rows in [80, 2000] {
        let refusal = db.execute_batch(&format!("DELETE FROM t WHERE k % 2 = 0 AND k <= {rows}"));
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("delete fewer rows"), "{refusal}");
    }
    db.execute_batch("DELETE FROM t WHERE k = 2").unwrap();
    assert_eq!(db.query_one("SELECT count(*) FROM t", [], |row| row.get(0)), Ok(1999));
}

#[test]
fn a_scan_reads_many_pages_at_a_time_and_needs_none_that_it_does_not_show() {
    let Rig { mesh, disk, volume, db } = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
    let fill = "CREATE TABLE t AS WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 600)
        SELECT k, printf('%.3000c', 'a') AS v FROM n";
    db.execute_batch(fill).unwrap();
    let expected = contents(&db);
    volume.close().wait().unwrap();
    let [alone, together] = [true, false].map(|fails_spans| {
        let (reads, timeout) = (Arc::default(), std::time::Duration::from_secs(600));
        let disk = CountedReads(disk.clone(), Arc::clone(&reads), fails_spans);
        let options = Options { timeout, ..Options::default() };
        let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
        let db = open(volume.pipelined(), "db").unwrap();
        db.execute_batch("SELECT 1 FROM t WHERE rowid = 1").unwrap();
        reads.store(1, SeqCst);
        assert_eq!(contents(&db), expected);
        reads.load(SeqCst)
    });
    assert!(alone > 500 && together < alone / 2, "{alone} {together}");
}

/// Once the count is above 0, it may fail every read of several pages.
struct CountedReads(MemoryDisk, Arc<AtomicU64>, bool);

impl Disk for CountedReads {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn read_block(
        &self,
        file: FileName,
        at: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        let is_counting =
            self.1.fetch_update(SeqCst, SeqCst, |it| (it > 0).then(|| it + 1)).is_ok();
        if is_counting && self.2 && length > 8000 {
            return Err(std::io::ErrorKind::Other.into());
        }
        self.0.read_block(file, at, length, hash)
    }
}

#[test]
fn a_restore_is_no_deletion_though_one_was_rolled_back_before_it() {
    let Rig { mesh, disk, volume, db } = Rig::launch(MemoryMesh::new(1), MemoryDisk::default());
    let fill = "CREATE TABLE t AS WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 2000)
        SELECT k, printf('%.300c', 'a') AS v FROM n";
    db.execute_batch(fill).unwrap();
    let image = db.serialize("main").unwrap();
    db.execute_batch("UPDATE t SET v = upper(v)").unwrap();
    volume.close().wait().unwrap();
    let (timeout, spills) = (std::time::Duration::from_secs(600), SpillLimits::scaled_to(2 << 20));
    let options = Options { timeout, spills, ..Options::default() };
    let disk = ClaimedRoom(disk, Arc::default());
    let volume = blocking::Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
    let db = open(volume.pipelined(), "db").unwrap();
    db.execute_batch("BEGIN; DELETE FROM t WHERE k = 1; ROLLBACK").unwrap();
    let refusal = db.restore(&image).unwrap_err().to_string();
    assert!(!refusal.contains("delete fewer rows"), "{refusal}");
}
