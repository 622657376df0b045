//! Requests and replies, each with an end-to-end MAC that no relay can make.
//!
//! A request names its [`Caller`], and the session keys derive from that and the cell's secret.
//! So any node can check any frame, and a failover needs no handshake.

use crate::ids::{Lineage, Mac, MachineTag, OwnerId, ProgramId, VolumeId, prefix};
use crate::keys::{CellSecret, Secret};
use crate::manifest::STORE_PROGRAM;
use crate::record::{Command, Sender, VolumeState};
use crate::revoked_page::{RevocationsFrom, RevokedPage};
use crate::signed::Untrusted;
use crate::token::AttestedLaunch;
use crate::wire::{self, Malformed};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

/// No request or reply is longer.
pub const MAX_FRAME: usize = 192;
const MAC_LEN: usize = size_of::<Mac>();
const UNFILLED: VolumeId = VolumeId([0; 16]);

/// What a session is bound to. All of it was attested in the handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Caller {
    pub volume: VolumeId,
    pub sender: Sender,
    pub machine: MachineTag,
    pub program: ProgramId,
    pub signer_serial: u32,
}

impl Caller {
    /// The caller that `program` is to a cell of `lineage`.
    pub fn new(program: &AttestedLaunch, lineage: Lineage) -> Result<Self, Untrusted> {
        let manifest = program.manifest;
        Ok(Self {
            volume: manifest.volume_id()?,
            sender: Sender {
                owner: program.key.owner_id(),
                security_version: manifest.security_version,
                native: manifest.origin.lineage() == lineage,
            },
            machine: MachineTag::new(program.machine),
            program: ProgramId::new(&manifest.program()?.name),
            signer_serial: program.signer_serial,
        })
    }

    /// The caller that a store is to any cell. Each of its requests fills in a volume.
    pub(crate) fn of_store(store: &AttestedLaunch) -> Self {
        let (owner, security_version) = (store.key.owner_id(), store.manifest.security_version);
        Self {
            volume: UNFILLED,
            sender: Sender { owner, security_version, native: false },
            machine: MachineTag::new(store.machine),
            program: ProgramId::new(STORE_PROGRAM),
            signer_serial: store.signer_serial,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub caller: Caller,
    /// Never repeats within a launch, whose keys are its own, so it is the request's nonce.
    pub serial: u64,
    pub command: Command,
}

impl Request {
    /// None unless it is a store's question about revoked machines.
    pub fn asks_for_revocations(&self) -> Option<RevocationsFrom> {
        RevocationsFrom::of_volume(self.caller.volume)
            .filter(|_| self.command == Command::HeadForStore)
    }
}

/// A request whose MAC has been checked. Only [`SessionRoot::open_request`] makes one.
///
/// ```compile_fail,E0423
/// # use tallyguard_protocol::frame::{AuthenticatedRequest, Request};
/// fn skip_the_check(request: Request) -> AuthenticatedRequest {
///     AuthenticatedRequest(request)
/// }
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AuthenticatedRequest(Request);

impl Deref for AuthenticatedRequest {
    type Target = Request;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// What was true in the mesh at some moment after the request had arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    VolumeState(VolumeState),
    /// The operator has retired this program's security version.
    VersionTooLow {
        floor: u32,
    },
    /// The operator has retired the key that signed this program's manifest.
    SignerRetired,
    /// The claim is refused, because the volume belongs to another program.
    WrongProgram,
    /// The claim is refused, because the volume is new and the cell is at its limit on records.
    CellFull,
    /// The operator has revoked the machine that this program runs on.
    MachineRevoked,
    /// The claim is refused, because the volume is new and the operator has not entered it.
    NotEntered,
    /// Only for a store that has asked for it.
    Revocations(RevokedPage),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The serial and MAC of the request that this answers.
    pub serial: u64,
    pub request: Mac,
    pub answer: Answer,
}

/// Why a frame was dropped.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the frame's MAC is wrong")]
    Forged,
}

/// A program's end of its session with one cell.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Session {
    caller: Caller,
    request_key: Secret,
    reply_key: Secret,
    /// The volume was born in this cell, which would yet not let this caller create it.
    #[serde(skip)]
    pub lacks_room: bool,
    /// The volume was born in this cell, and its name ends in a tag, so no caller may create it.
    #[serde(skip)]
    pub needs_an_entry: bool,
}

impl Session {
    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// Appends a request frame to `out`, and returns its MAC.
    pub fn seal_request(&self, serial: u64, command: Command, out: &mut Vec<u8>) -> Mac {
        seal(&self.request_key, &Request { caller: self.caller, serial, command }, out)
    }

