//! What a release stored for a database opens in every later one. Never remake the fixture.

use crate::*;
use std::process::Command;

/// Gives the volume the keys and values that `release-0.6/make.rs` wrote down.
fn store_release_0_6(volume: &Volume) {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.6/volume.bin.gz");
    let dump = Command::new("gzip").args(["-dc", path]).output().unwrap().stdout;
    let mut rest = &dump[..];
    let mut next = || {
        let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().unwrap());
        rest.split_off(..length as usize)
    };
    let pairs = Vec::from_iter(std::iter::from_fn(|| next().zip(next())));
    assert_eq!(pairs[0].1[0], 2, "the header's version");
    for some in pairs.chunks(1024) {
        let puts: Vec<_> = some.iter().map(|(key, value)| volume.put(key, value)).collect();
        puts.into_iter().for_each(|put| assert!(put.wait().is_ok()));
    }
}

#[test]
fn a_large_transaction_on_free_pages_that_release_0_6_died_in_is_rolled_back() {
    let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
    store_release_0_6(mesh.open("v", &disk).unwrap().pipelined());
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
