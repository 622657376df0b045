//! A client's side: it checks who answers, and then lends its key to local connections.

use crate::connection_threads::accept_for_ever;
use crate::opening::{GateRequest, parse_status, read_head};
use crate::tunnel::{PIECE, flush_on_close, pass_requests, reset_on_close};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_channel::rustls::ClientConfig;
use tallyguard_channel::{ChannelError, KeyPin, TlsIdentity, Trust, attest};
use tallyguard_io::Endpoint;
use tokio::io::{AsyncWrite, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const DRAIN_PATIENCE: Duration = Duration::from_secs(1);
/// How often it knocks at each other host. A standby refuses that until it has taken over.
const KNOCK_PAUSE: Duration = Duration::from_millis(100);
const LOOKUP_CHECK_PAUSE: Duration = Duration::from_millis(5);

/// It is called for each new launch, so that the latest floors and revocations count.
pub type TrustLoader = Box<dyn Fn() -> Result<Trust, ChannelError> + Send + Sync>;

pub struct GateClient {
    /// Each is `HOST:PORT`.
    addresses: Vec<String>,
    trust: TrustLoader,
    key: TlsIdentity,
    timeout: Duration,
    /// The launch that was last shown to own the volume.
    attested: watch::Sender<Option<Arc<AttestedGate>>>,
    attesting: Mutex<()>,
    /// Each local connection has a receiver.
    joined: watch::Sender<()>,
}

struct AttestedGate {
    address: String,
    launch: KeyPin,
    /// It admits that launch's key alone.
    tls: Arc<ClientConfig>,
}

impl GateClient {
    /// It uses whichever of `addresses` leads to the volume's owner.
    pub fn new(
        addresses: Vec<String>,
        trust: TrustLoader,
        key: TlsIdentity,
        timeout: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            addresses,
            trust,
            key,
            timeout,
            attested: watch::Sender::default(),
            attesting: Mutex::default(),
            joined: watch::Sender::default(),
        })
    }

    /// Checks that the program can be trusted, and that its gate admits this key to `port`.
    pub async fn check(self: &Arc<Self>, port: u16) -> Result<(), ChannelError> {
        let (mut stream, _) = self.open(&GateRequest::Port(port)).await?;
        stream.shutdown().await.map_err(unreachable_gate)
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
        let watch = |address: &String| self.clone().watch_for_successors(address.clone());
        let _watches = JoinSet::from_iter(self.addresses.iter().map(watch));
        reset_on_close(&listener)?;
        accept_for_ever(listener, move |local| self.clone().join(local, port, warn)).await
    }

    /// Gives the local connections a while to take the last replies of a launch that has ended.
    pub async fn drain(&self) {
        let _ = timeout(DRAIN_PATIENCE, self.joined.closed()).await;
    }

    /// Copies the program's output to `to`, until its launch ends.
    pub async fn follow_output(
        self: &Arc<Self>,
        mut to: impl AsyncWrite + Unpin,
    ) -> Result<(), ChannelError> {
        let (mut output, _) = self.open(&GateRequest::Output).await?;
        tokio::io::copy(&mut output, &mut to).await.map(drop).map_err(unreachable_gate)
    }

    async fn join(
        self: Arc<Self>,
        mut local: TcpStream,
        port: u16,
        warn: fn(&ChannelError),
    ) -> io::Result<()> {
        let _counted = self.joined.subscribe();
        // It may have connected before the listener was told.
        reset_on_close(&local)?;
        local.set_nodelay(true)?;
        let opened = self.open(&GateRequest::Port(port)).await.inspect_err(warn);
        let (stream, gate) = opened.map_err(io::Error::other)?;
        let ((requests, mut client), (replies, far)) = (local.split(), tokio::io::split(stream));
        let (inward, lost) = pass_requests(requests, far);
        let outward = async {
            copy_buf(&mut BufReader::with_capacity(PIECE, replies), &mut client).await?;
            client.shutdown().await?;
            flush_on_close(client.as_ref())?;
            lost.check_at_the_end().await
        };
        let joined = self.while_it_owns(&gate, async { tokio::try_join!(inward, outward) }).await;
        joined.map(drop).or_else(|_| reset_on_close(&local))
    }

    /// An owner that is dead, frozen or cut off says nothing of its end, so only its successor can.
    async fn watch_for_successors(self: Arc<Self>, address: String) {
        let mut attested = self.attested.subscribe();
        let is_elsewhere = |it: &Option<Arc<AttestedGate>>| {
            it.as_ref().is_some_and(|known| known.address != address)
        };
        while let Ok(known) = attested.wait_for(is_elsewhere).await.map(|it| it.clone()) {
            if let Ok(Ok(_)) = timeout(self.timeout, dial(&address)).await {
                let (client, address) = (self.clone(), address.clone());
                let found = tokio::task::spawn_blocking(move || client.attest_at(address)).await;
                let is_new = |it: &AttestedGate| known.iter().all(|old| old.launch != it.launch);
                if let Some(successor) = found.ok().and_then(Result::ok).filter(is_new) {
                    self.adopt(successor, &known);
                }
            }
            sleep(KNOCK_PAUSE).await;
        }
    }

    /// A quote shows a launch to be later only than one that was known `before` it was asked for.
    fn adopt(&self, found: AttestedGate, before: &Option<Arc<AttestedGate>>) {
        self.attested.send_if_modified(|known| {
            let is_later = is_same(known, before);
            if is_later {
                *known = Some(found.into());
            }
            is_later
        });
    }

    async fn while_it_owns<T>(
        &self,
        gate: &AttestedGate,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut attested = self.attested.subscribe();
        let replaced = attested.wait_for(|it| it.iter().any(|known| known.launch != gate.launch));
        tokio::select! {
            biased;
            done = work => done,
            _ = replaced => Err(io::Error::other("another launch has taken over")),
        }
    }

    async fn open(
        self: &Arc<Self>,
        request: &GateRequest,
    ) -> Result<(TlsStream<TcpStream>, Arc<AttestedGate>), ChannelError> {
        let known = self.attested.borrow().clone();
        if let Some(gate) = &known {
            match self.open_at(gate, request).await {
                Err(ChannelError::NoQuote(_)) => {}
                outcome => return Ok((outcome?, gate.clone())),
            }
        }
        // Connections that find the same launch gone share one attestation.
        let mut attested = self.attested.subscribe();
        tokio::select! {
            biased;
            _ = attested.wait_for(|it| !is_same(it, &known)) => {}
            found = self.attest_again(&known) => found?,
        }
        let gate = self.attested.borrow().clone().expect("one has just been attested");
        Ok((self.open_at(&gate, request).await?, gate))
    }

    async fn attest_again(
        self: &Arc<Self>,
        gone: &Option<Arc<AttestedGate>>,
    ) -> Result<(), ChannelError> {
        let _turn = self.attesting.lock().await;
        let mut attempts = JoinSet::new();
        for address in self.addresses.clone() {
            let client = self.clone();
            attempts.spawn_blocking(move || client.attest_at(address));
        }
        let mut failure = ChannelError::BadArgument("no gate's address was given".into());
        while let Some(attempt) = attempts.join_next().await {
            match attempt.expect("attesting does not panic") {
                Ok(gate) => {
                    self.adopt(gate, gone);
                    return Ok(());
                }
                // An impostor is worse news than a gate that is down.
                Err(_) if matches!(failure, ChannelError::Untrusted(_)) => {}
                Err(why) => failure = why,
            }
        }
        Err(failure)
    }

    fn attest_at(&self, address: String) -> Result<AttestedGate, ChannelError> {
        let server = attest(&format!("https://{address}"), &(self.trust)()?, self.timeout)?;
        let tls = server.client_config(Some(&self.key)).into();
        Ok(AttestedGate { address, launch: server.pin, tls })
    }

    async fn open_at(
        &self,
        gate: &AttestedGate,
        request: &GateRequest,
    ) -> Result<TlsStream<TcpStream>, ChannelError> {
        let opening = async {
            let socket = dial(&gate.address).await?;
            socket.set_nodelay(true)?;
            let name = socket.peer_addr()?.ip().into();
            let mut stream = TlsConnector::from(gate.tls.clone()).connect(name, socket).await?;
            stream.write_all(request.head().as_bytes()).await?;
            stream.flush().await?;
            io::Result::Ok((parse_status(&read_head(&mut stream).await?), stream))
        };
        let opening = self.while_it_owns(gate, opening);
        let opened = timeout(self.timeout, opening).await.unwrap_or_else(|late| Err(late.into()));
        let why = match (opened.map_err(unreachable_gate)?, request) {
            ((Some(200), stream), _) => return Ok(stream),
            ((Some(403), _), _) => format!("its manifest names no caller {}", self.key.pin()),
            ((Some(404), _), GateRequest::Port(port)) => format!("it does not publish port {port}"),
            _ => "it was not launched with a mounted directory".into(),
        };
        Err(ChannelError::BadArgument(format!("the program refused the connection: {why}")))
    }
}

/// It waits for no name server, but turns to a new address as soon as one has come. After a failure, an
/// attestation waits for that.
async fn dial(address: &str) -> io::Result<TcpStream> {
    let name = Endpoint::new(address)?;
    let former = name.refresh().known();
    let has_moved = async {
        while name.is_looking() {
            sleep(LOOKUP_CHECK_PAUSE).await;
        }
        name.known() != former
    };
    tokio::select! {
        socket = TcpStream::connect(&*former) => socket,
        true = has_moved => TcpStream::connect(&*name.known()).await,
    }
}

fn is_same(one: &Option<Arc<AttestedGate>>, other: &Option<Arc<AttestedGate>>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

fn unreachable_gate(why: io::Error) -> ChannelError {
    ChannelError::NoQuote(format!("the connection to its gate failed: {why}"))
}
