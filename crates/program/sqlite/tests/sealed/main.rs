//! Sealed databases on the real SDK with a mesh and a disk in memory.

mod backups;
mod callbacks;
mod closures;
mod commits;
mod connections;
mod crashes;
mod cursors;
mod failures;
mod fencing;
mod futures;
mod gate;
mod host_files;
mod limits;
mod loads;
mod names;
mod no_room_to_rebuild;
mod other_versions;
mod same_as_plain;
mod set_aside;
mod stage;
mod stored_format;
mod stories;
mod temporary;
mod threads;
mod ticks;
mod transactions;
mod troubles;
mod typed;

use std::time::Duration;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Options, Volume, blocking};
use tallyguard_sqlite::{BlobPlace, Connection, Error, FromSql, SqlErrorKind, transact};

const NAME: &str = "test.db";
const TIMEOUT: Duration = Duration::from_secs(1);
const PATIENT: Duration = Duration::from_secs(60);
/// The first blob of a table `b (v)`.
const BLOB: BlobPlace = BlobPlace { schema: "main", table: "b", column: "v", rowid: 1 };

/// An error's code, and whether it is in doubt or rolled back.
type Fate = (Code, bool, bool);
const UNTOUCHED: Fate = (Code::Unavailable, false, false);
const IN_DOUBT: Fate = (Code::Unavailable, true, false);
const ROLLED_BACK: Fate = (Code::Unavailable, false, true);

fn fate(error: &Error) -> Fate {
    (error.code(), error.in_doubt(), error.rolled_back())
}

/// Runs the cases side by side, since each waits for a timeout.
fn each<T: Send>(cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    let test = &test;
    std::thread::scope(|scope| {
        cases.into_iter().for_each(|case| drop(scope.spawn(move || test(case))))
    });
}

/// One launch, with a table `t` that holds the row 1.
struct Launch {
    mesh: MemoryMesh,
    disk: MemoryDisk,
    volume: Volume,
    db: Connection,
}

impl Launch {
    fn new() -> Self {
        Self::waiting(PATIENT)
    }

    fn waiting(timeout: Duration) -> Self {
        Self::with_schema(timeout, "")
    }

    /// An earlier launch runs `schema`, so that a short timeout cannot fail it.
    fn with_schema(timeout: Duration, schema: &str) -> Self {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let first = tallyguard_sqlite::open(mesh.open("v", &disk).unwrap().pipelined(), NAME);
        let schema = format!("CREATE TABLE t (v UNIQUE); INSERT INTO t VALUES (1); {schema}");
        first.unwrap().execute_batch(&schema).unwrap();
        Self::on(mesh, disk, timeout)
    }

    fn on(mesh: MemoryMesh, disk: MemoryDisk, timeout: Duration) -> Self {
        // A volume that never spills is full at an exact size.
        let spills = tallyguard_sdk::SpillLimits::NEVER;
        let options = Options { timeout, spills, ..Options::default() };
        let (link, booting) = ticks::hold(mesh.link());
        let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), link, options);
        drop(booting);
        let volume = volume.unwrap().pipelined().clone();
        Self { db: tallyguard_sqlite::open(&volume, NAME).unwrap(), mesh, disk, volume }
    }

    fn connect(&self) -> Connection {
        tallyguard_sqlite::open(&self.volume, NAME).unwrap()
    }

    /// Starts a clone on a copy of the disk, which fences this launch.
    fn take_over(&self) -> Connection {
        let clone = self.mesh.open("v", &self.disk.snapshot()).unwrap();
        tallyguard_sqlite::open(clone.pipelined(), NAME).unwrap()
    }

    /// Leaves the volume less than 1 MiB of room.
    fn fill_volume(&self) {
        for key in 0..255 {
            self.volume.put([key], vec![1; 1 << 20]).wait().unwrap();
        }
    }

    /// The counter of the last write.
    fn counter(&self) -> u64 {
        self.volume.transact(|_| Ok::<_, tallyguard_sdk::Error>(())).wait().unwrap().counter
    }

    /// Every key and value, end to end.
    fn stored(&self) -> Vec<u8> {
        let pairs = self.volume.scan("").wait().unwrap();
        pairs.into_iter().flat_map(|(key, value)| [key, value]).collect::<Vec<_>>().concat()
    }
}

#[track_caller]
fn one<T: FromSql>(db: &Connection, sql: &str) -> T {
    db.query_row(sql, [], |row| row.get(0)).unwrap_or_else(|error| panic!("{sql}: {error}"))
}

#[track_caller]
fn failure(db: &Connection, sql: &str) -> Error {
    db.run(sql, &[]).expect_err(sql)
}

#[track_caller]
fn assert_refused(error: Error, words: &str) {
    assert!(error.code() == Code::BadRequest && error.to_string().contains(words), "{error}");
}

#[track_caller]
fn assert_fenced(db: &Connection, sql: &str) {
    let error = failure(db, sql);
    assert_eq!(error.code(), Code::Fenced, "{sql}: {error}");
}

#[track_caller]
fn assert_intact(db: &Connection) {
    assert_eq!(one::<String>(db, "PRAGMA integrity_check"), "ok");
}

/// Inserts `count` rows of `bytes` random bytes each.
fn fill(count: usize, bytes: usize) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})
         INSERT INTO t SELECT randomblob({bytes}) FROM n"
    )
}

fn contains(haystack: &[u8], needle: &str) -> bool {
    haystack.windows(needle.len()).any(|window| window == needle.as_bytes())
}

/// The bytes of a plain file, which the program's own SQLite makes with `work`.
fn plain_file(work: impl FnOnce(&rusqlite::Connection)) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    work(&rusqlite::Connection::open(dir.path().join("plain")).unwrap());
    std::fs::read(dir.path().join("plain")).unwrap()
}

/// Stores a plain file as the database `name`, as an earlier release would have.
fn store(volume: &Volume, name: &str, file: &[u8]) {
    let key = format!("sqlite/{name}\0").into_bytes();
    let numbers = [file.len(), file.len().div_ceil(4096), 1].map(|it| (it as u64).to_be_bytes());
    volume.put(&key, [&[1], numbers.as_flattened()].concat()).wait().unwrap();
    for (blocks, first) in file.chunks(4096 << 10).zip((0_u32..).step_by(1 << 10)) {
        let put = |(block, index): (&[u8], u32)| {
            let padding = vec![0; 4096 - block.len()];
            volume.put([&key[..], &index.to_be_bytes()].concat(), [block, &padding].concat())
        };
        let puts: Vec<_> = blocks.chunks(4096).zip(first..).map(put).collect();
        puts.into_iter().for_each(|put| assert!(put.wait().is_ok()));
    }
}
