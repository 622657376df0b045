//! Signed statements, and the settings that a host hands to a node.

use crate::Target;
use crate::fixture::FIXTURE;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallyguard_control::settings::{Addresses, Instruction, Settings, StartMode};
use tallyguard_enclave::channel;
use tallyguard_node_core::{Node, Start};
use tallyguard_platform::LaunchRequest;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::founding::{Offer, OperatorRecords, draft_genesis, draft_recovery};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::manifest::{Manifest, MeasuredFile, Role, SignedManifest};
use tallyguard_protocol::naming::{EntryTicket, VolumeCreation, VolumeEntry};
use tallyguard_protocol::order::{Action, Halt, Order, RootHalt, SurvivorHalt};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::Token;
use tallyguard_protocol::transfer::{Export, FromCell, MigrationBatch, MoveOrder};
use tallyguard_protocol::wire;

const VOLUME: VolumeId = VolumeId([1; 16]);

pub const TOKEN: Target = Target {
    name: "token",
    samples: || vec![wire::HANDSHAKE.encode(&FIXTURE.program.token)],
    feed: |bytes| {
        let Ok(token) = wire::HANDSHAKE.decode::<Token>(bytes) else { return false };
        let Ok(found) = token.verify(FIXTURE.authority()) else { return false };
        let genuine = FIXTURE.program.identity();
        assert_eq!(
            (found.manifest, found.key, found.machine, found.signer_serial),
            (genuine.manifest, genuine.key, genuine.machine, genuine.signer_serial)
        );
        true
    },
};

pub const MANIFEST: Target = Target {
    name: "manifest",
    samples: || {
        let forms = |signed| [wire::LAUNCH.encode(signed), serde_json::to_vec(signed).unwrap()];
        MANIFESTS.iter().flat_map(forms).collect()
    },
    feed: |bytes| {
        let signed = wire::LAUNCH.decode::<SignedManifest>(bytes).ok();
        signed.or_else(|| serde_json::from_slice(bytes).ok()).is_some_and(launches)
    },
};

pub const ADMIN: Target = Target {
    name: "admin",
    samples: || admin_requests().iter().map(|request| wire::ADMIN.encode(request)).collect(),
    feed: |bytes| {
        let Ok(request) = wire::ADMIN.decode::<AdminRequest>(bytes) else { return false };
        let charter = || FIXTURE.cell.charter.clone();
        let recover = Start::Recover { old: charter(), logs: Vec::new() };
        for start in [Start::Found, Start::Join(charter()), recover] {
            let entropy = Secret::from_bytes([0; 32]);
            let mut node = Node::<()>::new(Arc::new(FIXTURE.node(0)), start, entropy).unwrap();
            node.admin(request.clone(), 1);
            node.poll(Duration::ZERO, &mut Vec::new());
        }
        is_believed(&request)
    },
};

pub const LAUNCH_REQUEST: Target = Target {
    name: "launch_request",
    samples: || {
        let request = LaunchRequest { manifest: MANIFESTS[1].clone(), settings: b"{}".to_vec() };
        let (host, mut platform) = UnixStream::pair().unwrap();
        channel::send(host, &request, &[]).unwrap();
        let mut bytes = Vec::new();
        platform.read_to_end(&mut bytes).unwrap();
        vec![bytes]
    },
    feed: |bytes| {
        let (mut host, platform) = UnixStream::pair().unwrap();
        // What does not fit in the socket is cut off.
        let _ = host.set_nonblocking(true).and_then(|()| host.write_all(bytes));
        drop(host);
        channel::receive(platform)
            .is_ok_and(|(LaunchRequest { manifest, .. }, [])| launches(manifest))
    },
};

