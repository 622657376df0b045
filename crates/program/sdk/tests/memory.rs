//! A process of its own, since it measures the peak of its memory.

use tallyguard_sdk::Error;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() << 10
}

/// The largest has 7.4 million keys. At this rate they leave room for its record and its table in what the manual
/// allows, which is 512 MiB and three times its size.
#[test]
fn a_transaction_takes_under_eighty_bytes_for_each_tiny_key() {
    const KEYS: u32 = 1_000_000;
    let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
    let before = peak_bytes();
    let load = volume.pipelined().transact(|tx| {
        (0..KEYS).try_for_each(|key| tx.put(key.to_be_bytes(), [1]))?;
        Ok::<_, Error>((peak_bytes() - before) / KEYS as usize)
    });
    let bytes_a_key = load.wait().unwrap().value;
    assert!(bytes_a_key < 80, "{bytes_a_key}");
}
