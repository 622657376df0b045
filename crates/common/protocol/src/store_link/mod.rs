//! An attested, encrypted link to a store, over any stream of bytes. It does no I/O.
//!
//! The handshake is Noise XX, with each side's token as its payload. So neither side believes in the
//! other until that has answered a fresh key, and no recording opens a link. The dialler's first
//! message follows after one round trip.
//!
//! The stream is a run of Noise messages, each after its length in two bytes. What those decrypt to
//! is a run of the users' messages, each after its length in four.

mod peer;

pub use peer::{LinkPeer, ProgramPeer, StorePeer};

use crate::authority::Authority;
use crate::handshake::MAX_HANDSHAKE;
use crate::ids::PublicKey;
use crate::keys::Secret;
use crate::planted::Bug;
use crate::signed::Untrusted;
use crate::token::{Credentials, Token};
use crate::wire::{self, Malformed};
use peer::Standpoint;
use snow::{HandshakeState, TransportState};
use std::collections::VecDeque;

pub const MAX_LINK_MESSAGE: usize = 2 << 20;
/// Anyone can be a visitor, so a store keeps little for one.
pub const MAX_VISITORS_MESSAGE: usize = 64 << 10;

const PATTERN: &str = "Noise_XX_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"tallyguard store link 1";
/// A token that fits in a hello fits here, beside this pattern's keys and tags.
const MAX_LINK_HANDSHAKE: usize = MAX_HANDSHAKE + 128;
const TAG_LEN: usize = 16;
/// The most plain bytes in one Noise message.
const MAX_CHUNK: usize = u16::MAX as usize - TAG_LEN;

