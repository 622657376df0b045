//! The gate's side of a connection.

use crate::connection_threads::accept_for_ever;
use crate::holding::{HeldPiece, relay_held};
use crate::opening::{GateRequest, answer_head, parse_opening, read_head};
use crate::output::ProgramOutput;
use crate::room::{ConnectionRoom, NewCaller};
use crate::silence::SilenceWatch;
use crate::tunnel::{flush_on_close, pass_requests, reset_on_close};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_channel::{KeyPin, ProgramChannel};
use tallyguard_files::Acks;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

/// A caller that has not said what it wants by now is cut off.
const OPENING_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client waits for a program that has not yet begun to listen.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Connects to a port of the program. It may block briefly.
pub type PortOpener = Box<dyn Fn(u16) -> io::Result<std::net::TcpStream> + Send + Sync>;

pub struct ReplyGate {
    channel: ProgramChannel,
    tls: TlsAcceptor,
    acks: Acks,
    callers: Vec<KeyPin>,
    /// The published ones, and whether the program has yet taken a connection on each.
    ports: BTreeMap<u16, AtomicBool>,
    open_port: PortOpener,
    output: Arc<ProgramOutput>,
    room: Arc<ConnectionRoom>,
    /// Each admitted connection has a receiver. It is true once the program has ended.
    admitted: watch::Sender<bool>,
}

/// A caller that may have what it has asked for.
struct AdmittedCaller {
    client: TlsStream<TcpStream>,
    request: GateRequest,
    _place: OwnedSemaphorePermit,
}

impl ReplyGate {
    /// `open_files` is the process's limit, of which it leaves the volume three eighths.
    pub fn new(
        channel: ProgramChannel,
        acks: Acks,
        callers: Vec<KeyPin>,
        (ports, open_port): (&[u16], PortOpener),
        output: Arc<ProgramOutput>,
        open_files: u64,
    ) -> Arc<Self> {
        let tls = Arc::new(channel.identity().server_config()).into();
        let ports = ports.iter().map(|&port| (port, AtomicBool::new(false))).collect();
        let (room, admitted) = (ConnectionRoom::new(open_files / 8 * 5), watch::Sender::new(false));
        Arc::new(Self { channel, tls, acks, callers, ports, open_port, output, room, admitted })
    }

    /// Takes connections for ever, unless the listener is unusable.
    pub async fn serve(self: Arc<Self>, listener: std::net::TcpListener) -> io::Result<()> {
        let room = self.room.clone();
        accept_for_ever(listener, &room, move |socket, it| self.clone().attend(socket, it)).await
    }

    /// Call it when the program has ended. It returns once every client has had its last replies.
    pub async fn drain(&self) {
        self.admitted.send_replace(true);
        self.admitted.closed().await;
    }

    async fn attend(self: Arc<Self>, socket: TcpStream, arrival: NewCaller) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let silence = SilenceWatch::on(&socket)?;
        let caller = tokio::select! {
            biased;
            caller = self.admit(socket, &arrival) => caller?,
            () = arrival.must_give_way() => None,
        };
        let Some(AdmittedCaller { mut client, request, _place }) = caller else { return Ok(()) };
        drop(arrival);
        let program_has_ended = self.admitted.subscribe();
        client.write_all(answer_head(200).as_bytes()).await?;
        client.flush().await?;
        let serving = async {
            match request {
                GateRequest::Port(port) => self.tunnel(&mut client, port, program_has_ended).await,
                _ => self.output.relay_held(&mut client).await,
            }
        };
        silence.during(serving).await
    }

    /// It answers any other caller itself.
    async fn admit(
        &self,
        socket: TcpStream,
        arrival: &NewCaller,
    ) -> io::Result<Option<AdmittedCaller>> {
        let opening = async {
            let mut client = self.tls.accept(socket).await?;
            io::Result::Ok((parse_opening(&read_head(&mut client).await?), client))
        };
        let (request, mut client) = timeout(OPENING_TIMEOUT, opening).await??;
        let key = client.get_ref().1.peer_certificates().and_then(|it| KeyPin::of(it.first()?));
        let (status, body) = match request {
            None => (400, String::new()),
            Some(GateRequest::Quote(path)) => match self.channel.quote(&path).await {
                Ok(quote) => (200, quote),
                Err(tallyguard_sdk::Error::BadRequest(_)) => (400, String::new()),
                Err(_) => (503, String::new()),
            },
            Some(_) if !key.is_some_and(|key| self.callers.contains(&key)) => (403, String::new()),
            Some(GateRequest::Port(port)) if !self.ports.contains_key(&port) => {
                (404, String::new())
            }
            Some(request) => match arrival.lasting_place() {
                Some(_place) => return Ok(Some(AdmittedCaller { client, request, _place })),
                None => (503, String::new()),
            },
        };
        client.write_all((answer_head(status) + &body).as_bytes()).await?;
        client.shutdown().await.map(|()| None)
    }

    async fn tunnel(
        self: &Arc<Self>,
        client: impl AsyncRead + AsyncWrite,
        port: u16,
        mut has_ended: watch::Receiver<bool>,
    ) -> io::Result<()> {
        let mut program = match self.connect(port).await {
            Ok(program) => program,
            // A refusal is the program's word too.
            Err(why) => return Err(HeldPiece::new(why, &self.acks).released().await),
        };
        let ((requests, replies), (from, to)) = (tokio::io::split(client), program.split());
        let (passing, lost) = pass_requests(requests, to);
        let inward = async {
            tokio::select! {
                passed = passing => passed,
                _ = has_ended.wait_for(|&has_ended| has_ended) => Ok(()),
            }
        };
        tokio::try_join!(inward, relay_held(from, replies, lost, &self.acks))?;
        flush_on_close(&program)
    }

    async fn connect(self: &Arc<Self>, port: u16) -> io::Result<TcpStream> {
        let (has_listened, deadline) = (&self.ports[&port], Instant::now() + STARTUP_TIMEOUT);
        loop {
            let gate = self.clone();
            match tokio::task::spawn_blocking(move || (gate.open_port)(port)).await? {
                Err(why)
                    if why.kind() == ErrorKind::ConnectionRefused
                        && !has_listened.load(Ordering::Relaxed)
                        && !*self.admitted.borrow()
                        && Instant::now() < deadline =>
                {
                    sleep(RETRY_PAUSE).await;
                }
                opened => {
                    let program = opened?;
                    has_listened.store(true, Ordering::Relaxed);
                    program.set_nonblocking(true)?;
                    reset_on_close(&program)?;
                    program.set_nodelay(true)?;
                    return TcpStream::from_std(program);
                }
            }
        }
    }
}
