//! From the host's settings to a running node.

use crate::admin_queue::AdminQueue;
use crate::client_io::{IoThreads, Sizes};
use crate::disk::{self, AfterSync, NodeDisk};
use crate::driver::{CoreLoop, PeerPort};
use crate::input::Input;
use crate::mailbox::MailboxReceiver;
use crate::migration_sender::MigrationSender;
use crate::monitor::Reporter;
use crate::parking::{KeeperSide, keeper};
use crate::peers::Peers;
use crate::stop_request::stop_with;
use crate::stopping::Stopper;
use crate::stored_logs;
use crate::unread_logs::LogFiles;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;
use tallyguard_control::data_dir::{check_writable, lack_of_room};
use tallyguard_control::keeper::KEEPER_SETTINGS;
use tallyguard_control::settings::{
    Addresses, EXIT_HALTED, EXIT_READS_AGAIN, EXIT_REPLACED, Listening, Settings, StartMode,
};
use tallyguard_daemon::logging::{self, Style};
use tallyguard_enclave::{Enclave, NotAttested, Platform};
use tallyguard_node_core::{ExitReason, Node, Start};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::signed::Untrusted;
use tracing::level_filters::LevelFilter;

/// Each has a thread that dials it.
const MAX_PEER_ADDRESSES: usize = 64;
const MAX_CLIENT_LINKS: u64 = 16 << 10;
/// Client links never take the files that the log and the peers need.
const RESERVED_FILES: u64 = 512;
const MIN_FILES: u64 = 2 * RESERVED_FILES;

