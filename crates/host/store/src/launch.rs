//! Starts a store.

use crate::DirShelf;
use crate::history_file::StoreHistory;
use crate::metrics::StoreMetrics;
use crate::shell::StoreShell;
use crate::workers::{DiskUser, ShellMail, WorkerNews};
use std::io::{self, BufRead, Read};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_daemon::logging::{self, Style};
use tallyguard_enclave::{Dir, Enclave, NotAttested, Platform};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::Role;
use tallyguard_protocol::store_settings::StoreSettings;
use tallyguard_store_core::{CoreSettings, Shelf, StorePeriods};
use tracing::level_filters::LevelFilter;

const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Room for the addresses of some 40,000 machines.
const MAX_BRIEFING: u64 = 4 << 20;

#[derive(Debug, thiserror::Error)]
enum StoreFailure {
    #[error(transparent)]
    NotAttested(#[from] NotAttested),
    #[error("the manifest is not a store's")]
    OtherRole,
    #[error("the settings are malformed: {0}")]
    Settings(#[from] serde_json::Error),
    #[error("cannot listen on {0}: {1}")]
    Listen(std::net::SocketAddr, io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The entry point of a store's enclave. It returns only if the store cannot go on.
///
/// A store needs no orderly stop, since it promises nothing that is not synced.
pub fn main(platform: impl Platform) -> ExitCode {
    main_with(platform, |shelf| shelf)
}

/// Like [`main`], with a shelf that is wrapped round the real one. The benchmark slows a disk so.
pub fn main_with<S: Shelf + Send + Sync + 'static>(
    platform: impl Platform,
    wrap: impl FnOnce(DirShelf) -> S,
) -> ExitCode {
    if logging::start(Style::Json, LevelFilter::INFO).is_err() {
        return ExitCode::FAILURE;
    }
    std::panic::set_hook(Box::new(|panic| {
        if tallyguard_daemon::is_contained() {
            return tracing::error!(%panic, "the store has a bug, and dropped the link that showed it");
        }
        tracing::error!(%panic, "the store stops, because it has a bug");
        logging::flush();
        std::process::exit(101);
    }));
    // Or `top` would show the number of the descriptor that the platform ran.
    rustix::thread::set_name(c"tallyguard-stor").ok();
    let Err(error) = platform.enter().map_err(StoreFailure::from).and_then(|it| run(it, wrap));
    tracing::error!(%error, "the store cannot run");
    logging::flush();
    ExitCode::FAILURE
}

fn run<S: Shelf + Send + Sync + 'static>(
    enclave: Enclave,
    wrap: impl FnOnce(DirShelf) -> S,
) -> Result<std::convert::Infallible, StoreFailure> {
    let Enclave { credentials, settings, dir } = enclave;
    let identity = credentials.identity();
    if identity.manifest.role != Role::Store {
        return Err(StoreFailure::OtherRole);
    }
    let settings: StoreSettings = serde_json::from_slice(&settings)?;
    tallyguard_daemon::raise_file_limit()?;
    let bind = |at| tallyguard_daemon::bind(at).map_err(|why| StoreFailure::Listen(at, why));
    let listener = bind(settings.listen)?;
    let _lock = dir.lock()?;
    let metrics = Arc::new(StoreMetrics::default());
    if let Some(address) = settings.metrics {
        tallyguard_daemon::serve_monitoring(bind(address)?, metrics.registry(), metrics.clone())?;
    }
    let size = rustix::fs::fstatvfs(&dir).map_err(io::Error::from)?;
    let core = CoreSettings {
        machine: identity.machine,
        authority: identity.manifest.origin.authority.clone(),
        capacity: settings.capacity.unwrap_or(size.f_blocks.saturating_mul(size.f_frsize)),
        seed: u64::from_le_bytes(*Secret::random().expose().first_chunk().expect("it is longer")),
        periods: StorePeriods::default(),
    };
    tracing::info!(listen = %settings.listen, directory = ?dir.path(), core.capacity, "the store has started");
    let disk = DiskUser::new(wrap(DirShelf::new(dir.clone())), metrics.clone());
    let history = StoreHistory::open(&dir)?;
    let shell = StoreShell::new(credentials, &settings, core, listener, &disk, history, metrics)?;
    let (mail, more_mail) = (shell.mail(), shell.mail());
    let root = dir.clone();
    tallyguard_io::spawn("seeds", move || crate::seeds::keep_sweeping(&root))?;
    tallyguard_io::spawn("directory", move || watch_directory(&dir, &mail))?;
    tallyguard_io::spawn("briefings", move || read_briefings(&more_mail))?;
    Ok(crate::crew::run(shell, disk)?)
}

/// The store can make no directory in place of its own, so its host must start it again.
fn watch_directory(dir: &Dir, mail: &ShellMail) {
    loop {
        if let Err(error) = dir.check_in_place() {
            return mail.post(WorkerNews::DirectoryLost(error));
        }
        std::thread::sleep(DIRECTORY_CHECK_INTERVAL);
    }
}

/// Each line of standard input replaces all that the host has told the store.
fn read_briefings(mail: &ShellMail) {
    let (mut input, mut line) = (io::stdin().lock(), String::new());
    while let Ok(1..) = input.by_ref().take(MAX_BRIEFING).read_line(&mut line) {
        match serde_json::from_str(&line) {
            Ok(briefing) => mail.post(WorkerNews::Briefing(briefing)),
            Err(error) => tracing::warn!(%error, "the store goes by its last briefing"),
        }
        line.clear();
    }
}