pub const NODE_SETTINGS: Target = Target {
    name: "node_settings",
    samples: || {
        let any = "127.0.0.1:0".parse().unwrap();
        let settings = Settings {
            left_under_0_4: true,
            start: StartMode::Join(Box::new(FIXTURE.cell.charter.clone())),
            listen: Addresses { client: any, peer: any, metrics: any },
            peers: vec!["127.0.0.1:1".into()],
        };
        vec![settings.to_json(), wire::LAUNCH.encode(&Instruction::ChangeDirectory)]
    },
    feed: |bytes| match serde_json::from_slice::<Settings>(bytes).map(|settings| settings.start) {
        Ok(StartMode::Found) => true,
        Ok(StartMode::Join(charter) | StartMode::Second(charter) | StartMode::Recover(charter)) => {
            let believed = charter.verify(&FIXTURE.cell.charter.body.rules.origin()).is_ok();
            assert!(!believed || charter.body == FIXTURE.cell.charter.body);
            believed
        }
        Err(_) => wire::LAUNCH.decode::<Instruction>(bytes).is_ok(),
    },
};

/// A plain one, and one that names a file and is signed by a limited key.
pub static MANIFESTS: LazyLock<[SignedManifest; 2]> = LazyLock::new(|| {
    let plain = FIXTURE.program.identity().manifest;
    let program = plain.program().unwrap();
    let limits = Limits {
        volume_prefixes: ["k".into(), "long".repeat(20)].into(),
        programs: [program.name.clone()].into(),
        orders: [OrderKind::Permit].into(),
    };
    let files = vec![MeasuredFile { name: "script".into(), hash: Hash([3; 32]) }];
    let with_files =
        Manifest { role: Role::ProgramWithFiles(program.clone(), files), ..plain.clone() };
    [FIXTURE.bed.signer.sign(plain.clone()), FIXTURE.bed.limited_signer(limits).sign(with_files)]
});

/// Whether a platform would launch it, which it may only if nothing in it has changed.
pub fn launches(manifest: SignedManifest) -> bool {
    let terms = |signed: &SignedManifest| {
        (
            signed.unverified().clone(),
            serde_json::to_value(signed).unwrap()["delegation"]["body"].take(),
        )
    };
    let found = terms(&manifest);
    let launches = FIXTURE.bed.machine(0).issue(manifest, Secret::from_bytes([0; 32])).is_ok();
    assert!(found.1.is_object(), "a delegation's terms have moved");
    assert!(!launches || MANIFESTS.iter().any(|it| terms(it) == found), "a forgery passed");
    launches
}

fn order() -> Order {
    Order { cell: FIXTURE.certificate().id(), sequence: 1, action: Action::Destroy(vec![VOLUME]) }
}

fn batch() -> MigrationBatch {
    let given_to = FIXTURE.cell.charter.certificate.clone();
    MigrationBatch {
        order: Some(MoveOrder { signed: FIXTURE.bed.signer.sign(order()), given_to }),
        oldest_open: Default::default(),
        floors: Default::default(),
        highest_generation: None,
        volumes: vec![(VOLUME, Export::Live(Record::UNBORN, Default::default()))],
    }
}

fn entry() -> VolumeEntry {
    let (names, program) = (vec!["a@0123456789abcdef".into()], Some("a".into()));
    VolumeEntry { cell: FIXTURE.cell.charter.id(), names, program, nonce: Hash([4; 32]) }
}

fn creation() -> VolumeCreation {
    let VolumeEntry { cell, names, program, nonce } = entry();
    VolumeCreation { cell, names, program, ticket: EntryTicket::of_request("a"), nonce }
}

