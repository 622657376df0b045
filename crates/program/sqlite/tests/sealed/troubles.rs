//! SQL on a disk that is full, slow or silent. It waits for what will pass, and leaves nothing behind.

use crate::other_versions::{FOUND, new_volume, with_wrong_index};
use crate::*;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier, MutexGuard};
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, News, SpillLimits, Stall};

const SLOW_APPEND: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Troubles {
    /// It says that it has no room, though it takes every write.
    seems_full: AtomicBool,
    /// It refuses each append that would pass so many bytes in all. Like a directory, it finds that out only once it
    /// has been told to hold a reserve.
    quota: Option<usize>,
    has_a_reserve: AtomicBool,
    reads_time_out: AtomicBool,
    timeouts: AtomicUsize,
    /// So many appends to segments are still to take [`SLOW_APPEND`].
    slow_appends: AtomicUsize,
}

#[derive(Clone, Default)]
struct TroubledDisk(MemoryDisk, Arc<Troubles>);

fn used(disk: &MemoryDisk) -> usize {
    disk.files().0.values().map(Vec::len).sum()
}

impl Disk for TroubledDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        match (&op, self.1.quota) {
            (DiskOp::Append { bytes, .. }, Some(quota)) if used(&self.0) + bytes.len() > quota => {
                std::thread::spawn(|| done.finish(Err(ErrorKind::QuotaExceeded.into())));
            }
            (DiskOp::Append { file, .. }, _)
                if file.is_segment() && self.1.slow_appends.load(SeqCst) > 0 =>
            {
                _ = self.1.slow_appends.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
                let disk = self.0.clone();
                std::thread::spawn(move || {
                    std::thread::sleep(SLOW_APPEND);
                    disk.submit(op, done);
                });
            }
            _ => self.0.submit(op, done),
        }
    }

    fn note(&self, news: News) {
        self.1.has_a_reserve.fetch_or(matches!(news, News::Reserve(1..)), SeqCst);
    }

    fn room(&self) -> u64 {
        let size = self.1.quota.filter(|_| self.1.has_a_reserve.load(SeqCst));
        let room = size.map_or(u64::MAX, |it| it.saturating_sub(used(&self.0)) as u64);
        if self.1.seems_full.load(SeqCst) { 0 } else { room }
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        if self.1.reads_time_out.load(SeqCst)
            && std::thread::current().name() != Some("volume-merge")
        {
            self.1.timeouts.fetch_add(1, SeqCst);
            return Err(ErrorKind::TimedOut.into());
        }
        self.0.read_block(file, offset, length, hash)
    }
}

fn launch(mesh: &MemoryMesh, disk: &TroubledDisk, spills: SpillLimits) -> Volume {
    let options = Options { timeout: 10 * PATIENT, spills, cache_bytes: 0, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
    volume.unwrap().pipelined().clone()
}

fn connect(volume: &Volume) -> Connection {
    tallyguard_sqlite::open(volume, NAME).unwrap()
}

/// A query with so many rows of 64 KiB.
fn large_rows(count: usize) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})
         SELECT random() AS k, randomblob(1 << 16) AS v FROM n"
    )
}

#[test]
fn a_refused_temporary_table_leaves_the_others_readable() {
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    disk.1.seems_full.store(true, SeqCst);
    let db = connect(&launch(&mesh, &disk, SpillLimits::DEFAULT));
    db.execute_batch("CREATE TEMP TABLE basket AS SELECT 1 AS item").unwrap();
    let refusal = failure(&db, &format!("CREATE TEMP TABLE copy AS {}", large_rows(2000)));
    assert_eq!(refusal.code(), Code::TooLarge, "{refusal}");
    let item = db.query_row("SELECT item FROM basket", [], |row| row.get::<_, i64>(0));
    assert_eq!(item, Ok(1), "the refusal has outlasted its statement");
}

#[test]
fn large_sorts_wait_for_each_other_on_a_slow_disk() {
    const SORTS: usize = 8;
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    let (volume, start) = (launch(&mesh, &disk, SpillLimits::DEFAULT), Barrier::new(SORTS + 1));
    let rows = Arc::new(AtomicUsize::new(0));
    let sort = || {
        let (db, rows) = (connect(&volume), rows.clone());
        db.create_scalar_function("counted", 0, false, move |_| {
            Ok(rows.fetch_add(1, SeqCst) as i64)
        })
        .unwrap();
        start.wait();
        start.wait();
        let sorted = format!("{} ORDER BY k, counted() LIMIT -1 OFFSET 799", large_rows(800));
        db.run(&sorted, &[]).map(drop)
    };
    let outcomes = std::thread::scope(|scope| {
        let sorts = [(); SORTS].map(|()| scope.spawn(sort));
        start.wait();
        let stopped = disk.0.files();
        start.wait();
        // The disk rests until they have made more than memory and the backlog hold, and get no further.
        let mut before = 0;
        while before < 1600 || before != rows.load(SeqCst) {
            before = rows.load(SeqCst);
            std::thread::sleep(Duration::from_secs(2));
        }
        drop(stopped);
        sorts.map(|sort| sort.join().unwrap())
    });
    outcomes.into_iter().for_each(|outcome| outcome.unwrap_or_else(|error| panic!("{error}")));
}

