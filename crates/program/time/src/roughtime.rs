//! Roughtime's signatures and Merkle path (RFC 10049, section 5). `roughenough` has its encoding.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::digest::{SHA512, digest};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use roughenough_protocol::cursor::ParseCursor;
use roughenough_protocol::header::find_value_range;
use roughenough_protocol::request::Request;
use roughenough_protocol::response::Response;
use roughenough_protocol::tag::Tag;
use roughenough_protocol::tags::{
    Certificate, Delegation, ProtocolVersion, Signature, SignedResponse, SupportedVersions,
};
use roughenough_protocol::wire::FRAME_OVERHEAD;
use roughenough_protocol::{FromFrame, FromWire, ToFrame, ToWire};
use std::{fmt, str::FromStr};
use tallyguard_sdk::protocol::{PublicKey, Secret};

const VERSION: ProtocolVersion = ProtocolVersion::RFC;

/// A time server's long-term public key. As text it is base64 or hex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeKey([u8; 32]);

/// Seconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeBounds {
    /// It is at least this late now. Use it to tell that a wait is over.
    pub lower: u64,
    /// It was at most this late when the query began. Use it to tell that something had not expired.
    pub upper: u64,
}

impl FromStr for TimeKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let hex = text.parse().ok().map(|PublicKey(bytes)| bytes);
        let bytes = hex.or_else(|| BASE64_STANDARD.decode(text.trim()).ok()?.try_into().ok());
        bytes.map(Self).ok_or("a time server's key is 32 bytes, in base64 or hex")
    }
}

impl fmt::Display for TimeKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&BASE64_STANDARD.encode(self.0))
    }
}

/// A request whose nonce nobody could have known before.
pub(crate) fn fresh_request() -> Vec<u8> {
    let request = Request::new(&(*Secret::random().expose()).into());
    request.as_frame_bytes().expect("a request encodes")
}

impl TimeKey {
    /// What `answer` says, if this server gave it to that very request. It is public for the fuzzer.
    #[doc(hidden)]
    pub fn verify(&self, request: &[u8], answer: &[u8]) -> Option<TimeBounds> {
        let response = Response::from_frame(&mut ParseCursor::new(&mut answer.to_vec())).ok()?;
        let message = answer.get(FRAME_OVERHEAD..)?;
        let part = |path: &[Tag]| message.get(find_value_range(message, path).ok()?);
        let (delegation, signature) = (part(&[Tag::CERT, Tag::DELE])?, response.cert().sig());
        let delegation: Delegation = open(&self.0, VERSION.dele_prefix(), delegation, signature)?;
        let online = delegation.pubk().as_ref();
        let time: SignedResponse =
            open(online, VERSION.srep_prefix(), part(&[Tag::SREP])?, response.sig())?;

        let climb = |(hash, index): ([u8; 32], u32), sibling| match index & 1 {
            0 => (tree_hash(&[&[1], &hash, sibling]), index >> 1),
            _ => (tree_hash(&[&[1], sibling, &hash]), index >> 1),
        };
        let top = response.path().elements().fold((leaf(request), response.indx()), climb);
        let (midpoint, radius) = (time.midp(), time.radi().into());
        let is_valid = top == (*time.root().as_ref(), 0)
            && *time.ver() == VERSION
            && (delegation.mint()..=delegation.maxt()).contains(&midpoint);
        is_valid.then(|| TimeBounds {
            lower: midpoint.saturating_sub(radius),
            upper: midpoint.saturating_add(radius),
        })
    }
}

/// Parses only the bytes that the signature covers.
fn open<T: FromWire>(key: &[u8], context: &[u8], body: &[u8], signature: &Signature) -> Option<T> {
    let mut signed = [context, body].concat();
    UnparsedPublicKey::new(&ED25519, key).verify(&signed, signature.as_ref()).ok()?;
    T::from_wire(&mut ParseCursor::new(&mut signed[context.len()..])).ok()
}

fn leaf(request: &[u8]) -> [u8; 32] {
    tree_hash(&[&[0], request])
}

fn tree_hash(parts: &[&[u8]]) -> [u8; 32] {
    *digest(&SHA512, &parts.concat()).as_ref().first_chunk().expect("SHA-512 has 64 bytes")
}