fn admin_requests() -> Vec<AdminRequest> {
    let (bed, cell) = (&FIXTURE.bed, &FIXTURE.cell);
    let offer = Offer {
        nonce: Hash([1; 32]),
        cell_key: FIXTURE.certificate().key,
        recovering: None,
        logs: Vec::new(),
        later: Vec::new(),
    };
    let offers = cell.nodes.iter().map(|node| node.sign(offer.clone())).collect();
    let mut halt = Signed::draft(Halt { cell: cell.charter.id() });
    bed.sign_as_roots(&mut halt);
    let challenges = vec![Hash([3; 32])];
    let mut root_halt = Signed::draft(RootHalt { cell: cell.charter.id(), challenges });
    bed.sign_as_roots(&mut root_halt);
    let statement = Signed::by(batch(), &cell.secret.signing());
    vec![
        AdminRequest::Inspect { volume: VOLUME, nonce: Hash([2; 32]) },
        AdminRequest::Install { charter: Box::new(cell.charter.clone()), offers },
        AdminRequest::HaltIfClosed(Box::new(bed.signer.sign(SurvivorHalt {
            halt: halt.unverified().clone(),
            challenges: vec![Hash([3; 32])],
        }))),
        AdminRequest::Halt(halt),
        AdminRequest::RootHalt(root_halt),
        AdminRequest::Activate(Box::new(bed.signer.sign(Activation::of(&cell.charter)))),
        AdminRequest::Order(Box::new(bed.signer.sign(order()))),
        AdminRequest::Enter(Box::new(bed.signer.sign(entry()))),
        AdminRequest::Create(Box::new(bed.signer.sign(creation()))),
        AdminRequest::Import(Box::new(FromCell {
            certificate: cell.charter.certificate.clone(),
            statement,
        })),
    ]
}

/// Runs the checks that a node runs. Whatever passes them must be what was signed.
fn is_believed(request: &AdminRequest) -> bool {
    let (authority, genuine) = (FIXTURE.authority(), &FIXTURE.cell.charter);
    let is_genuine = match request {
        AdminRequest::Status
        | AdminRequest::HaltChallenge
        | AdminRequest::RootHaltChallenge
        | AdminRequest::LoggedFloors
        | AdminRequest::LogReport
        | AdminRequest::LogPart { .. }
        | AdminRequest::TakeLogPart(_)
        | AdminRequest::Offer { .. }
        | AdminRequest::Inspect { .. }
        | AdminRequest::Events { .. }
        | AdminRequest::DetailedEvents { .. }
        | AdminRequest::MovesById { .. }
        | AdminRequest::Whereabouts { .. }
        | AdminRequest::Census { .. }
        | AdminRequest::ClosedFloors { .. }
        | AdminRequest::Parking
        | AdminRequest::Keeper
        | AdminRequest::Volumes { .. }
        | AdminRequest::Orders { .. }
        | AdminRequest::Naming { .. }
        | AdminRequest::Moves { .. }
        | AdminRequest::Review { .. } => Some(true),
        AdminRequest::Install { charter, offers } => {
            let _ = draft_genesis(&charter.body.rules, offers);
            let _ = draft_recovery(charter, &OperatorRecords::default(), offers, 0);
            let verified = charter.verify(&genuine.body.rules.origin());
            verified.ok().map(|_| charter.body == genuine.body)
        }
        AdminRequest::HaltIfClosed(halt) => {
            halt.verify(authority).ok().map(|it| it.halt.cell == genuine.id())
        }
        AdminRequest::RootHalt(halt) => {
            authority.verify(halt).ok().map(|it| it.cell == genuine.id())
        }
        AdminRequest::Halt(halt) => authority.verify(halt).ok().map(|it| it.cell == genuine.id()),
        AdminRequest::Activate(signed) => {
            signed.verify(authority).ok().map(|it| *it == Activation::of(genuine))
        }
        AdminRequest::ActivateSuccessor(signed, confirmation) => {
            let verified = genuine.verify_confirmation(confirmation).and(signed.verify(authority));
            verified.ok().map(|it| *it == Activation::of(genuine))
        }
        AdminRequest::Order(signed) => signed.verify(authority).ok().map(|it| *it == order()),
        AdminRequest::Enter(signed) => signed.verify(authority).ok().map(|it| *it == entry()),
        AdminRequest::Create(signed) => signed.verify(authority).ok().map(|it| *it == creation()),
        AdminRequest::Import(signed) => signed.verify(authority).ok().map(|(_, it)| *it == batch()),
    };
    assert_ne!(is_genuine, Some(false), "a forgery passed");
    is_genuine.is_some()
}
