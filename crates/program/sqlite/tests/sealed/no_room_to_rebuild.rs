//! With no room to rebuild another SQLite's index, every row is read and no answer comes from that index.

use crate::backups::as_written_by;
use crate::other_versions::{FOUND, is_unchanged, new_volume, with_wrong_index};
use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Completion, Disk, DiskOp};
use tallyguard_sqlite::ValueRef;

/// Each with a table that lists its words.
const TABLES: [(&str, &str); 4] = [
    ("fts5 (a)", "fts5vocab (F, row)"),
    ("fts5 (a, content='u')", "fts5vocab (F, row)"),
    ("fts4 (a)", "fts4aux (F)"),
    ("fts4 (a, content='u')", "fts4aux (F)"),
];
const SEARCH: &str = "SELECT count(*) FROM f WHERE f MATCH '3'";
const ROWS: &str = "SELECT count(*) FROM f WHERE a = 0.1 + 0.2";

/// A file whose table `f` has the word 30000000000000004, where its digits give the word 3.
fn with_wrong_words(table: &str, words: &str) -> Vec<u8> {
    let schema = format!(
        "CREATE TABLE u (a); INSERT INTO u VALUES (0.1 + 0.2); CREATE TABLE log (v);
        CREATE VIRTUAL TABLE f USING {table}; CREATE VIRTUAL TABLE words USING {words};
        INSERT INTO f (rowid, a) SELECT rowid, a FROM u;
        CREATE VIRTUAL TABLE sound USING fts5 (a); INSERT INTO sound VALUES ('word')"
    );
    as_written_by(3_040_001, plain_file(|plain| plain.execute_batch(&schema).unwrap()))
}

/// Its files cannot grow past `size` together.
#[derive(Clone)]
struct BoundedDisk {
    files: MemoryDisk,
    size: Arc<AtomicUsize>,
}

impl BoundedDisk {
    fn used(&self) -> usize {
        self.files.files().0.values().map(Vec::len).sum()
    }

    fn leave_free(&self, bytes: usize) {
        self.size.store(self.used() + bytes, SeqCst);
    }
}

impl Disk for BoundedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        match &op {
            DiskOp::Append { bytes, .. } if self.room() < bytes.len() as u64 => {
                std::thread::spawn(|| done.finish(Err(std::io::ErrorKind::StorageFull.into())));
            }
            _ => self.files.submit(op, done),
        }
    }

    fn room(&self) -> u64 {
        self.size.load(SeqCst).saturating_sub(self.used()) as u64
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.files.read_block(file, offset, length, hash)
    }
}

