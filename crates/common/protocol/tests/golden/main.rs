//! Ids, hashes, signatures, keys and frames must stay as release 0.1 made them.
//!
//! That release's code wrote `papers.json`, and computed `vectors.json` from it. Never remake them:
//! a difference means that users' volumes, charters or programs would stop working.

mod stores;

use serde::Deserialize;
use std::collections::BTreeMap;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::{Answer, Caller, SessionRoot};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::ids::{Digest, Hash, MachineTag, OwnerId, ProgramId, VolumeId};
use tallyguard_protocol::keys::{CellSecret, Secret, SigningKey};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::order::{Halt, SignedOrder};
use tallyguard_protocol::record::{AlarmReason, Command, Record, VolumeState};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::token::{Credentials, Enrolment, Machine};
use tallyguard_protocol::wire;

#[derive(Deserialize)]
struct Papers {
    genesis: Charter,
    recovered: Charter,
    delegation: Signed<Delegation>,
    enrolment: Signed<Enrolment>,
    node: SignedManifest,
    program: SignedManifest,
    /// One of each action.
    orders: Vec<SignedOrder>,
    halt: Signed<Halt>,
    /// The program's first handshake message, in hex.
    hello: String,
}

fn secret(byte: u8) -> Secret {
    Secret::from_bytes([byte; 32])
}

impl Papers {
    fn load() -> Self {
        serde_json::from_str(include_str!("papers.json")).unwrap()
    }

    fn launch(&self, manifest: &SignedManifest) -> Credentials {
        let machine = Machine {
            platform_root: self.genesis.body.rules.authority.platform_root,
            key: SigningKey::new(&secret(1)),
            enrolment: self.enrolment.clone(),
            sealing_root: secret(2),
        };
        machine.issue(manifest.clone(), secret(3)).unwrap()
    }

    fn caller(&self) -> Caller {
        let lineage = self.genesis.body.rules.lineage();
        Caller::new(&self.launch(&self.program).attested(), lineage).unwrap()
    }
}

#[derive(Default)]
struct Vectors(BTreeMap<String, String>);

impl Vectors {
    fn add(&mut self, name: impl Into<String>, bytes: impl AsRef<[u8]>) {
        self.0.insert(name.into(), hex::encode(bytes));
    }

    fn ids(&mut self, papers: &Papers) {
        let (rules, key) = (&papers.genesis.body.rules, papers.launch(&papers.node).identity().key);
        self.add("id: genesis rules", rules.origin().rules.0);
        self.add("id: lineage", rules.lineage().0);
        self.add("id: route", rules.lineage().route().0);
        self.add("id: cell at genesis", papers.genesis.id().0);
        self.add("id: cell after a recovery", papers.recovered.id().0);
        self.add("id: volume", VolumeId::new(rules.lineage(), "r\u{e9}sum\u{e9}/1").0);
        self.add("id: program", ProgramId::new("limiter").0);
        self.add("id: owner", key.owner_id().0);
        self.add("id: member", key.member_id().0);
        self.add("id: machine", MachineTag::new(papers.enrolment.unverified().machine).0);
        self.add("id: image", Hash::of_image(b"an image").0);
        self.add("hash: text", Hash::of("a purpose", "1234").0);
    }

    fn statements(&mut self, papers: &Papers) {
        self.add("signed: delegation", papers.delegation.unverified().hash().0);
        self.add("signed: enrolment", papers.enrolment.unverified().hash().0);
        self.add("signed: node manifest", papers.node.unverified().hash().0);
        self.add("signed: program manifest", papers.program.unverified().hash().0);
        self.add("signed: halt", papers.halt.unverified().hash().0);
        for order in papers.orders.iter().map(SignedOrder::unverified) {
            self.add(format!("signed: order {:02}", order.sequence), order.hash().0);
        }
        let program = papers.launch(&papers.program);
        self.add("signed: token", wire::HANDSHAKE.encode(&program.token));
        self.add("handover: credentials", Hash::of_image(&wire::LAUNCH.encode(&program)).0);
    }

    fn keys(&mut self, papers: &Papers) {
        let (node, program) = (papers.launch(&papers.node), papers.launch(&papers.program));
        let (cell, key) = (CellSecret::new(secret(4)), node.identity().key);
        self.add("key: a node's sealing", node.sealing_key.expose());
        self.add("key: a volume's sealing", program.sealing_key.expose());
        self.add("key: launch signing", key.signing.0);
        self.add("key: launch exchange", key.exchange.0);
        self.add("key: cell signing", cell.signing().public().0);
        self.add("key: badge", cell.membership_proof(key.member_id()).0);
        let session = SessionRoot::new(&cell).session(papers.caller());
        self.add("key: session", wire::HANDSHAKE.encode(&session));
    }

