//! A whole fleet's keys from one seed, for tests and the simulator.

use crate::activation::RootConfirmation;
use crate::authority::{Authority, Delegation, Signer};
use crate::cell::{CellRef, GenesisRules, Origin, RecoveryRule, Seat};
use crate::founding::{Charter, Offer, draft_genesis};
use crate::frame::{AuthenticatedRequest, Request, SessionRoot};
use crate::group::{Copies, GroupZone, StoreFloors, StoreGroup};
use crate::ids::Hash;
use crate::keys::{CellSecret, Secret, SigningKey};
use crate::limits::Limits;
use crate::manifest::{Manifest, Program, Role, SignedManifest};
use crate::record::Command;
use crate::signed::{Signed, Statement};
use crate::token::{Credentials, Enrolment, Machine};
use std::sync::atomic::{AtomicU64, Ordering};

/// Three roots, of which two must sign, a signing key and a platform root.
pub struct Testbed {
    seed: Secret,
    drawn: AtomicU64,
    pub roots: Vec<SigningKey>,
    pub authority: Authority,
    pub signer: Signer,
}

/// A cell's papers and secret, with no running nodes behind them.
pub struct PaperCell {
    pub charter: Charter,
    pub secret: CellSecret,
    pub nodes: Vec<Credentials>,
}

fn key(seed: &Secret, purpose: &str, number: u64) -> SigningKey {
    SigningKey::new(&seed.derive(purpose, &number.to_le_bytes()))
}

fn signer(
    seed: &Secret,
    roots: &[SigningKey],
    serial: u32,
    limits: Option<Limits>,
    mesh: Option<Hash>,
) -> Signer {
    let key = key(seed, "signer", serial.into());
    let mut delegation = Signed::draft(Delegation { key: key.public(), serial, limits, mesh });
    roots[..2].iter().for_each(|root| delegation.sign(root));
    Signer { key, delegation }
}

impl Testbed {
    /// A mesh as releases 0.1 and 0.2 made it, which has no nonce and whose keys name no mesh.
    pub fn new(seed: u64) -> Self {
        let seed = Secret::from_bytes(Hash::of("testbed", &seed).0);
        let roots: Vec<SigningKey> = (0..3).map(|number| key(&seed, "root", number)).collect();
        let authority = Authority {
            roots: roots.iter().map(SigningKey::public).collect(),
            threshold: 2,
            platform_root: key(&seed, "platform root", 0).public(),
            nonce: None,
        };
        Self {
            signer: signer(&seed, &roots, 1, None, None),
            seed,
            drawn: AtomicU64::new(0),
            roots,
            authority,
        }
    }

    /// A mesh as `init` makes it. Those of one seed share their roots and their platform root.
    pub fn with_nonce(seed: u64, nonce: u8) -> Self {
        let mut bed = Self::new(seed);
        bed.authority.nonce = Some(Hash([nonce; 32]));
        Self { signer: bed.bound_signer(1, None), ..bed }
    }

    /// A different secret at each call, and the same series for the same seed.
    pub fn secret(&self) -> Secret {
        self.seed.derive("draw", &self.drawn.fetch_add(1, Ordering::Relaxed).to_le_bytes())
    }

    pub fn signer(&self, serial: u32) -> Signer {
        signer(&self.seed, &self.roots, serial, None, self.signer.delegation.unverified().mesh)
    }

    pub fn limited_signer(&self, limits: Limits) -> Signer {
        signer(&self.seed, &self.roots, 1, Some(limits), self.signer.delegation.unverified().mesh)
    }

    /// A key as `signer new` makes it, whose delegation names this mesh.
    pub fn bound_signer(&self, serial: u32, limits: Option<Limits>) -> Signer {
        signer(&self.seed, &self.roots, serial, limits, Some(self.authority.fingerprint()))
    }

    pub fn sign_as_roots<T: Statement>(&self, statement: &mut Signed<T>) {
        self.roots[..2].iter().for_each(|root| statement.sign(root));
    }

    pub fn confirm(&self, charter: &Charter) -> Signed<RootConfirmation> {
        let mut confirmation = Signed::draft(RootConfirmation { cell: charter.id() });
        self.sign_as_roots(&mut confirmation);
        confirmation
    }

    pub fn machine(&self, number: u64) -> Machine {
        let machine = key(&self.seed, "machine", number);
        Machine {
            platform_root: self.authority.platform_root,
            enrolment: Enrolment { machine: machine.public() }
                .sign(&self.authority, &key(&self.seed, "platform root", 0)),
            key: machine,
            sealing_root: self.seed.derive("sealing root", &[]),
        }
    }

