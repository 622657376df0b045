//! Mutual attestation of a peer link: Noise XX, with each side's token as its payload.
//!
//! The prologue names the cell, so nodes of two identities cannot finish a handshake.

use snow::{HandshakeState, TransportState};
use std::io::{self, Read, Write};
use std::sync::Arc;
use tallyguard_node_core::AttestedPeer;
use tallyguard_protocol::handshake::MAX_HANDSHAKE;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::token::{Credentials, Token};
use tallyguard_protocol::wire::{self, Format, Malformed};

const PATTERN: &str = "Noise_XX_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"tallyguard peer link 2";

#[derive(Debug, thiserror::Error)]
pub enum AttestError {
    #[error("the link broke: {0}")]
    Broken(#[from] io::Error),
    #[error("the other end is not a node of this cell identity, or its message was damaged")]
    Unreadable,
    #[error("the other end is not attested: {0}")]
    NotAttested(#[from] Untrusted),
    #[error("the other end is this node itself")]
    OwnAddress,
}

impl From<snow::Error> for AttestError {
    fn from(_: snow::Error) -> Self {
        Self::Unreadable
    }
}

impl From<Malformed> for AttestError {
    fn from(_: Malformed) -> Self {
        Self::Unreadable
    }
}

/// The other end of a link, and the keys shared with it.
pub struct Attested {
    pub peer: AttestedPeer,
    pub noise: TransportState,
}

/// This node's side of every peer handshake.
pub struct Attestor {
    pub credentials: Arc<Credentials>,
    pub cell: CellId,
}

impl Attestor {
    pub fn initiate(&self, stream: impl Read + Write) -> Result<Attested, AttestError> {
        self.terms().initiate(stream)
    }

    pub fn respond(&self, stream: impl Read + Write) -> Result<Attested, AttestError> {
        self.terms().respond(stream)
    }

    fn terms(&self) -> LinkTerms<'_> {
        let prologue = [PROLOGUE, &self.cell.0].concat();
        LinkTerms { credentials: &self.credentials, prologue, format: wire::PEER_LINK }
    }
}

/// One side of a handshake between two launches of a node's image.
pub(crate) struct LinkTerms<'a> {
    pub credentials: &'a Credentials,
    pub prologue: Vec<u8>,
    pub format: Format,
}

impl LinkTerms<'_> {
    pub fn initiate(&self, mut stream: impl Read + Write) -> Result<Attested, AttestError> {
        let mut noise = self.start(|builder| builder.build_initiator());
        send(&mut noise, &mut stream, &[])?;
        let peer = self.receive_token(&mut noise, &mut stream)?;
        send(&mut noise, &mut stream, &self.format.encode(&self.credentials.token))?;
        Ok(Attested { peer, noise: noise.into_transport_mode()? })
    }

    pub fn respond(&self, mut stream: impl Read + Write) -> Result<Attested, AttestError> {
        let mut noise = self.start(|builder| builder.build_responder());
        receive(&mut noise, &mut stream)?;
        send(&mut noise, &mut stream, &self.format.encode(&self.credentials.token))?;
        let peer = self.receive_token(&mut noise, &mut stream)?;
        Ok(Attested { peer, noise: noise.into_transport_mode()? })
    }

    fn start(
        &self,
        build: impl FnOnce(snow::Builder) -> Result<HandshakeState, snow::Error>,
    ) -> HandshakeState {
        let key = self.credentials.launch_key.exchange();
        snow::Builder::new(PATTERN.parse().expect("snow knows the pattern"))
            .local_private_key(&*key)
            .and_then(|builder| builder.prologue(&self.prologue))
            .and_then(build)
            .expect("the pattern has its keys, each set once")
    }

    fn receive_token(
        &self,
        noise: &mut HandshakeState,
        stream: &mut impl Read,
    ) -> Result<AttestedPeer, AttestError> {
        let token: Token = self.format.decode(&receive(noise, stream)?)?;
        let origin = &self.credentials.identity().manifest.origin;
        Ok(AttestedPeer::attest(&token, origin, noise.get_remote_static())?)
    }
}

