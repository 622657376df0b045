//! It has a process of its own, since it looks at the whole heap.
#![cfg(target_env = "gnu")]

#[path = "../src/allocator.rs"]
mod allocator;

use std::hint::black_box;

const MIB: usize = 1 << 20;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

#[test]
fn large_buffers_that_are_freed_between_entries_leave_no_memory_behind() {
    allocator::keep_large_blocks_off_the_heap();
    drop(black_box(vec![1u8; 4 * MIB]));
    let before = resident_mib();
    let pairs = (0..64).map(|_| (vec![1u8; MIB], vec![1u8; 10_000]));
    let (buffers, entries): (Vec<_>, Vec<_>) = black_box(pairs.unzip());
    drop(buffers);
    assert!(resident_mib() < before + 16, "{before} MiB became {}", resident_mib());
    drop(entries);
}
