//! The one attested handshake of a launch: Noise IX, one round trip, with any node.
//!
//! The node keeps nothing. It need not know that a hello is fresh, since only the launch key in
//! the hello's token can read the welcome.
//!
//! If a later identity than the pinned one answers, the program then asks for its activation.

use crate::activation::{self, NotFollowed, Pin};
use crate::authority::Authority;
use crate::cell::{CellCertificate, CellRef};
use crate::dating::MessageDate;
use crate::frame::{Caller, Session, SessionRoot};
use crate::ids::{CellId, Lineage, MachineTag, ProgramId, PublicKey};
use crate::keys::{CellSecret, LaunchPublic};
use crate::keys::{Secret, SigningKey};
use crate::manifest::{Manifest, Role, SignedManifest};
use crate::naming::Tag;
use crate::order::BENCHMARK_PROGRAM;
use crate::signed::{Signed, Statement, Untrusted};
use crate::token::{Credentials, Token};
use crate::token::{Enrolment, Machine};
use crate::wire;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use zeroize::Zeroizing;

/// No hello or welcome is longer.
pub const MAX_HANDSHAKE: usize = 8192;
const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
/// The pattern starts with two public keys, and what follows them is not yet encrypted.
const KEYS_IN_A_HELLO: usize = 64;
const PROLOGUE: &[u8] = b"tallyguard session 1";

/// A cell's word that a node is one of its own.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Endorsement(LaunchPublic);

impl Statement for Endorsement {
    const KIND: &'static str = "node's endorsement";
}

#[derive(Clone, Serialize, Deserialize)]
struct Introduction {
    token: Token,
    #[serde(rename = "card")]
    certificate: CellCertificate,
    endorsement: Signed<Endorsement>,
}

/// The node's introduction, and the session or the reason why there is none.
type Welcome = (Introduction, Result<Session, String>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// Not from this handshake. Ignore it and keep waiting.
    #[error("the handshake message is damaged, too large or not meant for this launch")]
    Unreadable,
    /// It has used up the handshake, so only a new one can go on.
    #[error("the other side's handshake message does not decode: {0}")]
    Malformed(String),
    #[error("the node is not attested: {0}")]
    NodeNotAttested(#[from] Untrusted),
    #[error("the mesh does not accept this program: {0}")]
    Refused(String),
    #[error("the mesh is cell {found}, but this program is pinned to cell {pinned}")]
    WrongCell { pinned: CellId, found: CellId },
    /// Not a failure. Send [`Initiator::hello`] again, which now asks for the activation.
    #[error(
        "a later identity than the pinned one has answered, and has yet to show its activation"
    )]
    NeedsActivation,
    /// The welcome may be an abandoned identity's, so start a new handshake.
    #[error("the identity that answered is not the one that has been activated")]
    OtherActivated,
    #[error("the mesh is cell {found}, but this program is pinned to cell {pinned}, and {why}")]
    NotFollowed { pinned: CellId, found: CellId, why: NotFollowed },
}

fn noise(key: &[u8; 32]) -> snow::Builder<'_> {
    snow::Builder::new(PATTERN.parse().expect("snow knows the pattern"))
        .local_private_key(key)
        .and_then(|builder| builder.prologue(PROLOGUE))
        .expect("each parameter is set once")
}

fn write(
    noise: &mut snow::HandshakeState,
    payload: &impl Serialize,
) -> Result<Vec<u8>, HandshakeError> {
    let mut message = [0; MAX_HANDSHAKE];
    let written =
        noise.write_message(&Zeroizing::new(wire::HANDSHAKE.encode(payload)), &mut message);
    Ok(message[..written.map_err(|_| HandshakeError::Unreadable)?].to_vec())
}

fn read<T: for<'a> Deserialize<'a>>(
    noise: &mut snow::HandshakeState,
    message: &[u8],
) -> Result<T, HandshakeError> {
    let mut payload = Zeroizing::new(vec![0; message.len().min(MAX_HANDSHAKE)]);
    let length =
        noise.read_message(message, &mut payload).map_err(|_| HandshakeError::Unreadable)?;
    wire::HANDSHAKE
        .decode(&payload[..length])
        .map_err(|why| HandshakeError::Malformed(why.to_string()))
}

/// The machine that a hello says that it comes from, and when. Nothing has been checked.
pub fn stated_source(hello: &[u8]) -> Option<(MachineTag, MessageDate)> {
    let token = token_in(hello)?;
    Some((MachineTag::new(token.unverified().machine), token.stated_date().unwrap_or_default()))
}

/// Whether the launch that a hello names has signed its date.
pub fn is_truly_dated(hello: &[u8]) -> bool {
    token_in(hello).is_some_and(|token| token.is_dated_by_its_launch())
}

fn token_in(hello: &[u8]) -> Option<Token> {
    wire::HANDSHAKE.decode(hello.get(KEYS_IN_A_HELLO..)?).ok()
}

