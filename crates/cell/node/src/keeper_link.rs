//! The attested link between a node and a keeper. Each message is one Noise message, after its length.

use crate::peers::attest::{AttestError, Attested, LinkTerms};
use crate::threads::lock;
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::TransportState;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Mutex;
use tallyguard_enclave::channel;
use tallyguard_node_core::AttestedPeer;
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::wire::KEEPER_LINK;

/// It names no cell, since a keeper outlives recoveries.
const PROLOGUE: &[u8] = b"tallyguard keeper link 1";
const LENGTH_LEN: usize = size_of::<u16>();
const MAX_MESSAGE: usize = u16::MAX as usize;

pub struct KeeperLink {
    pub peer: AttestedPeer,
    stream: UnixStream,
    cipher: Mutex<LinkCipher>,
}

/// Its buffers are made ahead, since a stopping node cannot allocate.
struct LinkCipher {
    noise: TransportState,
    plain: Vec<u8>,
    sealed: Vec<u8>,
}

impl KeeperLink {
    pub fn initiate(credentials: &Credentials, stream: UnixStream) -> Result<Self, AttestError> {
        Self::new(terms(credentials).initiate(&stream), stream)
    }

    pub fn respond(credentials: &Credentials, stream: UnixStream) -> Result<Self, AttestError> {
        Self::new(terms(credentials).respond(&stream), stream)
    }

    fn new(met: Result<Attested, AttestError>, stream: UnixStream) -> Result<Self, AttestError> {
        // The host has a copy of the socket, and makes another link once this one is shut.
        let Attested { peer, noise } =
            met.inspect_err(|_| drop(stream.shutdown(Shutdown::Both)))?;
        let (plain, sealed) = (Vec::with_capacity(MAX_MESSAGE), vec![0; LENGTH_LEN + MAX_MESSAGE]);
        Ok(Self { peer, stream, cipher: Mutex::new(LinkCipher { noise, plain, sealed }) })
    }

    /// It never waits. If the other end has let the socket fill, the link is closed.
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let LinkCipher { noise, plain, sealed } = &mut *lock(&self.cipher);
        plain.clear();
        KEEPER_LINK.encode_into(message, plain);
        let length = noise.write_message(plain, &mut sealed[LENGTH_LEN..]);
        let length = length.map_err(|_| ErrorKind::InvalidInput)?;
        sealed[..LENGTH_LEN].copy_from_slice(&(length as u16).to_le_bytes());
        let whole = &sealed[..LENGTH_LEN + length];
        match rustix::net::send(&self.stream, whole, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
            Ok(sent) if sent == whole.len() => Ok(()),
            failed => {
                self.close();
                Err(failed.map_or_else(io::Error::from, |_| ErrorKind::WouldBlock.into()))
            }
        }
    }

    /// Passes on each message until the link breaks, and then closes it.
    pub fn receive_all<T: DeserializeOwned>(&self, take: impl FnMut(T)) {
        std::iter::from_fn(|| self.receive()).for_each(take);
        self.close();
    }

    fn receive<T: DeserializeOwned>(&self) -> Option<T> {
        let mut length = [0; LENGTH_LEN];
        (&self.stream).read_exact(&mut length).ok()?;
        let mut sealed = vec![0; u16::from_le_bytes(length).into()];
        (&self.stream).read_exact(&mut sealed).ok()?;
        let mut plain = vec![0; sealed.len()];
        let length = lock(&self.cipher).noise.read_message(&sealed, &mut plain).ok()?;
        KEEPER_LINK.decode(&plain[..length]).ok()
    }

    pub fn is_open(&self) -> bool {
        !channel::has_hung_up(&self.stream)
    }

    pub fn close(&self) {
        self.stream.shutdown(Shutdown::Both).ok();
    }
}

fn terms(credentials: &Credentials) -> LinkTerms<'_> {
    LinkTerms { credentials, prologue: PROLOGUE.into(), format: KEEPER_LINK }
}