/// A launch that finds `file` stored, on a disk with so many bytes `free`.
fn on_small_disk(file: &[u8], free: usize) -> (Launch, BoundedDisk) {
    let (mesh, files) = (MemoryMesh::new(1), MemoryDisk::default());
    let earlier = new_volume(&mesh, &files);
    store(&earlier, NAME, file);
    earlier.close().wait().unwrap();
    let disk = BoundedDisk { files: files.clone(), size: Arc::default() };
    disk.leave_free(free);
    let options = Options { timeout: PATIENT, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
    let volume = volume.unwrap().pipelined().clone();
    (
        Launch { db: tallyguard_sqlite::open(&volume, NAME).unwrap(), mesh, disk: files, volume },
        disk,
    )
}

#[test]
fn a_query_ends_no_instance_however_little_room_the_disk_has() {
    let file = with_wrong_index("", 4000, 900, 3_040_001);
    let find = FOUND.replace("INDEXED BY i", "");
    let mut are_rebuilt = Vec::new();
    for mebibytes in [0, 1, 3, 6, 10, 14, 18, 22, 40] {
        let (launch, disk) = on_small_disk(&file, mebibytes << 20);
        assert_eq!(one::<i64>(&launch.db, &find), 4000);
        assert_eq!(one::<i64>(&launch.connect(), &find), 4000);
        are_rebuilt.push(!is_unchanged(&launch.db, &file));
        let write = "DELETE FROM t WHERE rowid = 1";
        if are_rebuilt.last() == Some(&false) {
            let error = failure(&launch.db, write);
            assert_eq!(fate(&error), (Code::TooLarge, false, false));
            assert!(error.to_string().contains("host's disk"), "{error}");
            disk.leave_free(40 << 20);
        }
        assert_eq!(launch.db.execute(write, []), Ok(1));
        launch.volume.close().wait().unwrap();
        let later = tallyguard_sqlite::open(&new_volume(&launch.mesh, &launch.disk), NAME).unwrap();
        assert_eq!(one::<i64>(&later, FOUND), 3999);
    }
    are_rebuilt.dedup();
    assert_eq!(are_rebuilt, [false, true]);
}

#[test]
fn an_fts_table_is_read_but_not_searched_or_changed_until_it_is_rebuilt() {
    let refused = [
        SEARCH,
        "SELECT count(*) FROM f WHERE a MATCH '30000000000000004'",
        "SELECT term FROM words",
        "INSERT INTO log SELECT 1 UNION ALL SELECT rowid FROM f WHERE f MATCH '3'",
        "INSERT INTO f VALUES ('new')",
        "UPDATE f SET a = 1",
        "DELETE FROM f WHERE rowid = 1",
        "ALTER TABLE f RENAME TO g",
    ];
    for (table, words) in TABLES {
        let file = with_wrong_words(table, words);
        let (launch, disk) = on_small_disk(&file, 1 << 20);
        let (db, other) = (&launch.db, launch.connect());
        for begin in ["SELECT 1", "BEGIN"] {
            db.execute_batch(begin).unwrap();
            for sql in refused {
                assert_eq!(
                    fate(&failure(db, sql)),
                    (Code::TooLarge, false, false),
                    "{table}: {sql}"
                );
            }
            assert_eq!(one::<i64>(db, ROWS), 1);
            assert_eq!(one::<i64>(db, "SELECT count(*) FROM sound ('word')"), 1);
            assert_ne!(one::<String>(db, "PRAGMA integrity_check"), "");
        }
        db.end(true).unwrap();
        assert!(is_unchanged(db, &file), "{table}");
        // This commit's stamp must not hide what is left to do.
        other.execute_batch("INSERT INTO log VALUES (1)").unwrap();
        let copy = Launch::new().db;
        copy.restore(&db.serialize("main").unwrap()).unwrap();
        assert_eq!(one::<i64>(&copy, SEARCH), 1);

        disk.leave_free(40 << 20);
        let rows = db.run(&format!("SELECT 'first' UNION ALL {SEARCH}"), &[]).unwrap().values;
        assert_eq!((rows.len(), rows.get(1, 0)), (2, Some(ValueRef::Integer(1))), "{table}");
        assert_eq!(other.execute("DELETE FROM f WHERE f MATCH '3'", []), Ok(1));
    }
}

#[test]
fn such_a_table_can_be_replaced_by_a_copy() {
    for (table, words) in TABLES {
        let (launch, _disk) = on_small_disk(&with_wrong_words(table, words), 1 << 20);
        let copy =
            "BEGIN; CREATE VIRTUAL TABLE new USING fts5 (a); INSERT INTO new SELECT a FROM f;
            DROP TABLE f; ALTER TABLE new RENAME TO f";
        launch.db.execute_batch(copy).unwrap();
        assert_eq!(one::<i64>(&launch.db, SEARCH), 1);
        launch.db.end(false).unwrap();
        assert_eq!(failure(&launch.db, SEARCH).code(), Code::TooLarge);
    }
}

#[test]
fn it_is_not_searched_on_a_full_volume_either() {
    // Its rebuild adds the prefixes, which this has lost.
    let schema = format!(
        "CREATE TABLE t (v); {}; CREATE VIRTUAL TABLE f USING fts5 (a);
        INSERT INTO f VALUES (0.1 + 0.2); INSERT INTO f SELECT hex(v) FROM t;
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(a, prefix=''50 60 70'')')",
        fill(10_000, 40)
    );
    let launch = Launch::new();
    let file = plain_file(|plain| plain.execute_batch(&schema).unwrap());
    launch.db.restore(&as_written_by(3_040_001, file)).unwrap();
    let mut keys = 0..=u8::MAX;
    while launch.volume.put([keys.next().unwrap()], vec![1; 1 << 20]).wait().is_ok() {}
    assert_eq!(failure(&launch.db, SEARCH).code(), Code::TooLarge);
    assert_eq!(one::<i64>(&launch.db, ROWS), 1);
    (0..16).for_each(|key| _ = launch.volume.delete([key]).wait().unwrap());
    assert_eq!(one::<i64>(&launch.db, SEARCH), 1);
}

#[test]
fn one_whose_rows_need_a_function_waits_for_that() {
    for module in ["fts4", "fts5"] {
        let file = plain_file(|plain| {
            let flags = rusqlite::functions::FunctionFlags::SQLITE_DETERMINISTIC;
            plain.create_scalar_function("own", 1, flags, |it| it.get::<f64>(0)).unwrap();
            let schema = format!(
                "CREATE VIEW u AS SELECT 1 AS rowid, own(0.1 + 0.2) AS a;
                CREATE VIRTUAL TABLE f USING {module} (a, content='u');
                INSERT INTO f (f) VALUES ('rebuild')"
            );
            plain.execute_batch(&schema).unwrap();
        });
        let db = Launch::new().db;
        db.restore(&as_written_by(3_040_001, file)).unwrap();
        assert_refused(failure(&db, SEARCH), "FTS table f");
        db.create_scalar_function("own", 1, true, |it| f64::column_result(it[0])).unwrap();
        assert_eq!(one::<i64>(&db, SEARCH), 1, "{module}");
    }
}

#[test]
fn one_that_has_no_content_keeps_its_words() {
    for (module, content) in [("fts4", ""), ("fts4", "gone"), ("fts5", ""), ("fts5", "gone")] {
        let schema = format!(
            "CREATE VIRTUAL TABLE f USING {module} (a, content='{content}');
            INSERT INTO f (rowid, a) VALUES (1, '3')"
        );
        let db = Launch::new().db;
        db.restore(&plain_file(|plain| plain.execute_batch(&schema).unwrap())).unwrap();
        assert_eq!(one::<i64>(&db, SEARCH), 1, "{module} {content}");
    }
}

/// SQLite commits the sealed database first. Emptying a temporary journal must not then fail for room.
#[test]
fn a_commit_succeeds_though_temporary_files_have_no_room_left() {
    let rows = |count: usize| {
        format!(
            "WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})
             SELECT randomblob(1000) AS v FROM n"
        )
    };
    let file = plain_file(|plain| plain.execute_batch("CREATE TABLE paid (v)").unwrap());
    let (launch, _) = on_small_disk(&file, 200 << 20);
    let (staging, summary) = (rows(97_000), rows(1800));
    let script = format!(
        "PRAGMA temp.cache_size = -1000000; CREATE TEMP TABLE staging AS {staging};
         ATTACH '' AS side; PRAGMA side.cache_size = 10; BEGIN; INSERT INTO paid VALUES (1);
         UPDATE staging SET v = randomblob(1000); CREATE TABLE side.summary AS {summary}"
    );
    launch.db.execute_batch(&script).unwrap();
    launch.db.run_together([("COMMIT", Vec::new())]).unwrap().remove(0).unwrap();
    assert_eq!(one::<i64>(&launch.db, "SELECT count(*) FROM side.summary"), 1800);
    assert_eq!(one::<i64>(&launch.connect(), "SELECT count(*) FROM paid"), 1);
}