/// No first boot creates a name that ends like a tag. A cell that was given up may run on, unaware that
/// another has that name.
fn needs_an_entry(manifest: &Manifest) -> bool {
    manifest.program().is_ok_and(|program| Tag::ending(&program.volume).is_some())
}

/// A program's side of the handshake.
pub struct Initiator {
    noise: Box<snow::HandshakeState>,
    hello: Vec<u8>,
    authority: Authority,
    born_in: Lineage,
    needs_an_entry: bool,
    pinned: CellRef,
    signer_serial: u32,
    /// The identity that answered, once its node has been verified.
    certificate: Option<CellCertificate>,
    /// What a later identity offered. It is released only by that identity's activation.
    held: Option<Result<Session, String>>,
    /// The identities that this activation replaces.
    predecessors: Vec<CellId>,
}

impl Initiator {
    /// Starts a handshake with `cell`: the manifest's, or the one that it said the volume moved to.
    pub fn new(credentials: &Credentials, cell: CellRef) -> Result<Self, HandshakeError> {
        Self::showing(&credentials.token, credentials, cell)
    }

    /// The same with a date, unless the manifest leaves no room for one.
    pub fn dated(
        credentials: &Credentials,
        cell: CellRef,
        date: MessageDate,
    ) -> Result<Self, HandshakeError> {
        let token = credentials.token.clone().dated(date, &credentials.launch_key);
        Self::showing(&token, credentials, cell).or_else(|_| Self::new(credentials, cell))
    }

    fn showing(
        token: &Token,
        credentials: &Credentials,
        cell: CellRef,
    ) -> Result<Self, HandshakeError> {
        let key = credentials.launch_key.exchange();
        let mut noise = Box::new(noise(&key).build_initiator().expect("the pattern has its keys"));
        let hello = write(&mut noise, token)?;
        let authority = credentials.identity().manifest.origin.authority.clone();
        let signer_serial = credentials.identity().signer_serial;
        Ok(Self {
            noise,
            hello,
            authority,
            born_in: credentials.identity().manifest.origin.lineage(),
            needs_an_entry: needs_an_entry(credentials.identity().manifest),
            pinned: cell,
            signer_serial,
            certificate: None,
            held: None,
            predecessors: Vec::new(),
        })
    }

    /// For a store, which follows the activations that a volume's own program would.
    pub(crate) fn following_keys_from(self, signer_serial: u32) -> Self {
        Self { signer_serial, ..self }
    }

    /// The message to send. It may be resent, to any node.
    pub fn hello(&self) -> &[u8] {
        if self.held.is_some() { activation::QUERY } else { &self.hello }
    }

    /// The identity that the session is with, once [`Self::finish`] has succeeded.
    pub fn certificate(&self) -> Option<&CellCertificate> {
        self.certificate.as_ref()
    }

    /// Whether the identity that answered has shown an activation which replaces `earlier`.
    pub fn succeeds(&self, earlier: CellId) -> bool {
        self.predecessors.contains(&earlier)
    }

    /// After [`HandshakeError::Unreadable`] or [`HandshakeError::NeedsActivation`] this may be
    /// called again with another message. Any other error ends the handshake.
    pub fn finish(&mut self, message: &[u8]) -> Result<Session, HandshakeError> {
        let session = match self.certificate.as_ref().map(CellCertificate::id) {
            Some(found) => self.take_activation(found, message)?,
            None if message.starts_with(activation::QUERY) => {
                return Err(HandshakeError::Unreadable);
            }
            None => self.take_welcome(message)?,
        };
        let mut session = session.map_err(HandshakeError::Refused)?;
        let is_born_here = self.certificate.as_ref().is_some_and(|it| it.lineage == self.born_in);
        session.needs_an_entry = is_born_here && self.needs_an_entry;
        session.lacks_room =
            is_born_here && !self.needs_an_entry && !session.caller().sender.native;
        Ok(session)
    }

    fn take_activation(
        &mut self,
        found: CellId,
        answer: &[u8],
    ) -> Result<Result<Session, String>, HandshakeError> {
        let signed = activation::verify_answer(answer, &self.authority);
        let signed = signed.ok_or(HandshakeError::Unreadable)?;
        if signed.unverified().cell != found {
            return Err(HandshakeError::OtherActivated);
        }
        let pin = Pin { cell: self.pinned.id, signer_serial: self.signer_serial };
        let followed = signed.unverified().check_followed_from(pin, signed.signer_serial());
        followed.map_err(|why| HandshakeError::NotFollowed { pinned: pin.cell, found, why })?;
        self.predecessors = signed.unverified().predecessors.clone();
        self.held.take().ok_or(HandshakeError::Unreadable)
    }