/// Answers Roughtime requests with any time that it is told, for `tallyguard dev` and for tests.
///
/// It signs with its long-term key. In production run a real server, such as `roughenough_server`.
pub struct TimeSigner(Ed25519KeyPair);

impl TimeSigner {
    /// The least that covers a midpoint in whole seconds.
    pub const RADIUS: u32 = 1;

    /// The same seed gives the same key.
    pub fn new(seed: &Secret) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed.expose()).expect("any 32 bytes are a seed"))
    }

    /// What a manifest names.
    pub fn key(&self) -> TimeKey {
        TimeKey(self.0.public_key().as_ref().try_into().expect("a key has 32 bytes"))
    }

    /// Says that it is `now`, in seconds since 1970. None if the datagram is no request.
    pub fn answer(&self, request: &[u8], now: u64) -> Option<Vec<u8>> {
        let parsed = Request::from_frame(&mut ParseCursor::new(&mut request.to_vec())).ok()?;
        let mut delegation = Delegation::default();
        delegation.set_pubk(self.key().0.into());
        delegation.set_maxt(u64::MAX);
        let mut time = SignedResponse::default();
        time.set_ver(ProtocolVersion::negotiate(parsed.ver().versions())?);
        time.set_vers(&SupportedVersions::new(&[VERSION]));
        time.set_midp(now);
        time.set_radi(Self::RADIUS);
        time.set_root(&leaf(request).into());

        let mut response = Response::default();
        let certified = self.sign(VERSION.dele_prefix(), &delegation)?;
        response.set_cert(Certificate::new(certified, delegation));
        response.set_nonc(*parsed.nonc());
        response.set_sig(self.sign(VERSION.srep_prefix(), &time)?);
        response.set_srep(time);
        response.as_frame_bytes().ok()
    }

    fn sign(&self, context: &[u8], body: &impl ToWire) -> Option<Signature> {
        let signature = self.0.sign(&[context, &body.as_bytes().ok()?].concat());
        <[u8; 64]>::try_from(signature.as_ref()).ok().map(Signature::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_holds_only_for_its_own_request_and_key() {
        let [signer, other] = [(); 2].map(|()| TimeSigner::new(&Secret::random()));
        let request = fresh_request();
        let answer = signer.answer(&request, 100).unwrap();
        let said = TimeBounds { lower: 99, upper: 101 };
        assert_eq!(signer.key().verify(&request, &answer), Some(said));
        assert_eq!(signer.key().verify(&fresh_request(), &answer), None);
        assert_eq!(other.key().verify(&request, &answer), None);
    }

    /// The file has a key, a midpoint, and one exchange out of a batch that the real server signed.
    #[test]
    fn a_real_servers_answer_is_believed_and_no_damage_changes_what_it_says() {
        let lines: Vec<_> = include_str!("../tests/roughenough-2.2.0.txt").lines().collect();
        let (key, midpoint): (TimeKey, u64) =
            (lines[0].parse().unwrap(), lines[1].parse().unwrap());
        let [request, answer] = [lines[2], lines[3]].map(|it| hex::decode(it).unwrap());
        let said = TimeBounds { lower: midpoint - 5, upper: midpoint + 5 };
        assert_eq!(key.verify(&request, &answer), Some(said));

        let within = |tag| find_value_range(&answer[FRAME_OVERHEAD..], &[tag]).unwrap();
        let checked = [Tag::SIG, Tag::PATH, Tag::SREP, Tag::CERT, Tag::INDX].map(within);
        assert!(within(Tag::PATH).len() >= 64);
        for at in 0..answer.len() {
            assert_eq!(key.verify(&request, &answer[..at]), None);
            let is_checked = checked.iter().any(|it| it.contains(&at.wrapping_sub(FRAME_OVERHEAD)));
            for bit in 0..8 {
                let mut damaged = answer.clone();
                damaged[at] ^= 1 << bit;
                let found = key.verify(&request, &damaged);
                assert!(found.is_none_or(|it| it == said && !is_checked), "byte {at}, bit {bit}");
            }
        }
    }
}
