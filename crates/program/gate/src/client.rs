//! A client's side: it checks who answers, and then lends its key to local connections.

use crate::holding::PIECE;
use crate::opening::{GateRequest, parse_status, read_head};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_channel::rustls::ClientConfig;
use tallyguard_channel::{ChannelError, TlsIdentity, Trust, attest};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const DRAIN_PATIENCE: Duration = Duration::from_secs(1);
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// It is called for each new launch, so that the latest floors and revocations count.
pub type TrustLoader = Box<dyn Fn() -> Result<Trust, ChannelError> + Send + Sync>;

pub struct GateClient {
    /// Each is `HOST:PORT`.
    addresses: Vec<String>,
    trust: TrustLoader,
    key: TlsIdentity,
    timeout: Duration,
    attested: Mutex<Option<Arc<AttestedGate>>>,
    /// Each local connection has a receiver.
    joined: watch::Sender<()>,
}

struct AttestedGate {
    address: String,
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
            attested: Mutex::default(),
            joined: watch::Sender::default(),
        })
    }

    /// Checks that the program can be trusted, and that its gate admits this key to `port`.
    pub async fn check(self: &Arc<Self>, port: u16) -> Result<(), ChannelError> {
        let mut stream = self.open(&GateRequest::Port(port)).await?;
        stream.shutdown().await.map_err(unreachable_gate)
    }

    /// Joins each connection to the program's `port`, for ever, and tells `warn` of any that it cannot.
    pub async fn forward(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        port: u16,
        warn: fn(&ChannelError),
    ) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        loop {
            match listener.accept().await {
                Ok((local, _)) => drop(tokio::spawn(self.clone().join(local, port, warn))),
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        }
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
        let mut output = self.open(&GateRequest::Output).await?;
        tokio::io::copy(&mut output, &mut to).await.map(drop).map_err(unreachable_gate)
    }

    async fn join(
        self: Arc<Self>,
        mut local: TcpStream,
        port: u16,
        warn: fn(&ChannelError),
    ) -> io::Result<()> {
        let _counted = self.joined.subscribe();
        local.set_nodelay(true)?;
        let joined = async {
            let opened = self.open(&GateRequest::Port(port)).await.inspect_err(warn);
            let mut gate = opened.map_err(io::Error::other)?;
            tokio::io::copy_bidirectional_with_sizes(&mut local, &mut gate, PIECE, PIECE).await
        };
        joined.await.map(drop).or_else(|_| local.set_zero_linger())
    }

    async fn open(
        self: &Arc<Self>,
        request: &GateRequest,
    ) -> Result<TlsStream<TcpStream>, ChannelError> {
        let known = self.attested.lock().await.clone();
        if let Some(gate) = &known {
            match self.open_at(gate, request).await {
                Err(ChannelError::NoQuote(_)) => {}
                outcome => return outcome,
            }
        }
        self.open_at(&*self.attest_again(known).await?, request).await
    }

    /// Connections that find the same launch gone share one attestation.
    async fn attest_again(
        self: &Arc<Self>,
        gone: Option<Arc<AttestedGate>>,
    ) -> Result<Arc<AttestedGate>, ChannelError> {
        let mut attested = self.attested.lock().await;
        let is_newer = |it: &Arc<_>| !gone.as_ref().is_some_and(|gone| Arc::ptr_eq(gone, it));
        if let Some(newer) = attested.clone().filter(is_newer) {
            return Ok(newer);
        }
        *attested = None;
        let mut attempts = tokio::task::JoinSet::new();
        for address in self.addresses.clone() {
            let client = self.clone();
            attempts.spawn_blocking(move || client.attest_at(address));
        }
        let mut failure = ChannelError::BadArgument("no gate's address was given".into());
        while let Some(attempt) = attempts.join_next().await {
            match attempt.expect("attesting does not panic") {
                Ok(gate) => return Ok(attested.insert(gate.into()).clone()),
                // An impostor is worse news than a gate that is down.
                Err(_) if matches!(failure, ChannelError::Untrusted(_)) => {}
                Err(why) => failure = why,
            }
        }
        Err(failure)
    }

    fn attest_at(&self, address: String) -> Result<AttestedGate, ChannelError> {
        let server = attest(&format!("https://{address}"), &(self.trust)()?, self.timeout)?;
        Ok(AttestedGate { address, tls: server.client_config(Some(&self.key)).into() })
    }

    async fn open_at(
        &self,
        gate: &AttestedGate,
        request: &GateRequest,
    ) -> Result<TlsStream<TcpStream>, ChannelError> {
        let opening = async {
            let socket = TcpStream::connect(&gate.address).await?;
            socket.set_nodelay(true)?;
            let name = socket.peer_addr()?.ip().into();
            let mut stream = TlsConnector::from(gate.tls.clone()).connect(name, socket).await?;
            stream.write_all(request.head().as_bytes()).await?;
            stream.flush().await?;
            io::Result::Ok((parse_status(&read_head(&mut stream).await?), stream))
        };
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

fn unreachable_gate(why: io::Error) -> ChannelError {
    ChannelError::NoQuote(format!("the connection to its gate failed: {why}"))
}
