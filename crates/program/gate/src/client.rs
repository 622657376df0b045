//! A client's side: it checks who answers, and then lends its key to local connections.

use crate::connection_threads::accept_for_ever;
use crate::opening::{GateRequest, parse_status, read_head};
use crate::owner_search::{AttestedGate, OwnerSearch, TrustLoader, dial, unreachable_gate};
use crate::room::{ConnectionRoom, NewCaller, limit_on_open_files};
use crate::silence::SilenceWatch;
use crate::tunnel::{PIECE, flush_on_close, pass_requests, reset_on_close};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tallyguard_channel::{ChannelError, TlsIdentity};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;

const DRAIN_PATIENCE: Duration = Duration::from_secs(1);
const IS_FULL: &str = "has as many connections as its limit on open files allows";

pub struct GateClient {
    search: Arc<OwnerSearch>,
    /// They start with the first connection, on its runtime.
    watchers: OnceLock<JoinSet<()>>,
    room: Arc<ConnectionRoom>,
    /// Each local connection has a receiver.
    joined: watch::Sender<()>,
}

/// A connection on which a gate has answered.
struct GateLink {
    stream: TlsStream<TcpStream>,
    silence: SilenceWatch,
    gate: Arc<AttestedGate>,
}

impl GateClient {
    /// It uses whichever of `addresses` leads to the volume's owner. Each is `HOST:PORT`.
    pub fn new(
        addresses: Vec<String>,
        trust: TrustLoader,
        key: TlsIdentity,
        timeout: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            search: OwnerSearch::new(addresses, trust, key, timeout),
            watchers: OnceLock::new(),
            // The rest is for finding the next launch.
            room: ConnectionRoom::new(limit_on_open_files() / 8 * 7),
            joined: watch::Sender::default(),
        })
    }

    /// Checks that the program can be trusted, and that its gate admits this key to `port`.
    pub async fn check(self: &Arc<Self>, port: u16) -> Result<(), ChannelError> {
        self.open(&GateRequest::Port(port)).await?.stream.shutdown().await.map_err(unreachable_gate)
    }

    /// Joins each connection to the program's `port`, for ever, and tells `warn` of any that it cannot.
    ///
    /// It resets the connections to a launch once another has taken over.
    pub async fn forward(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        port: u16,
        warn: fn(&ChannelError),
    ) -> io::Result<()> {
        reset_on_close(&listener)?;
        // The threads that relay connections should not carry the watchers too.
        self.start_watching();
        let room = self.room.clone();
        let join = move |local, arrival| self.clone().join(local, arrival, port, warn);
        accept_for_ever(listener, &room, join).await
    }

    /// Gives the local connections a while to take the last replies of a launch that has ended.
    pub async fn drain(&self) {
        let _ = timeout(DRAIN_PATIENCE, self.joined.closed()).await;
    }

    /// Copies the program's output to `to`, until its launch ends or is replaced.
    pub async fn follow_output(
        self: &Arc<Self>,
        mut to: impl AsyncWrite + Unpin,
    ) -> Result<(), ChannelError> {
        let GateLink { mut stream, gate, .. } = self.open(&GateRequest::Output).await?;
        let mut buffer = vec![0; PIECE];
        let copy = async {
            // Only a wait for the launch is cut short, so a slow reader gets all that has come.
            while let length @ 1.. =
                self.search.while_it_owns(&gate, stream.read(&mut buffer)).await?
            {
                to.write_all(&buffer[..length]).await?;
                to.flush().await?;
            }
            Ok(())
        };
        copy.await.map_err(unreachable_gate)
    }

    fn start_watching(&self) {
        self.watchers.get_or_init(|| self.search.start_watchers());
    }

    async fn join(
        self: Arc<Self>,
        mut local: TcpStream,
        arrival: NewCaller,
        port: u16,
        warn: fn(&ChannelError),
    ) -> io::Result<()> {
        let _counted = self.joined.subscribe();
        // It may have connected before the listener was told.
        reset_on_close(&local)?;
        local.set_nodelay(true)?;
        let is_full = || ChannelError::BadArgument(format!("the proxy {IS_FULL}"));
        let place = arrival.lasting_place().ok_or_else(is_full);
        let _place = place.inspect_err(warn).map_err(io::Error::other)?;
        drop(arrival);
        let opened = self.open(&GateRequest::Port(port)).await.inspect_err(warn);
        let GateLink { stream, silence, gate } = opened.map_err(io::Error::other)?;
        let local_silence = SilenceWatch::on(&local)?;
        let ((requests, mut client), (replies, far)) = (local.split(), tokio::io::split(stream));
        let (inward, lost) = pass_requests(requests, far);
        let mut replies = BufReader::with_capacity(PIECE, replies);
        let outward = async {
            copy_buf(&mut replies, &mut client).await?;
            client.shutdown().await?;
            flush_on_close(client.as_ref())?;
            lost.check_at_the_end().await
        };
        let joined =
            local_silence.during(silence.during(async { tokio::try_join!(inward, outward) }));
        self.search.while_it_owns(&gate, joined).await.map(drop).or_else(|_| reset_on_close(&local))
    }

    async fn open(&self, request: &GateRequest) -> Result<GateLink, ChannelError> {
        self.start_watching();
        let known = self.search.known();
        let first = match &known {
            Some(gate) => self.ask(gate.clone(), request).await.ok(),
            None => None,
        };
        let (status, link) = match first {
            Some(answer) => answer,
            None => {
                let gate = self.search.owner_after(&known).await?;
                self.ask(gate, request).await.map_err(unreachable_gate)?
            }
        };
        let why = match (status, request) {
            (Some(200), _) => return Ok(link),
            (Some(503), _) => {
                return Err(unreachable_gate(io::Error::other(format!("it {IS_FULL}"))));
            }
            (Some(403), _) => format!("its manifest names no caller {}", self.search.key.pin()),
            (Some(404), GateRequest::Port(port)) => format!("it does not publish port {port}"),
            _ => "it was not launched with a mounted directory".into(),
        };
        Err(ChannelError::BadArgument(format!("the program refused the connection: {why}")))
    }

    /// Returns the status of the answer.
    async fn ask(
        &self,
        gate: Arc<AttestedGate>,
        request: &GateRequest,
    ) -> io::Result<(Option<u16>, GateLink)> {
        let opening = async {
            let socket = dial(&gate.address).await?;
            let silence = SilenceWatch::on(&socket)?;
            let mut stream = gate.greet(socket).await?;
            stream.write_all(request.head().as_bytes()).await?;
            stream.flush().await?;
            let status = parse_status(&read_head(&mut stream).await?);
            Ok((status, GateLink { stream, silence, gate: gate.clone() }))
        };
        timeout(self.search.timeout, self.search.while_it_owns(&gate, opening)).await?
    }
}
