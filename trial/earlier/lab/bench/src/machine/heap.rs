//! The fleet's memory. Forty thousand programs in one heap miss the processor's tables of pages at
//! nearly every access, and a virtual machine can take milliseconds over memory that is new to it.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

const VARIABLE: &str = "GLIBC_TUNABLES";
/// Heaps are on huge pages and are never given back, and a thread keeps more of what it frees.
const TUNING: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:\
    glibc.malloc.tcache_count=256:glibc.malloc.mxfast=0";
/// The allocator would map anything much larger by itself.
const PIECE: usize = 64 << 10;

/// Starts this process again with the allocator set up for a fleet, unless it has been set up.
/// Nodes and gateways start with an empty environment, so they do not get this.
pub fn restart_with_tuned_heap() -> io::Result<()> {
    if std::env::var_os(VARIABLE).is_some() {
        return Ok(());
    }
    let mut again = Command::new(std::env::current_exe()?);
    Err(again.args(std::env::args_os().skip(1)).env(VARIABLE, TUNING).exec())
}

/// Grows this thread's heap now, so that it need not grow while waits are measured.
pub fn grow_heap(bytes: usize) {
    std::hint::black_box(vec![vec![1_u8; PIECE]; bytes / PIECE]);
}
