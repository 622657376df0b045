//! Made `volume.bin.gz`, as a test of release 0.6. It writes all keys and values of a volume whose
//! program died in a large transaction on free pages, each after its length in four big-endian bytes.

use std::io::Write;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

#[test]
fn dump_volume() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let volume = mesh.open("v", &disk).unwrap();
    let db = tallyguard_sqlite::open(volume.pipelined(), "test.db").unwrap();
    let fill = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 64)
        INSERT INTO t SELECT printf('%.*c', 1 << 20, 'x') FROM n";
    db.execute_batch(&format!(
        "CREATE TABLE t (v); {fill};
        CREATE TABLE kept (k INTEGER PRIMARY KEY, x REAL);
        CREATE INDEX by_text ON kept (CAST(x AS TEXT));
        INSERT INTO kept SELECT rowid, rowid / 7.0 FROM t;
        DELETE FROM t; INSERT INTO t VALUES ('committed');
        BEGIN; {fill}"
    ))
    .unwrap();
    let mut out = std::fs::File::create(std::env::var("DUMP").unwrap()).unwrap();
    for part in volume.scan("").unwrap().into_iter().flat_map(|(key, value)| [key, value]) {
        out.write_all(&[&(part.len() as u32).to_be_bytes(), &part[..]].concat()).unwrap();
    }
}