    fn take_welcome(&mut self, welcome: &[u8]) -> Result<Result<Session, String>, HandshakeError> {
        let (Introduction { token, certificate, endorsement }, session): Welcome =
            read(&mut self.noise, welcome)?;
        let found = certificate.reference();
        let may_be_successor = found.route == self.pinned.route && certificate.generation > 0;
        if found.id != self.pinned.id && !may_be_successor {
            return Err(HandshakeError::WrongCell { pinned: self.pinned.id, found: found.id });
        }
        let origin = &token.unverified().manifest.origin;
        if origin.authority != self.authority || origin.lineage() != certificate.lineage {
            return Err(Untrusted::OtherCell("node").into());
        }
        let node = token.verify_node(origin)?.holds(self.noise.get_remote_static())?;
        if endorsement.verify(certificate.key)?.0 != node.key {
            return Err(Untrusted::BorrowedToken.into());
        }
        self.certificate = Some(certificate);
        if found.id == self.pinned.id {
            return Ok(session);
        }
        self.held = Some(session);
        Err(HandshakeError::NeedsActivation)
    }
}

/// Whether a program that is launched from `manifest` can send its token in a hello.
pub fn fits_in_a_hello(manifest: SignedManifest) -> bool {
    // Every machine's keys and signatures have the same size.
    let secret = || Secret::from_bytes([0; 32]);
    let key = SigningKey::new(&secret());
    let enrolment = Signed::by(Enrolment { machine: key.public() }, &key);
    let machine = Machine { platform_root: key.public(), key, enrolment, sealing_root: secret() };
    let launch = machine.issue_unchecked(manifest, secret());
    let key = launch.launch_key.exchange();
    let mut noise = noise(&key).build_initiator().expect("the pattern has its keys");
    write(&mut noise, &launch.token).is_ok()
}

/// A limited key's launch, whose welcome must wait until the log has given its volume a record, or
/// has refused to. Only the hello names the key, so no later claim could be charged to it.
#[derive(Debug, Clone, Copy)]
pub struct Creation {
    pub caller: Caller,
    pub key: PublicKey,
}

/// A node's side of every handshake.
pub struct Responder {
    key: Zeroizing<[u8; 32]>,
    introduction: Introduction,
    sessions: SessionRoot,
    cell_awaits_entries: AtomicBool,
}

impl Responder {
    pub fn new(node: &Credentials, certificate: CellCertificate, secret: &CellSecret) -> Self {
        let endorsement = Signed::by(Endorsement(node.identity().key), &secret.signing());
        Self {
            key: node.launch_key.exchange(),
            introduction: Introduction { token: node.token.clone(), certificate, endorsement },
            sessions: SessionRoot::new(secret),
            cell_awaits_entries: AtomicBool::new(false),
        }
    }

    /// The cell's state now refuses every first boot, for good. Sessions then need not, and programs
    /// check their disks only in a session that may create the volume.
    pub fn note_cell_awaits_entries(&self) {
        self.cell_awaits_entries.store(true, Relaxed);
    }

    /// Whether the state is known to refuse a first boot of this tagged name.
    fn state_bars(&self, caller: &Caller) -> bool {
        self.cell_awaits_entries.load(Relaxed)
            && caller.program != ProgramId::new(BENCHMARK_PROGRAM)
    }

    /// The welcome to send back, and whom it admits or why it refuses.
    pub fn answer(
        &self,
        hello: &[u8],
    ) -> Result<(Vec<u8>, Result<Caller, Untrusted>), HandshakeError> {
        let mut noise = noise(&self.key).build_responder().expect("the pattern has its keys");
        let token: Token = read(&mut noise, hello)?;
        let authority = &self.introduction.token.unverified().manifest.origin.authority;
        let launch = token.verify(authority).and_then(|it| it.holds(noise.get_remote_static()));
        if let Ok(store) = &launch
            && store.manifest.role == Role::Store
        {
            let caller = Caller::of_store(store);
            let session: Result<_, String> = Ok(self.sessions.store_session(caller));
            return Ok((write(&mut noise, &(&self.introduction, session))?, Ok(caller)));
        }
        let lineage = self.introduction.certificate.lineage;
        let mut caller = launch.and_then(|program| Caller::new(&program, lineage));
        if let Ok(caller) = &mut caller {
            caller.sender.native &= match needs_an_entry(token.unverified().manifest) {
                true => self.state_bars(caller),
                // A limited key's volume is created by an entry, which charges the key for it.
                false => !token.has_limited_signer(),
            };
        }
        let session = caller
            .as_ref()
            .map(|&caller| self.sessions.session(caller))
            .map_err(Untrusted::to_string);
        Ok((write(&mut noise, &(&self.introduction, session))?, caller))
    }

    /// What the welcome must wait for, given the `caller` that [`Self::answer`] made of `hello`.
    pub fn creation(&self, hello: &[u8], mut caller: Caller) -> Option<Creation> {
        if std::mem::replace(&mut caller.sender.native, true) {
            return None;
        }
        let token = token_in(hello)?;
        let manifest = &token.unverified().manifest;
        let is_born_here = manifest.origin.lineage() == self.introduction.certificate.lineage;
        (is_born_here && manifest.program().is_ok() && !needs_an_entry(manifest))
            .then(|| Creation { caller, key: token.signing_key() })
    }
}
