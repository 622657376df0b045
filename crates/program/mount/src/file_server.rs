//! The enclave. Nothing that it tells the host depends on what the program has said.

use crate::enclosure_link::EnclosureLink;
use crate::orders::EnclosureOrder;
use crate::plan::{MountArgs, MountPlan};
use serde_json::json;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tallyguard_channel::ProgramChannel;
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::Enclosed;
use tallyguard_files::{CommitPace, FileSystem, FuseServer};
use tallyguard_gate::{ProgramOutput, ReplyGate, limit_on_open_files};
use tallyguard_sdk::{Error, SharedPort, Volume, setting};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

/// The setting that holds the program back until a client follows its output, if it is `true`.
pub const AWAIT_READER: &str = "tallyguard.await-reader";
/// How long clients get to take their last replies, and the host to take the last line.
const PARTING_PATIENCE: Duration = Duration::from_secs(5);
const UNASKED_END: &str = "note: the program has ended, well or badly. Only a client may read its \
                           output: use `run --show-output` or `proxy --output`";
/// The gate has its own for connections.
const THREADS: usize = 2;

pub fn main() -> ! {
    // Unwinding would drop a reply to the kernel, and so fail one of the program's calls.
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        exit(Err(io::Error::other(format!("the file server has a bug at {place}")).into()))
    }));
    exit(boot().and_then(|server| {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
        // Dropping the runtime would wait for its blocked threads.
        exit(runtime.block_on(server.serve()))
    }))
}

/// Ends the gate and the file system at one stroke.
pub fn exit(outcome: Result<(), Error>) -> ! {
    let Err(error) = outcome else { std::process::exit(0) };
    let line = json!({"ok": false, "error": error.code(), "message": error.to_string()});
    let _ = tell_host(io::stdout(), line).recv_timeout(PARTING_PATIENCE);
    std::process::exit(error.code().exit_code().into())
}

/// A host that does not read holds nothing up. The result is disconnected once the line is out.
fn tell_host(mut to: impl Write + Send + 'static, line: impl Display) -> mpsc::Receiver<()> {
    let ((printing, printed), line) = (mpsc::channel(), format!("{line}\n"));
    let _ = std::thread::Builder::new().spawn(move || {
        let _ = to.write_all(line.as_bytes());
        drop(printing);
    });
    printed
}

struct FileServer {
    volume: Volume,
    files: Arc<FileSystem>,
    output: Arc<ProgramOutput>,
    gate: Arc<ReplyGate>,
    port: SharedPort,
    inside: Arc<EnclosureLink>,
    awaits_reader: bool,
}

/// Checks all that it can before its claim, so that a mistake fences nobody.
fn boot() -> Result<FileServer, Error> {
    let (Enclosed { user }, [fuse, inside, read_ahead]) = channel::receive(io::stdin())?;
    let enclave = tallyguard_sdk::enter()?;
    let args = MountArgs::parse(&Vec::from_iter(std::env::args().skip(1)));
    let MountArgs { pack, callers } = args.map_err(Error::BadLaunch)?;
    let plan = MountPlan::read(&pack)?;
    let missing =
        || Error::BadLaunch("say where the gate listens, with --set listen=IP:PORT".into());
    let address: SocketAddr = setting(&enclave, "listen")?.ok_or_else(missing)?;
    let port = SharedPort::bind(address)
        .map_err(|why| Error::BadLaunch(format!("cannot serve on {address}: {why}")))?;
    let awaits_reader = setting(&enclave, AWAIT_READER)?.unwrap_or(false);

    let volume = pollster::block_on(tallyguard_sdk::open_in(enclave))?;
    let files = Arc::new(FileSystem::open(volume.clone(), CommitPace::default())?);
    // If the device were closed before this process ends, the program's calls would fail.
    std::mem::forget(fuse.try_clone()?);
    let inside = Arc::new(EnclosureLink::new(inside));
    let link = inside.clone();
    let read_call = Box::new(move |thread, offset| link.read_write(thread, offset));
    let server = FuseServer::new(files.clone(), user, read_call);
    std::thread::Builder::new().spawn(move || server.serve(fuse, read_ahead.into()))?;

    let output = Arc::new(ProgramOutput::open(files.clone()));
    let (channel, link) = (ProgramChannel::new(&volume, "")?, inside.clone());
    let ports = (&plan.ports[..], Box::new(move |port| link.connect(port)) as _);
    let gate = ReplyGate::new(
        channel,
        files.acks(),
        callers,
        ports,
        output.clone(),
        limit_on_open_files(),
    );
    Ok(FileServer { volume, files, output, gate, port, inside, awaits_reader })
}

impl FileServer {
    async fn serve(self) -> Result<(), Error> {
        let Self { volume, files, output, gate, port, inside, awaits_reader } = self;
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let listeners = port.listen_all()?;
        let url = format!("https://{}", listeners[0].local_addr()?);
        for listener in listeners {
            tokio::spawn(gate.clone().serve(listener));
        }
        let greeting =
            json!({"ok": true, "counter": volume.epoch(), "pid": std::process::id(), "url": url});
        let greeted = tell_host(io::stdout(), greeting);
        let mut is_end_expected = awaits_reader;

        let program = async {
            if awaits_reader {
                output.has_a_reader().await;
            }
            let (printed, kept) = (inside.start()?, output.clone());
            let mut keeping = spawn_blocking(move || keep_output(printed, &kept));
            loop {
                let order = tokio::select! {
                    kept = &mut keeping => return kept.expect("a panic exits"),
                    _ = terminate.recv() => EnclosureOrder::Terminate,
                    _ = interrupt.recv() => EnclosureOrder::Interrupt,
                };
                is_end_expected = true;
                // It fails only if the program has ended.
                let _ = inside.tell(&order);
            }
        };
        let (acks, watched) = (files.acks(), files.acks());
        let whole_run = async {
            program.await?;
            // The time that their replies wait for the mesh does not count against the clients.
            for acks in std::iter::repeat_n(acks, PARTING_PATIENCE.as_secs() as usize) {
                spawn_blocking(move || acks.wait()).await.expect("a panic exits")?;
                if tokio::time::timeout(Duration::from_secs(1), gate.drain()).await.is_ok() {
                    break;
                }
            }
            Ok(())
        };
        let outcome = tokio::select! {
            outcome = whole_run => outcome,
            why = volume.ended() => Err(why),
            why = spawn_blocking(move || watched.ended()) => Err(why.expect("a panic exits")),
        };
        let _ = greeted.recv_timeout(PARTING_PATIENCE);
        if let Err(why) = outcome {
            // Memory may have the last sound copy. A closed volume releases no further reply.
            let _ = volume.close().await;
            return Err(why);
        }
        if !is_end_expected {
            let _ = tell_host(io::stderr(), UNASKED_END).recv_timeout(PARTING_PATIENCE);
        }
        volume.close().await
    }
}

/// Returns once every process of the enclosure has closed its output, which the first does last.
fn keep_output(mut printed: File, output: &ProgramOutput) -> Result<(), Error> {
    let mut buffer = vec![0; 32 << 10];
    loop {
        match printed.read(&mut buffer) {
            Ok(0) => break,
            Ok(length) => output.append(&buffer[..length])?,
            Err(why) if why.kind() == io::ErrorKind::Interrupted => {}
            Err(why) => return Err(why.into()),
        }
    }
    output.complete();
    Ok(())
}