/// Why a link has ended.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the other end does not speak the stores' protocol, or its message was altered")]
    Unreadable,
    #[error("the other end's message does not decode: {0}")]
    Malformed(#[from] Malformed),
    #[error("the other end is not attested: {0}")]
    NotAttested(#[from] Untrusted),
    #[error("the store at that address is on machine {0:.16}, and not on the one that was dialled")]
    OtherMachine(PublicKey),
}

impl From<snow::Error> for LinkError {
    fn from(_: snow::Error) -> Self {
        Self::Unreadable
    }
}

pub struct StoreLink {
    phase: LinkPhase,
    /// The start of a Noise message.
    partial: Vec<u8>,
    output: Vec<u8>,
}

enum LinkPhase {
    Opening(Box<LinkOpening>),
    Open(Box<OpenLink>),
    Ended(LinkError),
}

struct LinkOpening {
    noise: HandshakeState,
    standpoint: Standpoint,
    /// None for a visitor.
    token: Option<Token>,
    awaits: LinkStep,
    /// What was sent too early to be encrypted.
    held: Vec<Vec<u8>>,
}

#[derive(Clone, Copy)]
enum LinkStep {
    DiallersKey,
    StoreOn(PublicKey),
    DiallersToken,
}

struct OpenLink {
    noise: TransportState,
    peer: LinkPeer,
    /// The start of a user's message, with its length.
    plain: Vec<u8>,
    messages: VecDeque<Vec<u8>>,
}

impl StoreLink {
    /// From a program with copies, or from a store, to the store on `machine`.
    pub fn dial(me: &Credentials, machine: PublicKey) -> Self {
        let (key, token) = (me.launch_key.exchange(), Some(me.token.clone()));
        Self::open(&key, Standpoint::of(me), token, LinkStep::StoreOn(machine))
    }

    /// From outside any enclave to the store on `machine`.
    pub fn visit(authority: &Authority, machine: PublicKey) -> Self {
        let standpoint = Standpoint::of_a_visitor(authority);
        Self::open(Secret::random().expose(), standpoint, None, LinkStep::StoreOn(machine))
    }

    pub fn accept(store: &Credentials) -> Self {
        let (key, token) = (store.launch_key.exchange(), Some(store.token.clone()));
        Self::open(&key, Standpoint::of(store), token, LinkStep::DiallersKey)
    }

    /// Refuses a far end whose manifest was signed by a key below this serial. Call it before the first `receive`.
    #[must_use]
    pub fn with_signer_floor(mut self, floor: u32) -> Self {
        if let LinkPhase::Opening(opening) = &mut self.phase {
            opening.standpoint.signer_floor = floor;
        }
        self
    }

    fn open(
        key: &[u8; 32],
        standpoint: Standpoint,
        token: Option<Token>,
        awaits: LinkStep,
    ) -> Self {
        let dials = matches!(awaits, LinkStep::StoreOn(_));
        let mut noise = snow::Builder::new(PATTERN.parse().expect("snow knows the pattern"))
            .local_private_key(key)
            .and_then(|builder| builder.prologue(PROLOGUE))
            .and_then(|it| if dials { it.build_initiator() } else { it.build_responder() })
            .expect("the pattern has its keys, each set once");
        let mut output = Vec::new();
        if dials {
            write_handshake(&mut noise, &(), &mut output).expect("a key fits in a message");
        }
        let opening = LinkOpening { noise, standpoint, token, awaits, held: Vec::new() };
        Self { phase: LinkPhase::Opening(opening.into()), partial: Vec::new(), output }
    }

    /// The other end, once it has been attested.
    pub fn peer(&self) -> Option<&LinkPeer> {
        match &self.phase {
            LinkPhase::Open(open) => Some(&open.peer),
            LinkPhase::Opening(_) | LinkPhase::Ended(_) => None,
        }
    }

    /// Nothing leaves until the other end has been attested.
    ///
    /// # Panics
    /// If the message is longer than [`MAX_LINK_MESSAGE`].
    pub fn send(&mut self, message: &[u8]) {
        assert!(message.len() <= MAX_LINK_MESSAGE, "the message is too long for a link");
        match &mut self.phase {
            LinkPhase::Opening(opening) => opening.held.push(message.to_vec()),
            LinkPhase::Open(open) => open.seal(message, &mut self.output),
            LinkPhase::Ended(_) => {}
        }
    }

    /// The bytes that it keeps of a message that is not yet whole.
    pub fn buffered(&self) -> usize {
        match &self.phase {
            LinkPhase::Open(open) => self.partial.len() + open.plain.len(),
            LinkPhase::Opening(_) | LinkPhase::Ended(_) => self.partial.len(),
        }
    }

    /// The length of that message, once its start has been decrypted. Until then it is 0.
    pub fn arriving(&self) -> usize {
        let LinkPhase::Open(open) = &self.phase else { return 0 };
        open.plain.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
    }

    /// What must be written to the stream.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    pub fn next_message(&mut self) -> Option<Vec<u8>> {
        match &mut self.phase {
            LinkPhase::Open(open) => open.messages.pop_front(),
            LinkPhase::Opening(_) | LinkPhase::Ended(_) => None,
        }
    }

    /// Takes the next bytes of the stream. An error ends the link for good.
    pub fn receive(&mut self, bytes: &[u8]) -> Result<(), LinkError> {
        let mut partial = std::mem::take(&mut self.partial);
        let mut unread = bytes;
        if !partial.is_empty() {
            partial.extend_from_slice(bytes);
            unread = &partial;
        }
        while let Some((length, rest)) = unread.split_first_chunk()
            && let Some((sealed, rest)) = rest.split_at_checked(u16::from_le_bytes(*length).into())
        {
            if let Err(error) = self.take(sealed) {
                self.phase = LinkPhase::Ended(error);
            }
            unread = rest;
        }
        if let LinkPhase::Ended(error) = &self.phase {
            return Err(error.clone());
        }
        self.partial = unread.to_vec();
        Ok(())
    }

    fn take(&mut self, sealed: &[u8]) -> Result<(), LinkError> {
        let peer = match &mut self.phase {
            LinkPhase::Opening(opening) => opening.take(sealed, &mut self.output)?,
            LinkPhase::Open(open) => return open.take(sealed),
            LinkPhase::Ended(_) => None,
        };
        if let Some(peer) = peer
            && let LinkPhase::Opening(opening) =
                std::mem::replace(&mut self.phase, LinkPhase::Ended(LinkError::Unreadable))
        {
            let noise = opening.noise.into_transport_mode()?;
            let mut open = OpenLink { noise, peer, plain: Vec::new(), messages: VecDeque::new() };
            opening.held.iter().for_each(|message| open.seal(message, &mut self.output));
            self.phase = LinkPhase::Open(open.into());
        }
        Ok(())
    }
}

