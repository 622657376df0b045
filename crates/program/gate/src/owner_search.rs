//! Which launch owns the volume, as far as a client can tell.
//!
//! An owner that is dead, frozen or cut off says nothing of its end, so only its successor can. One watcher for each
//! address does all the attesting, and connections only wait for its news. So a silent address holds up no other.

use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_channel::rustls::ClientConfig;
use tallyguard_channel::{ChannelError, KeyPin, TlsIdentity, Trust, attest};
use tallyguard_io::Endpoint;
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// After a look that nobody has answered. A standby refuses each until it has taken over.
const KNOCK_PAUSE: Duration = Duration::from_millis(100);
/// After any other, and from the start of one that hangs.
const LOOK_PAUSE: Duration = Duration::from_secs(1);
/// At one address. A long timeout spreads them out.
const MOST_HANGING_LOOKS: u32 = 64;
const LOOKUP_CHECK_PAUSE: Duration = Duration::from_millis(5);

/// It is called for each new launch, so that the latest floors and revocations count.
pub type TrustLoader = Box<dyn Fn() -> Result<Trust, ChannelError> + Send + Sync>;

pub(crate) type KnownOwner = Option<Arc<AttestedGate>>;

pub(crate) struct AttestedGate {
    pub address: String,
    launch: KeyPin,
    /// It admits that launch's key alone.
    tls: Arc<ClientConfig>,
}

pub(crate) struct OwnerSearch {
    /// Each is `HOST:PORT`.
    addresses: Vec<String>,
    trust: TrustLoader,
    pub key: TlsIdentity,
    pub timeout: Duration,
    /// The launch that was last shown to own the volume.
    owner: watch::Sender<KnownOwner>,
    /// The latest for each address. Each connection that waits for an owner has a receiver.
    failures: watch::Sender<Vec<Option<FailedLook>>>,
    /// It changes when a connection begins to wait.
    asked: watch::Sender<()>,
}

#[derive(Clone)]
struct FailedLook {
    began: Instant,
    why: ChannelError,
}

impl OwnerSearch {
    pub fn new(
        addresses: Vec<String>,
        trust: TrustLoader,
        key: TlsIdentity,
        timeout: Duration,
    ) -> Arc<Self> {
        let failures = watch::Sender::new(vec![None; addresses.len()]);
        let (owner, asked) = Default::default();
        Arc::new(Self { addresses, trust, key, timeout, owner, failures, asked })
    }

    /// Nothing is found without them.
    pub fn start_watchers(self: &Arc<Self>) -> JoinSet<()> {
        let watch = |at| self.clone().watch(at, self.asked.subscribe());
        JoinSet::from_iter((0..self.addresses.len()).map(watch))
    }

    pub fn known(&self) -> KnownOwner {
        self.owner.borrow().clone()
    }

    /// A launch that has been attested since `gone` was. It fails once a later look at every address has.
    pub async fn owner_after(&self, gone: &KnownOwner) -> Result<Arc<AttestedGate>, ChannelError> {
        let (mut owner, mut failures) = (self.owner.subscribe(), self.failures.subscribe());
        let asked = Instant::now();
        self.asked.send_replace(());
        let is_later = |it: &Option<FailedLook>| it.as_ref().is_some_and(|it| it.began >= asked);
        tokio::select! {
            biased;
            Ok(found) = owner.wait_for(|it| !is_same(it, gone)) => {
                Ok(found.clone().expect("an owner is never forgotten"))
            }
            Ok(all) = failures.wait_for(|all| all.iter().all(is_later)) => {
                // An impostor is worse news than a gate that is down.
                let worst = all.iter().flatten().map(|it| &it.why);
                let worst = worst.max_by_key(|why| matches!(why, ChannelError::Untrusted(_)));
                let none = || ChannelError::BadArgument("no gate's address was given".into());
                Err(worst.cloned().unwrap_or_else(none))
            }
        }
    }

    pub async fn while_it_owns<T>(
        &self,
        gate: &AttestedGate,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut owner = self.owner.subscribe();
        let replaced = owner.wait_for(|it| it.iter().any(|known| known.launch != gate.launch));
        tokio::select! {
            biased;
            done = work => done,
            _ = replaced => Err(io::Error::other("another launch has taken over")),
        }
    }

