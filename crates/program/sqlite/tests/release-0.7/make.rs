//! Made `volume.bin.gz`, as a module of release 0.7's test `sealed`, in the form of release 0.6's. One large
//! transaction has committed, so blocks lie in their second places, and the program died in the next.

use std::io::Write;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

#[test]
fn dump_volume() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let volume = mesh.open("v", &disk).unwrap();
    let db = tallyguard_sqlite::open(volume.pipelined(), "test.db").unwrap();
    let fill = |byte| format!("UPDATE big SET v = printf('%.*c', 1 << 20, '{byte}')");
    db.execute_batch(&format!(
        "PRAGMA page_size = 65536; PRAGMA cache_size = 10;
        CREATE TABLE t (v); CREATE TABLE big (v);
        WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 66)
            INSERT INTO big SELECT printf('%.*c', 1 << 20, 'a') FROM n;
        BEGIN; {}; INSERT INTO t VALUES ('committed'); COMMIT;
        BEGIN; INSERT INTO t VALUES ('lost'); {}",
        fill('b'),
        fill('c')
    ))
    .unwrap();
    let mut out = std::fs::File::create(std::env::var("DUMP").unwrap()).unwrap();
    for part in volume.scan("").unwrap().into_iter().flat_map(|(key, value)| [key, value]) {
        out.write_all(&[&(part.len() as u32).to_be_bytes(), &part[..]].concat()).unwrap();
    }
}