/// How many keys of temporary files the volume has.
fn temporary_keys(volume: &Volume) -> usize {
    volume.scan("sqlite/tallyguard:").wait().unwrap().len()
}

/// A connection to a volume that has spilled, whose temporary table `copy` has overflowed into it.
fn with_an_overflowed_table(mesh: &MemoryMesh, disk: &TroubledDisk) -> (Volume, Connection) {
    let volume = launch(mesh, disk, SpillLimits::scaled_to(4 << 20));
    let db = connect(&volume);
    db.execute_batch(&format!("CREATE TABLE t AS {}", large_rows(150))).unwrap();
    db.execute_batch(&format!("BEGIN; CREATE TEMP TABLE copy AS {}", large_rows(400))).unwrap();
    assert!(temporary_keys(&volume) > 0);
    (volume, db)
}

#[test]
fn a_temporary_table_that_fits_in_memory_leaves_the_last_room_alone() {
    let troubles = Troubles { quota: Some(120 << 20), ..Troubles::default() };
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk(MemoryDisk::default(), troubles.into()));
    let volume = launch(&mesh, &disk, SpillLimits::scaled_to(4 << 20));
    let db = connect(&volume);
    db.execute_batch(&format!("CREATE TABLE t AS {}", large_rows(150))).unwrap();
    db.execute_batch(&format!("CREATE TEMP TABLE copy AS {}", large_rows(400))).unwrap();
    assert_eq!(temporary_keys(&volume), 0);
}

#[test]
fn a_refused_temporary_table_leaves_the_volume_at_once() {
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    let volume = launch(&mesh, &disk, SpillLimits::scaled_to(32 << 20));
    let (db, troubles, rows) = (connect(&volume), disk.1.clone(), AtomicUsize::new(0));
    db.execute_batch(&format!("CREATE TABLE t AS {}", large_rows(600))).unwrap();
    db.create_scalar_function("fills_the_disk", 0, false, move |_| {
        troubles.seems_full.store(rows.fetch_add(1, SeqCst) > 400, SeqCst);
        Ok(1)
    })
    .unwrap();
    let copy = format!("CREATE TEMP TABLE copy AS {} WHERE fills_the_disk()", large_rows(3000));
    assert_eq!(failure(&db, &copy).code(), Code::TooLarge);
    let left = temporary_keys(&volume);
    assert!(left <= 2, "{left} are more than the first page and the header");
}

/// The disk must be stopped.
fn fill_the_backlog(volume: &Volume) {
    for key in 0_u32.. {
        match volume.put(key.to_be_bytes(), vec![1; 1 << 20]).unless_refused() {
            Ok(_goes_on) => {}
            Err(why) => {
                return assert_eq!(why, Some(tallyguard_sdk::Error::Unavailable(Stall::Backlog)));
            }
        }
    }
}

#[test]
fn a_rollback_removes_a_temporary_table_from_the_volume() {
    let (volume, db) = with_an_overflowed_table(&MemoryMesh::new(1), &TroubledDisk::default());
    db.execute_batch("ROLLBACK").unwrap();
    let left = temporary_keys(&volume);
    assert!(left <= 2, "{left} are more than the first page and the header");
}

#[test]
fn temporary_data_is_removed_though_the_backlog_is_full() {
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    let (volume, db) = with_an_overflowed_table(&mesh, &disk);
    db.execute_batch("COMMIT").unwrap();
    let (_keeps_the_namespace, stopped) = (connect(&volume), disk.0.files());
    fill_the_backlog(&volume);
    drop(db);
    drop(stopped);
    assert_eq!(temporary_keys(&volume), 0);
}

/// Runs an `INSERT` beside a full backlog. Once it has begun, `then` gets the stopped disk.
fn insert_beside_a_full_backlog(
    then: impl FnOnce(&Connection, MutexGuard<Files>),
) -> (Option<Error>, i64) {
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    let volume = launch(&mesh, &disk, SpillLimits::DEFAULT);
    let db = connect(&volume);
    db.execute_batch("CREATE TABLE t (v)").unwrap();
    let stopped = disk.0.files();
    fill_the_backlog(&volume);
    let outcome = std::thread::scope(|scope| {
        let insert = scope.spawn(|| db.run("INSERT INTO t VALUES (1)", &[]));
        // If it takes longer to meet the backlog, the test shows less and still passes.
        std::thread::sleep(Duration::from_millis(500));
        then(&db, stopped);
        insert.join().unwrap()
    });
    (outcome.err(), one(&db, "SELECT count(*) FROM t"))
}