    /// A look that hangs is left to its timeout, since the link may only be slow. The next begins beside it.
    async fn watch(self: Arc<Self>, at: usize, mut asked: watch::Receiver<()>) {
        let mut looks = JoinSet::new();
        let patience = LOOK_PAUSE.max(self.timeout / MOST_HANGING_LOOKS);
        // Until a connection has asked, there is no launch to watch.
        let _ = asked.changed().await;
        loop {
            asked.mark_unchanged();
            let ((tell, told), search) = (oneshot::channel(), self.clone());
            looks.spawn(async move { tell.send(search.look(at).await) });
            if let Ok(Ok(pause)) = timeout(patience, told).await {
                let _ = timeout(pause, asked.changed()).await;
            }
            while looks.try_join_next().is_some() {}
        }
    }

    /// Returns the pause before the next. A quote costs a round of the mesh, so unless a connection waits, it first
    /// sees by a handshake whether another launch answers.
    async fn look(self: Arc<Self>, at: usize) -> Duration {
        let (began, known, address) = (Instant::now(), self.known(), &self.addresses[at]);
        let is_awaited = self.failures.receiver_count() > 0;
        if !is_awaited {
            let Some(known) = &known else { return LOOK_PAUSE };
            let Ok(Ok(socket)) = timeout(self.timeout, dial(address)).await else {
                return KNOCK_PAUSE;
            };
            if !matches!(timeout(self.timeout, known.greet(socket)).await, Ok(Err(_))) {
                return LOOK_PAUSE;
            }
        }
        match self.clone().attest_at(address.clone()).await {
            Ok(found) => self.adopt(found, &known),
            Err(why) if is_awaited => {
                let is_unanswered = matches!(why, ChannelError::NoQuote(_));
                self.note_failure(at, FailedLook { began, why });
                if is_unanswered {
                    return KNOCK_PAUSE;
                }
            }
            Err(_) => {}
        }
        LOOK_PAUSE
    }

    /// It has a thread of its own, since the runtime would wait for a silent address before the process could exit.
    async fn attest_at(self: Arc<Self>, address: String) -> Result<AttestedGate, ChannelError> {
        let attest = move || {
            let server = attest(&format!("https://{address}"), &(self.trust)()?, self.timeout)?;
            let tls = server.client_config(Some(&self.key)).into();
            Ok(AttestedGate { address, launch: server.pin, tls })
        };
        let (tell, told) = oneshot::channel();
        let thread = std::thread::Builder::new().name("gate-attest".into());
        thread.spawn(move || drop(tell.send(attest()))).map_err(unreachable_gate)?;
        told.await.expect("attesting does not panic")
    }

    /// A quote shows a launch to be later only than one that was known `before` it was asked for.
    fn adopt(&self, found: AttestedGate, before: &KnownOwner) {
        let is_later = self.owner.send_if_modified(|known| {
            let is_later = is_same(known, before);
            if is_later {
                *known = Some(found.into());
            }
            is_later
        });
        if !is_later {
            // It may be the later one all the same, which only another look can show.
            self.asked.send_replace(());
        }
    }

    fn note_failure(&self, at: usize, failure: FailedLook) {
        self.failures.send_modify(|all| {
            if all[at].as_ref().is_none_or(|noted| noted.began < failure.began) {
                all[at] = Some(failure);
            }
        });
    }
}

impl AttestedGate {
    /// The handshake, which fails if any other launch answers.
    pub async fn greet(&self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let name = socket.peer_addr()?.ip().into();
        TlsConnector::from(self.tls.clone()).connect(name, socket).await
    }
}

/// It waits for no name server, but turns to a new address as soon as one has come. After a failure, an
/// attestation waits for that.
pub(crate) async fn dial(address: &str) -> io::Result<TcpStream> {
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

fn is_same(one: &KnownOwner, other: &KnownOwner) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

pub(crate) fn unreachable_gate(why: io::Error) -> ChannelError {
    ChannelError::NoQuote(format!("the connection to its gate failed: {why}"))
}