    /// Seat `id` is on machine `id`, in zone `id % 3`.
    pub fn seat(&self, id: u16) -> Seat {
        Seat {
            id,
            machine: key(&self.seed, "machine", id.into()).public(),
            zone: format!("zone-{}", id % 3),
        }
    }

    /// The rules of a new lineage.
    pub fn rules(&self, voters: u8, spares: u8) -> GenesisRules {
        GenesisRules {
            authority: self.authority.clone(),
            seats: (0..u16::from(voters + spares)).map(|id| self.seat(id)).collect(),
            voters,
            recovery: RecoveryRule::Allowed,
            nonce: Hash(*self.secret().expose()),
        }
    }

    pub fn node_manifest(origin: Origin) -> Manifest {
        Manifest {
            image: Hash::of_image(b"test"),
            args: Vec::new(),
            security_version: 1,
            origin,
            role: Role::Node,
        }
    }

    pub fn program_manifest(born_in: Origin, cell: CellRef, volume: &str) -> Manifest {
        let role = Role::Program(Program { name: "test".into(), volume: volume.into(), cell });
        Manifest { role, ..Self::node_manifest(born_in) }
    }

    pub fn launch(&self, machine: u64, manifest: Manifest) -> Credentials {
        let issued = self.machine(machine).issue(self.signer.sign(manifest), self.secret());
        issued.expect("the testbed signed the manifest")
    }

    /// What a platform that checks nothing would hand over.
    pub fn launch_unchecked(&self, machine: u64, signed: SignedManifest) -> Credentials {
        self.machine(machine).issue_unchecked(signed, self.secret())
    }

    /// Founds a three-seat cell on paper.
    pub fn paper_cell(&self) -> PaperCell {
        let rules = self.rules(3, 0);
        let secret = CellSecret::new(self.secret());
        let nodes: Vec<Credentials> =
            (0..3).map(|seat| self.launch(seat, Self::node_manifest(rules.origin()))).collect();
        let offer = Offer {
            nonce: Hash([0; 32]),
            cell_key: secret.signing().public(),
            recovering: None,
            logs: Vec::new(),
            later: Vec::new(),
        };
        let offers: Vec<_> = nodes.iter().map(|node| node.sign(offer.clone())).collect();
        let mut charter = draft_genesis(&rules, &offers).expect("every seat offered");
        self.sign_as_roots(&mut charter.certificate);
        PaperCell { charter, secret, nodes }
    }

    /// Launches a program whose volume is born in `cell`.
    pub fn launch_program(&self, cell: &Charter, volume: &str) -> Credentials {
        self.launch(100, Self::program_manifest(cell.body.rules.origin(), cell.reference(), volume))
    }

    /// Machine `n` is in zone `n % 3`.
    pub fn group(&self, number: u32, machines: &[u64]) -> StoreGroup {
        let zone = |zone: usize| GroupZone {
            name: format!("zone-{zone}"),
            machines: (machines.iter().filter(|&&it| it % 3 == zone as u64))
                .map(|&it| key(&self.seed, "machine", it).public())
                .collect(),
        };
        StoreGroup { number, zones: std::array::from_fn(zone) }
    }

    /// The same program, with copies.
    pub fn with_copies(manifest: Manifest, group: StoreGroup, space: u64) -> Manifest {
        manifest.with_copies(Some(Copies { group, space, store_floors: StoreFloors::default() }))
    }

    pub fn store_manifest(origin: Origin) -> Manifest {
        Manifest { role: Role::Store, ..Self::node_manifest(origin) }
    }

    pub fn launch_store(&self, cell: &Charter, machine: u64) -> Credentials {
        self.launch(machine, Self::store_manifest(cell.body.rules.origin()))
    }

    /// Launches a program whose volume is born in `cell`, and may take 1 GiB in `group`'s stores.
    pub fn launch_with_copies(
        &self,
        cell: &Charter,
        machine: u64,
        volume: &str,
        group: &StoreGroup,
    ) -> Credentials {
        let manifest = Self::program_manifest(cell.body.rules.origin(), cell.reference(), volume);
        self.launch(machine, Self::with_copies(manifest, group.clone(), 1 << 30))
    }
}

/// `request`, as it would come out of a frame with a good MAC.
pub fn authenticated(request: Request) -> AuthenticatedRequest {
    let sessions = SessionRoot::new(&CellSecret::new(Secret::from_bytes([0; 32])));
    let mut frame = Vec::new();
    let Request { caller, serial, command } = request;
    match command {
        Command::HeadForStore => {
            sessions.store_session(caller).seal_head_for_store(serial, caller.volume, &mut frame)
        }
        _ => sessions.session(caller).seal_request(serial, command, &mut frame),
    };
    sessions.open_request(&frame).unwrap().0
}