    fn frames(&mut self, papers: &Papers) {
        let sessions = SessionRoot::new(&CellSecret::new(secret(4)));
        let (session, digest) = (sessions.session(papers.caller()), Digest([5; 32]));
        let mut request = Vec::new();
        for (name, command) in [
            ("head", Command::Head),
            ("claim", Command::Claim { epoch: 16385, digest }),
            ("advance", Command::Advance { counter: 1 << 48, digest }),
            ("destroy", Command::Destroy),
            ("missing", Command::Alarm(AlarmReason::Missing)),
            ("stale", Command::Alarm(AlarmReason::Stale)),
            ("forked", Command::Alarm(AlarmReason::Forked)),
            ("corrupt", Command::Alarm(AlarmReason::Corrupt)),
        ] {
            request.clear();
            session.seal_request(300, command, &mut request);
            self.add(format!("request: {name}"), &request);
        }
        let (_, reply_to) = sessions.open_request(&request).unwrap();
        let owner = Some(OwnerId([6; 16]));
        let record =
            Record { counter: 900, digest, owner, epoch: 800, security_version: 7, moves: 8 };
        let to: CellRef = papers.recovered.reference();
        for (name, answer) in [
            ("unknown", Answer::VolumeState(VolumeState::Unknown)),
            ("live", Answer::VolumeState(VolumeState::Live(record))),
            ("destroyed", Answer::VolumeState(VolumeState::Destroyed)),
            ("moved", Answer::VolumeState(VolumeState::Moved { to, moves: 2 })),
            ("version too low", Answer::VersionTooLow { floor: 3 }),
            ("signer retired", Answer::SignerRetired),
        ] {
            let mut reply = Vec::new();
            reply_to.seal(answer, &mut reply);
            self.add(format!("reply: {name}"), reply);
        }
    }

    fn envelopes(&mut self, papers: &Papers) {
        use Kind::*;
        let route = papers.genesis.reference().route;
        let hint = wire::ENVELOPE.encode(&self::RoutingHint {
            answers_hellos: true,
            serves: false,
            term: 300,
        });
        for kind in
            [Request, Reply, Hello, Welcome, Busy, Redirect, Probe, RoutingHint, Admin, AdminReply]
        {
            let (body, mut envelope) =
                (if kind.max_body() == 0 { &[][..] } else { &hint }, Vec::new());
            Envelope { kind, route, tag: 258, body }.write(&mut envelope);
            // The vectors are listed under the names that release 0.1 used.
            self.add(format!("parcel: {kind:?}").replace("RoutingHint", "Notice"), envelope);
        }
    }

    fn of(papers: &Papers) -> BTreeMap<String, String> {
        let mut vectors = Self::default();
        for group in [Self::ids, Self::statements, Self::keys, Self::frames, Self::envelopes] {
            group(&mut vectors, papers);
        }
        vectors.0
    }
}

#[test]
fn every_id_hash_key_and_frame_is_as_released() {
    let released: BTreeMap<String, String> =
        serde_json::from_str(include_str!("vectors.json")).unwrap();
    let today = Vectors::of(&Papers::load());
    assert!(today.keys().eq(released.keys()));
    for (name, bytes) in released {
        assert_eq!(today[&name], bytes, "{name}");
    }
}

#[test]
fn released_signatures_still_verify() {
    let papers = Papers::load();
    let origin = papers.genesis.body.rules.origin();
    let authority = &origin.authority;
    assert_eq!(papers.genesis.verify(&origin).unwrap().generation, 0);
    assert_eq!(papers.recovered.verify(&origin).unwrap().generation, 1);
    authority.verify(&papers.delegation).unwrap();
    authority.verify(&papers.halt).unwrap();
    for order in &papers.orders {
        order.verify(authority).unwrap();
    }
    papers.launch(&papers.node).token.verify_node(&origin).unwrap();
}

#[test]
fn a_released_programs_hello_is_admitted() {
    let papers = Papers::load();
    let certificate = papers.genesis.certificate.unverified().clone();
    let responder =
        Responder::new(&papers.launch(&papers.node), certificate, &CellSecret::new(secret(4)));
    let (_, caller) = responder.answer(&hex::decode(&papers.hello).unwrap()).unwrap();
    assert_eq!(caller, Ok(papers.caller()));
}