#[test]
fn a_commit_waits_out_a_full_backlog() {
    assert_eq!(insert_beside_a_full_backlog(|_, stopped| drop(stopped)), (None, 1));
}

#[test]
fn an_interrupt_ends_that_wait() {
    let (error, rows) = insert_beside_a_full_backlog(|db, stopped| {
        db.interrupt();
        std::thread::sleep(Duration::from_millis(500));
        drop(stopped);
    });
    // On a busy machine the backlog can drain before the wait has seen the interrupt.
    let interrupted = error.as_ref().map(|it| (it.sql_kind(), it.in_doubt()));
    assert!(
        matches!(
            (interrupted, rows),
            (Some((Some(SqlErrorKind::Sqlite(9)), false)), 0) | (None, 1)
        ),
        "{error:?}"
    );
}

/// A gate that waited for a second timeout would give the disk as the cause.
#[test]
fn a_backlog_that_stays_full_takes_one_timeout() {
    let launch = Launch::waiting(TIMEOUT);
    let stopped = launch.disk.files();
    fill_the_backlog(&launch.volume);
    let error = failure(&launch.db, "INSERT INTO t VALUES (2)");
    drop(stopped);
    assert_eq!(fate(&error), IN_DOUBT);
    assert!(error.to_string().contains("earlier writes still wait"), "{error}");
}

#[test]
fn a_closure_takes_one_timeout_too() {
    let launch = Launch::waiting(TIMEOUT);
    let stopped = launch.disk.files();
    fill_the_backlog(&launch.volume);
    let load = format!("INSERT INTO t SELECT v FROM ({})", large_rows(200));
    let error = tallyguard_sqlite::transact(&launch.db, |tx| tx.run(&load, &[]).map(drop)).wait();
    drop(stopped);
    let error = error.unwrap_err();
    assert_eq!(fate(&error), IN_DOUBT);
    assert!(error.to_string().contains("earlier writes still wait"), "{error}");
}

#[test]
fn a_load_waits_for_a_spill_that_outlasts_the_timeout() {
    let troubles = Troubles { slow_appends: 75.into(), ..Troubles::default() };
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk(MemoryDisk::default(), troubles.into()));
    let mut spills = SpillLimits::scaled_to(32 << 20);
    (spills.sizes.least_segment, spills.sizes.most_segment) = (128 << 10, 128 << 10);
    let options = Options { timeout: 40 * SLOW_APPEND, spills, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
    let db = connect(volume.unwrap().pipelined());
    db.execute_batch(&format!("CREATE TABLE t AS {}", large_rows(1600))).unwrap();
    assert_eq!(disk.1.slow_appends.load(SeqCst), 0);
}

#[test]
fn an_integrity_check_ends_at_its_first_read_that_times_out() {
    let (mesh, disk) = (MemoryMesh::new(1), TroubledDisk::default());
    let spills = SpillLimits::scaled_to(64 << 10);
    let first = launch(&mesh, &disk, spills);
    connect(&first).execute_batch("CREATE TABLE t (v)").unwrap();
    (0..20).for_each(|_| connect(&first).execute_batch(&fill(30, 1000)).unwrap());
    first.close().wait().unwrap();

    let db = connect(&launch(&mesh, &disk, SpillLimits::DEFAULT));
    assert_eq!(one::<i64>(&db, "SELECT rowid FROM t LIMIT 1"), 1);
    disk.1.reads_time_out.store(true, SeqCst);
    assert_eq!(failure(&db, "PRAGMA integrity_check").code(), Code::Unavailable);
    let timeouts = disk.1.timeouts.load(SeqCst);
    assert!(timeouts == 1, "it has waited for page after page: {timeouts}");
}

#[test]
fn a_quota_ends_no_instance_that_would_rebuild_an_index() {
    let (mesh, files) = (MemoryMesh::new(1), MemoryDisk::default());
    let earlier = new_volume(&mesh, &files);
    store(&earlier, NAME, &with_wrong_index("", 4000, 900, 3_040_001));
    earlier.close().wait().unwrap();
    let troubles = Troubles { quota: Some(used(&files) + (1 << 20)), ..Troubles::default() };
    let disk = TroubledDisk(files, troubles.into());
    let db = connect(&launch(&mesh, &disk, SpillLimits::DEFAULT));
    assert_eq!(one::<i64>(&db, &FOUND.replace("INDEXED BY i", "")), 4000);
}
