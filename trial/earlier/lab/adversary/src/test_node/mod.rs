//! A node whose syncs can be slowed down, traced or made to crash it, for tests and benchmarks.
//!
//! It is in the `tallyguard` binary and not in `tallyguard-node`. A manifest's signed arguments
//! select it, and `manifest node` never signs those, so no host of a real mesh can reach it.

pub mod trace;

use anyhow::{Context, Result};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use tallyguard_enclave::{DefaultPlatform, Enclave};
use tallyguard_node::{AfterSync, main_with_hook};
use tallyguard_ops::files::image::NodeImage;
use tallyguard_supervisor::node::NodeProcess;
use trace::Trace;

const UNTRACED: &str = "test-node";
const TRACED: &str = "traced-test-node";
/// Sent in place of a delay.
const HOLD_EXIT: u64 = u64::MAX - 2;
const PANIC_NOW: u64 = u64::MAX - 3;

static EXIT_IS_HELD: AtomicBool = AtomicBool::new(false);

/// The test node in the binary at `tallyguard`.
pub fn image(tallyguard: impl AsRef<Path>) -> NodeImage {
    NodeImage::built_in(tallyguard.as_ref(), UNTRACED)
}

/// The same, and it also keeps a [`trace`] of its syncs.
pub fn traced_image(tallyguard: impl AsRef<Path>) -> NodeImage {
    NodeImage::built_in(tallyguard.as_ref(), TRACED)
}

/// What `tallyguard enclave NAME` runs, if `name` is a test node's.
pub fn entry(name: &str) -> Option<fn() -> ExitCode> {
    match name {
        UNTRACED => {
            Some(|| main_with_hook(DefaultPlatform::default(), |it| hook(it, false), before_exit))
        }
        TRACED => {
            Some(|| main_with_hook(DefaultPlatform::default(), |it| hook(it, true), before_exit))
        }
        _ => None,
    }
}

/// Makes each of this launch's syncs take `delay` longer, until the next call.
pub fn delay_syncs(node: &NodeProcess, delay: Duration) -> Result<()> {
    tell(node, u64::try_from(delay.as_millis())?)
}

/// How a test node can crash. Each is sent in place of a delay.
#[derive(Debug, Clone, Copy)]
#[repr(u64)]
pub enum Crash {
    Panic = u64::MAX,
    FailedAllocation = u64::MAX - 1,
}

/// Crashes this launch just after its next sync, before the core hears of that.
pub fn crash(node: &NodeProcess, how: Crash) -> Result<()> {
    tell(node, how as u64)
}

/// Waits for no sync, of which a node that has lost its majority makes none.
pub fn panic_now(node: &NodeProcess) -> Result<()> {
    tell(node, PANIC_NOW)
}

/// The thread that stops this launch will get no time after its last act, and the others will run on.
pub fn hold_exit(node: &NodeProcess) -> Result<()> {
    tell(node, HOLD_EXIT)
}

fn before_exit() {
    while EXIT_IS_HELD.load(Ordering::SeqCst) {
        std::thread::park();
    }
}

fn tell(node: &NodeProcess, word: u64) -> Result<()> {
    UnixDatagram::unbound()?
        .send_to_addr(&word.to_le_bytes(), &delay_address(node.enclave.pid())?)
        .context("only the disk of a running test node can be slowed")?;
    Ok(())
}

fn delay_address(pid: u32) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("tallyguard-test-node-{pid}"))
}

fn hook(enclave: &Enclave, is_traced: bool) -> io::Result<AfterSync> {
    let delay_ms = listen_for_delays()?;
    let member = enclave.credentials.identity().key.member_id();
    let mut trace = is_traced.then(|| Trace::new(enclave.dir.clone(), member));
    Ok(Box::new(move |appended| {
        match delay_ms.load(Ordering::Relaxed) {
            it if it == Crash::Panic as u64 => panic!("the test asked for a panic"),
            it if it == Crash::FailedAllocation as u64 => {
                std::hint::black_box(Vec::<u8>::with_capacity(isize::MAX as usize));
            }
            ms => std::thread::sleep(Duration::from_millis(ms)),
        }
        if let Some(Err(why)) = trace.as_mut().map(|trace| trace.record(appended)) {
            tracing::warn!(%why, "the trace of syncs ends here");
            trace = None;
        }
    }))
}

fn listen_for_delays() -> io::Result<Arc<AtomicU64>> {
    let socket = UnixDatagram::bind_addr(&delay_address(std::process::id())?)?;
    let delay_ms = Arc::<AtomicU64>::default();
    let shared = delay_ms.clone();
    std::thread::Builder::new().name("sync delay".into()).spawn(move || {
        let mut message = [0; 8];
        while socket.recv(&mut message).is_ok() {
            let ms = u64::from_le_bytes(message);
            assert!(ms != PANIC_NOW, "the test asked for a panic");
            if ms == HOLD_EXIT {
                EXIT_IS_HELD.store(true, Ordering::SeqCst);
                tracing::warn!("the host will hold up the exit");
                continue;
            }
            shared.store(ms, Ordering::Relaxed);
            tracing::warn!(ms, "the host has set a delay for each sync");
        }
    })?;
    Ok(delay_ms)
}