    /// The same in a store's session.
    pub fn seal_head_for_store(&self, serial: u64, volume: VolumeId, out: &mut Vec<u8>) -> Mac {
        let caller = Caller { volume, ..self.caller };
        seal(&self.request_key, &Request { caller, serial, command: Command::HeadForStore }, out)
    }

    pub fn open_reply(&self, frame: &[u8]) -> Result<Reply, BadFrame> {
        let (body, mac) = split(frame)?;
        check(&self.reply_key, body, mac)?;
        Ok(wire::FRAME.decode(body)?)
    }
}

/// A node's end of every session with its cell.
#[derive(Debug, Clone)]
pub struct SessionRoot(Secret);

/// What a node keeps of a request in order to answer it.
#[derive(Debug, Clone)]
pub struct ReplyTo {
    key: Secret,
    serial: u64,
    request: Mac,
}

impl SessionRoot {
    pub fn new(secret: &CellSecret) -> Self {
        Self(secret.session_root())
    }

    /// The session of a caller whose token has been verified.
    pub fn session(&self, caller: Caller) -> Session {
        let mut header = [0; MAX_FRAME];
        let header = postcard::to_slice(&caller, &mut header).expect("a caller fits in a frame");
        let mut keys = zeroize::Zeroizing::new([0; 64]);
        blake3::Hasher::new_keyed(self.0.expose()).update(header).finalize_xof().fill(&mut *keys);
        let key = |at: usize| Secret::from_bytes(prefix(&keys[at..]));
        Session {
            caller,
            request_key: key(0),
            reply_key: key(32),
            lacks_room: false,
            needs_an_entry: false,
        }
    }

    /// The session of a store whose token has been verified. Its keys have a root of their own, so
    /// they serve for no other command, and no program's keys serve for this one.
    pub fn store_session(&self, caller: Caller) -> Session {
        Self(self.0.derive("tallyguard stores' sessions", &[]))
            .session(Caller { volume: UNFILLED, ..caller })
    }

    pub fn open_request(&self, frame: &[u8]) -> Result<(AuthenticatedRequest, ReplyTo), BadFrame> {
        let (body, mac) = split(frame)?;
        let request: Request = wire::FRAME.decode(body)?;
        let Session { request_key, reply_key, .. } = match request.command {
            // A program could name any key in it.
            Command::Create { .. } => return Err(Malformed::Encoding.into()),
            Command::HeadForStore => self.store_session(request.caller),
            _ => self.session(request.caller),
        };
        check(&request_key, body, mac)?;
        let reply_to = ReplyTo { key: reply_key, serial: request.serial, request: mac };
        Ok((AuthenticatedRequest(request), reply_to))
    }
}

/// What a frame asks for, whether or not its MAC is right.
pub fn unverified_command(frame: &[u8]) -> Option<Command> {
    wire::FRAME.decode::<Request>(split(frame).ok()?.0).ok().map(|request| request.command)
}

/// The launch that a request says that it is from. Only the start of the frame is read.
pub fn unverified_owner(frame: &[u8]) -> Option<OwnerId> {
    let ((_version, _volume, owner), _): ((u8, VolumeId, _), _) =
        postcard::take_from_bytes(frame).ok()?;
    Some(owner)
}

impl ReplyTo {
    /// Appends the reply frame to `out`, and returns its MAC.
    pub fn seal(&self, answer: Answer, out: &mut Vec<u8>) -> Mac {
        seal(&self.key, &Reply { serial: self.serial, request: self.request, answer }, out)
    }
}

fn seal(key: &Secret, message: &impl Serialize, out: &mut Vec<u8>) -> Mac {
    let start = out.len();
    wire::FRAME.encode_into(message, out);
    let mac = authenticate(key, &out[start..]);
    out.extend_from_slice(&mac.0);
    mac
}

pub(crate) fn split(frame: &[u8]) -> Result<(&[u8], Mac), Malformed> {
    if frame.len() > MAX_FRAME {
        return Err(Malformed::TooLarge { found: frame.len(), limit: MAX_FRAME });
    }
    let (body, mac) = frame.split_last_chunk::<MAC_LEN>().ok_or(Malformed::Encoding)?;
    Ok((body, Mac(*mac)))
}

fn authenticate(key: &Secret, body: &[u8]) -> Mac {
    Mac(prefix(blake3::keyed_hash(key.expose(), body).as_bytes()))
}

fn check(key: &Secret, body: &[u8], mac: Mac) -> Result<(), BadFrame> {
    let matches = constant_time_eq::constant_time_eq_16(&authenticate(key, body).0, &mac.0);
    if matches { Ok(()) } else { Err(BadFrame::Forged) }
}