fn send(
    noise: &mut HandshakeState,
    stream: &mut impl Write,
    payload: &[u8],
) -> Result<(), AttestError> {
    let mut message = [0; MAX_HANDSHAKE];
    let length = noise.write_message(payload, &mut message)?;
    Ok(stream.write_all(&[&(length as u16).to_le_bytes(), &message[..length]].concat())?)
}

fn receive(noise: &mut HandshakeState, stream: &mut impl Read) -> Result<Vec<u8>, AttestError> {
    let (mut length, mut message) = ([0; 2], [0; MAX_HANDSHAKE]);
    stream.read_exact(&mut length)?;
    let message =
        message.get_mut(..u16::from_le_bytes(length).into()).ok_or(AttestError::Unreadable)?;
    stream.read_exact(message)?;
    let mut payload = vec![0; message.len()];
    let length = noise.read_message(message, &mut payload)?;
    payload.truncate(length);
    Ok(payload)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use std::os::unix::net::UnixStream;
    use tallyguard_protocol::testbed::Testbed;

    const CELL: CellId = CellId([1; 32]);

    fn attestor(credentials: Credentials) -> Attestor {
        Attestor { credentials: Arc::new(credentials), cell: CELL }
    }

    /// What the initiator and the responder each conclude.
    fn meet(initiator: &Attestor, responder: &Attestor) -> [Result<Attested, AttestError>; 2] {
        let (near, far) = UnixStream::pair().unwrap();
        std::thread::scope(|scope| {
            let responding = scope.spawn(|| responder.respond(far));
            [initiator.initiate(near), responding.join().unwrap()]
        })
    }

    #[test]
    fn nodes_of_one_cell_learn_who_the_other_is() {
        let nodes: Vec<_> = Testbed::new(1).paper_cell().nodes.into_iter().map(attestor).collect();
        let [first, second] = meet(&nodes[0], &nodes[1]).map(|end| end.unwrap().peer.member);
        assert_eq!(first, nodes[1].credentials.identity().key.member_id());
        assert_eq!(second, nodes[0].credentials.identity().key.member_id());
    }

    #[test]
    fn impostors_are_rejected_whichever_end_they_play() {
        let (testbed, stranger) = (Testbed::new(1), Testbed::new(2));
        let mut cell = testbed.paper_cell();
        let honest = attestor(cell.nodes.remove(0));
        let token = cell.nodes[0].token.clone();
        let impostors = [
            (stranger.paper_cell().nodes.remove(0), Untrusted::ForeignAuthority),
            (testbed.paper_cell().nodes.remove(0), Untrusted::OtherCell("node")),
            (testbed.launch_program(&cell.charter, "volume"), Untrusted::Role("a node")),
            (Credentials { token, ..cell.nodes.remove(1) }, Untrusted::BorrowedToken),
        ];
        for (impostor, expected) in impostors {
            let impostor = attestor(impostor);
            let [dialled, _] = meet(&honest, &impostor);
            assert!(matches!(dialled, Err(AttestError::NotAttested(why)) if why == expected));
            let [_, accepted] = meet(&impostor, &honest);
            assert!(accepted.is_err(), "{expected}");
        }
    }

    #[test]
    fn another_identity_of_the_same_lineage_is_rejected() {
        let mut nodes = Testbed::new(1).paper_cell().nodes;
        let other = Attestor { cell: CellId([2; 32]), ..attestor(nodes.remove(0)) };
        let [dialled, accepted] = meet(&attestor(nodes.remove(0)), &other);
        assert!(matches!(dialled, Err(AttestError::Unreadable)));
        assert!(accepted.is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn junk_never_attests(messages: Vec<Vec<u8>>, tail: Vec<u8>, initiates: bool) {
            let node = attestor(Testbed::new(1).paper_cell().nodes.remove(0));
            let (near, mut far) = UnixStream::pair().unwrap();
            for message in messages.iter().take(3) {
                far.write_all(&[&(message.len() as u16).to_le_bytes()[..], message].concat())?;
            }
            far.write_all(&tail)?;
            far.shutdown(std::net::Shutdown::Write)?;
            let outcome = if initiates { node.initiate(near) } else { node.respond(near) };
            prop_assert!(outcome.is_err());
        }
    }
}