#[derive(Debug, thiserror::Error)]
enum LaunchFailure {
    #[error(transparent)]
    NotAttested(#[from] NotAttested),
    #[error("the node's settings are not valid: {0}")]
    Settings(#[from] serde_json::Error),
    #[error("the settings name {0} peer addresses, and the limit is {MAX_PEER_ADDRESSES}")]
    TooManyPeers(usize),
    #[error("the node's manifest or charter does not fit: {0}")]
    Untrusted(#[from] Untrusted),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("the process may open {0} files; raise that limit to {MIN_FILES} or more")]
    FileLimit(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The enclave's entry point. It logs JSON lines to standard error.
pub fn main(platform: impl Platform) -> ExitCode {
    main_with_hook(platform, |_| Ok(Box::new(|_| {})), || {})
}

/// The entry point of an image for tests, which can delay or record each sync of the log, and
/// hold up the exit.
pub fn main_with_hook(
    platform: impl Platform,
    make_hook: impl FnOnce(&Enclave) -> io::Result<AfterSync>,
    before_exit: fn(),
) -> ExitCode {
    if logging::start(Style::Json, LevelFilter::INFO).is_err() {
        return ExitCode::FAILURE;
    }
    std::panic::set_hook(Box::new(|panic| {
        if tallyguard_daemon::is_contained() {
            return tracing::error!(%panic, "the node has a bug, and dropped the message that showed it");
        }
        tracing::error!(%panic, "the node stops, because it has a bug");
        stop_with(101);
    }));
    // Or `top` would show the number of the descriptor that the platform ran.
    rustix::thread::set_name(c"tallyguard-node").ok();
    let launch = || {
        let (stopper, enclave) = (Stopper::start(before_exit)?, platform.enter()?);
        if enclave.settings == KEEPER_SETTINGS {
            return Ok(keeper::run(enclave.credentials).map(|()| None)?);
        }
        run(make_hook(&enclave)?, enclave, stopper).map(Some)
    };
    let exit = match launch() {
        Ok(None) => ExitCode::SUCCESS,
        Ok(Some(ExitReason::MakesWay)) => {
            tracing::warn!("the cell has lost its majority, so the node starts again to resume");
            stop_with(EXIT_REPLACED.into())
        }
        Ok(Some(ExitReason::NotNeeded)) => {
            tracing::info!("the second launch has no member to resume, and stops");
            stop_with(EXIT_REPLACED.into())
        }
        Ok(Some(ExitReason::Replaced)) => {
            tracing::warn!(
                "the cell has dropped or replaced this member; start it again to rejoin"
            );
            ExitCode::from(EXIT_REPLACED)
        }
        Ok(Some(ExitReason::MustReadAgain)) => {
            tracing::warn!("the disk has changed since its logs were read, so the offer is void");
            ExitCode::from(EXIT_READS_AGAIN)
        }
        Ok(Some(ExitReason::Halted)) => {
            tracing::warn!("an order halted this node, and its log is ready for a recovery");
            ExitCode::from(EXIT_HALTED)
        }
        Err(error) => {
            tracing::error!(%error, "the node cannot run");
            stop_with(1)
        }
    };
    logging::flush();
    exit
}

fn run(
    after_sync: AfterSync,
    enclave: Enclave,
    stopper: &'static Stopper,
) -> Result<ExitReason, LaunchFailure> {
    static LEVEL_MARK: [u8; 32] =
        tallyguard_control::settings::level_mark(tallyguard_node_core::LEVEL);
    // The supervisor looks for it in the image.
    std::hint::black_box(&LEVEL_MARK);
    let Enclave { credentials, settings, dir } = enclave;
    let Settings { start, listen, peers, left_under_0_4 } = serde_json::from_slice(&settings)?;
    if peers.len() > MAX_PEER_ADDRESSES {
        return Err(LaunchFailure::TooManyPeers(peers.len()));
    }
    let credentials = Arc::new(credentials);
    let lock = disk::lock(&dir, matches!(start, StartMode::Second(_)))?;
    let lack_of_room = match &start {
        StartMode::Found => check_writable(&dir).map(|()| None)?,
        // Meanwhile it answers for any member that is parked here.
        StartMode::Join(_) | StartMode::Second(_) => lack_of_room(&dir)?,
        // Its logs may be the ones that the recovery needs.
        StartMode::Recover(_) => {
            if let Err(why) = check_writable(&dir) {
                tracing::warn!(%why, "the node can only offer its logs");
            }
            None
        }
    };
    let (mut later, mut checkpoint, mut cache) = (Vec::new(), None, None);
    let mut files_read = None;
    let start = match start {
        StartMode::Found => Start::Found,
        StartMode::Join(charter) => {
            let cell = charter.certificate.unverified();
            (checkpoint, cache) =
                stored_logs::read_cache(&dir, &credentials.sealing_key, cell).unzip();
            Start::Join(*charter)
        }
        StartMode::Second(charter) => {
            tracing::info!("the cell needs both of this seat's voters, so a second launch starts");
            Start::Second(*charter)
        }
        StartMode::Recover(old) => {
            let (me, cell) = (credentials.identity().key.member_id(), old.certificate.unverified());
            files_read = Some(LogFiles::list(dir.clone(), cell, me)?);
            let mut logs = crate::read_logs(&dir, &credentials.sealing_key, cell)?;
            stored_logs::doubt_copies(&dir, &credentials, cell, &mut logs);
            if left_under_0_4 {
                stored_logs::doubt_those_without_marks(&mut logs);
            }
            stored_logs::claim_own(&dir, &credentials, cell, &logs);
            later = stored_logs::later_identities(&dir, cell)?;
            Start::Recover { old: *old, logs }
        }
    };
    let node = Node::new(credentials.clone(), start, Secret::random())?
        .with_cache(cache)
        .with_later_identities(later)
        .with_configured_seats(peers.len() + 1);
    let (sizes, [client, peer, monitoring]) = (sizes()?, open_ports(listen)?);
    let copies = [client.try_clone()?, peer.try_clone()?, monitoring.try_clone()?];
    stopper.listeners.set(copies).expect("a process runs one node");

    let inbox = MailboxReceiver::new()?;
    let mailbox = &inbox.mailbox;
    let core = mailbox.clone();
    let (reporter, metrics) = Reporter::start(monitoring, node.status())?;
    let route = credentials.identity().manifest.origin.lineage().route();
    CoreLoop {
        reporter,
        keeper: KeeperSide::new(mailbox.clone(), checkpoint),
        gate: &stopper.gate,
        io_threads: IoThreads::start(client, route, sizes, mailbox, &metrics)?,
        log_watch: files_read.map(|files| files.watch(mailbox.clone())).transpose()?,
        disk: NodeDisk::start(
            (dir, lock),
            lack_of_room,
            &credentials,
            after_sync,
            mailbox.clone(),
            metrics.clone(),
        )?,
        peers: Peers::new(move || core.post(Input::Coded)),
        peer_port: Some(PeerPort { listener: peer, addresses: peers }),
        migration_sender: MigrationSender::new(mailbox.clone()),
        admin_queue: AdminQueue::new(),
        certificate: None,
        has_served: false,
        started: Instant::now(),
        last_turn: Instant::now(),
        node,
        credentials,
        inbox,
        requests: Default::default(),
        metrics,
    }
    .run()
    .inspect(|reason| {
        stopper.free_ports();
        if *reason == ExitReason::Halted {
            stopper.exit_if_signalled()
        }
    })
    .map_err(LaunchFailure::from)
}

/// Opens the client, peer and metrics ports, and tells the host which they are.
fn open_ports(wanted: Addresses) -> Result<[TcpListener; 3], LaunchFailure> {
    let bind = |address| {
        tallyguard_daemon::bind(address).map_err(|why| LaunchFailure::Listen(address, why))
    };
    let (client, peer, metrics) = (bind(wanted.client)?, bind(wanted.peer)?, bind(wanted.metrics)?);
    let listening = Addresses {
        client: client.local_addr()?,
        peer: peer.local_addr()?,
        metrics: metrics.local_addr()?,
    };
    tracing::info!(
        client = %listening.client,
        peer = %listening.peer,
        metrics = %listening.metrics,
        "listening"
    );
    writeln!(
        io::stdout(),
        "{}",
        serde_json::to_string(&Listening {
            listening,
            voids_old_logs: true,
            awaits_keeper: true,
            heeds_path: true,
            learns_addresses: true,
            parks: true
        })?
    )?;
    Ok([client, peer, metrics])
}

fn sizes() -> Result<Sizes, LaunchFailure> {
    let files = tallyguard_daemon::raise_file_limit()?;
    if files < MIN_FILES {
        return Err(LaunchFailure::FileLimit(files));
    }
    let cores = std::thread::available_parallelism()?.get();
    Ok(Sizes {
        io_threads: (cores / 4).clamp(1, 3),
        handshake_threads: (cores / 2).clamp(1, 3),
        links: (files - RESERVED_FILES).min(MAX_CLIENT_LINKS) as usize,
    })
}
