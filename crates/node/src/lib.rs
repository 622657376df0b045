//! A mesh node's process: the sockets, disk and threads round the state machine.
//!
//! ```text
//! clients ◀──▶ I/O threads ◀──▶ core ◀──▶ peers
//!                   ▲             ▲
//!                   ▼             ▼
//!          handshake threads  log writer ──▶ checkpoints
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `launch` | From the host's settings to running threads |
//! | `driver` | One turn of the core: feeds the state machine and carries out what it says |
//! | `turns` | Which thread takes the next turn, and when |
//! | `client_io` | The I/O threads for client links: MACs, handshakes and fair budgets |
//! | `peers` | Attested, encrypted links to other nodes |
//! | `log`, `disk` | The sealed log, and the core's use of it through the disk's faults |
//! | `stop_request`, `stopping`, `gate` | Stopping in good order on a signal, a panic or a failed allocation |
//! | `monitor` | Metrics, probes and the account of the node's state in its logs |
#![forbid(unsafe_code)]

mod admin_queue;
mod client_io;
mod disk;
mod driver;
mod gate;
mod input;
mod launch;
pub mod log;
mod mailbox;
mod migration_sender;
mod monitor;
pub mod peers;
mod stop_request;
mod stopping;
mod stored_logs;
mod threads;
mod turns;

pub use client_io::quotas;
pub use disk::AfterSync;
pub use launch::{main, main_with_hook};
pub use stop_request::stop_after_abort;
pub use stored_logs::read_logs;

#[cfg(doc)]
#[doc = include_str!("formats.md")]
pub mod formats {}

/// For trials: notes a stretch of work that takes long, with the processor time that it had.
struct Slow(&'static str, std::time::Instant, Option<rustix::time::Timespec>);

impl Slow {
    fn watch(what: &'static str) -> Self {
        let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Self(what, std::time::Instant::now(), (tallyguard_protocol::knob!("slow", 0) > 0).then(cpu))
    }
}

impl Drop for Slow {
    fn drop(&mut self) {
        let took = self.1.elapsed().as_millis() as u64;
        if let Some(before) = self.2 && took >= tallyguard_protocol::knob!("slow", 0) {
            let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime) - before;
            let at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            let line = format!("{at:.3} {} {} {took} {}\n", std::process::id(), self.0, cpu.tv_sec * 1000 + cpu.tv_nsec / 1_000_000);
            let file = std::fs::File::options().append(true).open("/dev/shm/tallyguard-trial.log");
            std::io::Write::write_all(&mut file.unwrap(), line.as_bytes()).ok();
        }
    }
}