impl LinkOpening {
    /// Returns the other end, if the handshake is over.
    fn take(&mut self, sealed: &[u8], out: &mut Vec<u8>) -> Result<Option<LinkPeer>, LinkError> {
        let mut payload = vec![0; sealed.len().min(MAX_LINK_HANDSHAKE)];
        let length = self.noise.read_message(sealed, &mut payload)?;
        let payload = &payload[..length];
        let attest = |token: &Token| self.standpoint.attest(token, self.noise.get_remote_static());
        let peer = match self.awaits {
            LinkStep::DiallersKey => {
                wire::STORE_LINK.decode::<()>(payload)?;
                self.awaits = LinkStep::DiallersToken;
                None
            }
            LinkStep::StoreOn(machine) => {
                let token: Option<Token> = wire::STORE_LINK.decode(payload)?;
                match token.as_ref().map(attest).transpose()? {
                    Some(LinkPeer::Store(store))
                        if store.machine != machine && !Bug::LinkTakesAnyStore.is_planted() =>
                    {
                        return Err(LinkError::OtherMachine(store.machine));
                    }
                    store @ Some(LinkPeer::Store(_)) => store,
                    _ => return Err(Untrusted::Role("a store").into()),
                }
            }
            LinkStep::DiallersToken => {
                let token: Option<Token> = wire::STORE_LINK.decode(payload)?;
                return Ok(Some(token.as_ref().map_or(Ok(LinkPeer::Visitor), attest)?));
            }
        };
        write_handshake(&mut self.noise, &self.token, out)?;
        Ok(peer)
    }
}

fn write_handshake(
    noise: &mut HandshakeState,
    payload: &impl serde::Serialize,
    out: &mut Vec<u8>,
) -> Result<(), LinkError> {
    let mut message = [0; MAX_LINK_HANDSHAKE];
    let length = noise.write_message(&wire::STORE_LINK.encode(payload), &mut message)?;
    out.extend_from_slice(&(length as u16).to_le_bytes());
    out.extend_from_slice(&message[..length]);
    Ok(())
}

impl OpenLink {
    fn seal(&mut self, message: &[u8], out: &mut Vec<u8>) {
        let length = (message.len() as u32).to_le_bytes();
        let (start, rest) = message.split_at(message.len().min(MAX_CHUNK - length.len()));
        let first = [&length, start].concat();
        for chunk in std::iter::once(&first[..]).chain(rest.chunks(MAX_CHUNK)) {
            let sealed = chunk.len() + TAG_LEN;
            out.extend_from_slice(&(sealed as u16).to_le_bytes());
            let at = out.len();
            out.resize(at + sealed, 0);
            self.noise.write_message(chunk, &mut out[at..]).expect("the chunk fits a message");
        }
    }

    fn take(&mut self, sealed: &[u8]) -> Result<(), LinkError> {
        let at = self.plain.len();
        self.plain.resize(at + sealed.len(), 0);
        let length = self.noise.read_message(sealed, &mut self.plain[at..])?;
        self.plain.truncate(at + length);

        let limit = match self.peer {
            LinkPeer::Visitor => MAX_VISITORS_MESSAGE,
            LinkPeer::Store(_) | LinkPeer::Program(_) => MAX_LINK_MESSAGE,
        };
        let mut unread = &self.plain[..];
        while let Some((length, rest)) = unread.split_first_chunk() {
            let found = u32::from_le_bytes(*length) as usize;
            if found > limit {
                return Err(Malformed::TooLarge { found, limit }.into());
            }
            let Some((message, rest)) = rest.split_at_checked(found) else { break };
            self.messages.push_back(message.to_vec());
            unread = rest;
        }
        // A fresh buffer, so that a link does not keep the room of its longest message.
        if unread.len() < self.plain.len() {
            self.plain = unread.to_vec();
        }
        Ok(())
    }
}
