//! What a release stored for a database opens in every later one. Never remake a fixture.

use crate::*;
use std::process::Command;

/// Gives the volume the keys and values that the release's `make.rs` wrote down.
fn store_release(release: &str, header_version: u8, volume: &Volume) {
    let path = format!("{}/tests/release-{release}/volume.bin.gz", env!("CARGO_MANIFEST_DIR"));
    let dump = Command::new("gzip").args(["-dc", &path]).output().unwrap().stdout;
    let mut rest = &dump[..];
    let mut next = || {
        let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().unwrap());
        rest.split_off(..length as usize)
    };
    let pairs = Vec::from_iter(std::iter::from_fn(|| next().zip(next())));
    assert_eq!(pairs[0].1[0], header_version);
    for some in pairs.chunks(1024) {
        let puts: Vec<_> = some.iter().map(|(key, value)| volume.put(key, value)).collect();
        puts.into_iter().for_each(|put| assert!(put.wait().is_ok()));
    }
}

#[test]
fn a_large_transaction_on_free_pages_that_release_0_6_died_in_is_rolled_back() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    store_release("0.6", 2, mesh.open("v", &disk).unwrap().pipelined());
    let launch = Launch::on(mesh, disk, PATIENT);
    assert_eq!(one::<String>(&launch.db, "SELECT group_concat(v) FROM t"), "committed");
    let by_text =
        "SELECT k FROM kept INDEXED BY by_text WHERE CAST(x AS TEXT) = '0.14285714285714285'";
    assert_eq!(one::<i64>(&launch.db, by_text), 1);
    assert_intact(&launch.db);
    assert!(launch.stored().len() < 1 << 20, "what it had sent ahead is still stored");

    launch.db.execute_batch(&fill(2, 5000)).unwrap();
    assert_eq!(one::<i64>(&launch.take_over(), "SELECT count(*) FROM t"), 3);
}

#[test]
fn blocks_that_release_0_7_left_in_both_places_give_the_last_commit() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    let spills = tallyguard_sdk::SpillLimits::NEVER;
    let options = Options { timeout: PATIENT, spills, ..Options::default() };
    let first = blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
    store_release("0.7", 3, first.unwrap().pipelined());
    let launch = Launch::on(mesh, disk, PATIENT);
    assert_eq!(one::<String>(&launch.db, "SELECT group_concat(v) FROM t"), "committed");
    let committed = "SELECT count(*) FROM big WHERE v = printf('%.*c', 1 << 20, 'b')";
    assert_eq!(one::<i64>(&launch.db, committed), 66);
    assert_intact(&launch.db);

    launch.db.execute_batch("INSERT INTO t VALUES (2)").unwrap();
    let next = Launch::on(launch.mesh.clone(), launch.disk.clone(), PATIENT);
    assert_eq!(one::<i64>(&next.db, "SELECT count(*) FROM t"), 2);
}
