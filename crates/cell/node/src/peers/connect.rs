//! Makes peer links, on threads that may block, and hands them to the core once attested.

use super::attest::{AttestError, Attested, Attestor};
use crate::monitor::Metrics;
use crate::threads::spawn;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};
use tallyguard_daemon::{Endpoint, contain};

/// For a connection, and for each handshake message. The kernel's own retries would be slower.
const TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
/// A node that starts dials its peers at once, so it does not wait for this.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct NewLink {
    pub stream: TcpStream,
    pub attested: Attested,
    /// If this node dialled. Dropping it makes the dialler start again.
    pub dialler: Option<Sender<()>>,
}

pub struct Connector {
    pub attestor: Attestor,
    pub metrics: Arc<Metrics>,
    pub deliver: Box<dyn Fn(NewLink) + Send + Sync>,
}

impl Connector {
    /// Accepts links, and keeps one of its own to each of `addresses`.
    pub fn start(self, listener: TcpListener, addresses: Vec<String>) -> io::Result<()> {
        let connector = Arc::new(self);
        for address in addresses {
            let (connector, address) = (connector.clone(), Endpoint::new(&address)?);
            spawn("peer dialler", move || connector.keep_dialling(&address))?;
        }
        tallyguard_daemon::serve_each("peer listener", listener, move |stream| {
            // Anyone can call, so a rejection is counted and not logged.
            if let Err(rejection) = connector.accept(stream) {
                connector.count(&rejection);
            }
        })
    }

    fn accept(&self, stream: &TcpStream) -> Result<(), AttestError> {
        let attested = self.attestor.respond(patient(stream)?)?;
        if !self.is_self(&attested) {
            (self.deliver)(NewLink { stream: stream.try_clone()?, attested, dialler: None });
        }
        Ok(())
    }

    fn keep_dialling(&self, address: &Endpoint) {
        let (mut pause, mut last_failure) = (FIRST_PAUSE, String::new());
        loop {
            match contain(|| self.dial(address)).unwrap_or(Err(AttestError::Unreadable)) {
                Ok((stream, attested)) => {
                    let ((dialler, closed), opened) = (channel(), Instant::now());
                    (self.deliver)(NewLink { stream, attested, dialler: Some(dialler) });
                    closed.recv().ok();
                    if opened.elapsed() > LONGEST_PAUSE {
                        pause = FIRST_PAUSE;
                        last_failure.clear();
                    }
                }
                Err(rejection) => {
                    self.count(&rejection);
                    let why = rejection.to_string();
                    if why != last_failure {
                        tracing::warn!(%address, why, "cannot link to a peer; still trying");
                        last_failure = why;
                    }
                }
            }
            std::thread::sleep(pause);
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    fn dial(&self, address: &Endpoint) -> Result<(TcpStream, Attested), AttestError> {
        let stream = tallyguard_daemon::connect(&address.refresh().addresses()?, TIMEOUT)?;
        let attested = self.attestor.initiate(patient(&stream)?)?;
        // The network may have misled this one dial, so it is a failure like any other.
        if self.is_self(&attested) {
            return Err(AttestError::OwnAddress);
        }
        Ok((stream, attested))
    }

    fn is_self(&self, attested: &Attested) -> bool {
        attested.peer.member == self.attestor.credentials.identity().key.member_id()
    }

    fn count(&self, rejection: &AttestError) {
        if !matches!(rejection, AttestError::Broken(_) | AttestError::OwnAddress) {
            self.metrics.peers_rejected.inc();
        }
    }
}

fn patient(stream: &TcpStream) -> io::Result<&TcpStream> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    Ok(stream)
}
