//! The mesh as a fleet sees it: where to send, and the keys that launch its programs.

use anyhow::{Context, Result, ensure};
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::manifests::Release;
use tallyguard_ops::{MeshDir, in_parallel};
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::{Authority, Signer};
use tallyguard_protocol::cell::{CellCertificate, CellRef, Origin};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::manifest::{Manifest, Role, SignedManifest};
use tallyguard_protocol::naming::Tag;
use tallyguard_protocol::order::BENCHMARK_PROGRAM;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::status::NodeStatus;
use tallyguard_protocol::token::{Credentials, Machine};
use tallyguard_relay::Upstreams;

/// A node that takes longer to give its status is passed over.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Site {
    pub dir: MeshDir,
    pub cells: Vec<Cell>,
    pub gateways: Vec<String>,
    /// What the agents of each zone are told. Zones past the end wrap round.
    pub upstreams: Vec<Upstreams>,
    authority: Authority,
    pub signer: Signer,
    /// Only dormant volumes need them.
    pub roots: Vec<SigningKey>,
    platform_root: PlatformRoot,
    release: Release,
}

pub struct Cell {
    pub reference: CellRef,
    pub certificate: Signed<CellCertificate>,
    /// The nodes' client ports.
    pub nodes: Vec<String>,
    /// What ends the names of the run's volumes, in a mesh of several cells.
    pub tag: Option<Tag>,
    origin: Origin,
}

impl Site {
    pub fn new(mesh: &MeshDir, signer: Signer, platform_root: PlatformRoot) -> Result<Self> {
        let authority = mesh.authority.clone();
        let is_ours = platform_root.public() == authority.platform_root;
        ensure!(is_ours, "this is not the platform root that the mesh was initialised with");
        let cell = |cell: tallyguard_ops::cell::Cell| {
            let charter = cell.charter()?;
            let (reference, origin) = (charter.reference(), charter.body.rules.origin());
            Ok(Cell {
                reference,
                certificate: charter.certificate,
                origin,
                tag: None,
                nodes: cell.client_addresses(),
            })
        };
        let cells: Vec<Cell> = mesh.cells().into_iter().map(cell).collect::<Result<_>>()?;
        let gateways: Vec<String> = mesh.config.gateways.iter().map(ToString::to_string).collect();
        let direct = cells.iter().filter(|_| gateways.is_empty()).map(|cell| cell.nodes.clone());
        let upstreams = Upstreams::new(&direct.collect::<Vec<_>>(), &gateways)
            .context("the mesh's config has no usable addresses")?;
        // These programs live in this process, so there is no image to measure.
        let (program, image) = (BENCHMARK_PROGRAM.into(), Hash::of_image(b"bench"));
        let release =
            Release { program, image, args: Vec::new(), files: Vec::new(), security_version: 1 };
        Ok(Self {
            dir: mesh.clone(),
            cells,
            gateways,
            upstreams: vec![upstreams],
            authority,
            signer,
            roots: Vec::new(),
            platform_root,
            release,
        })
    }

    /// A new machine for a host.
    pub fn enrol(&self) -> Machine {
        self.platform_root.enrol(&self.authority).into_machine()
    }

    /// What `machine`'s platform would hand to a new launch for `volume`, in cell number `cell`.
    pub fn credentials(&self, machine: &Machine, volume: &str, cell: usize) -> Credentials {
        self.launch(machine, self.unsigned_manifest(volume, cell))
    }

    pub fn store_credentials(&self, machine: &Machine) -> Credentials {
        self.launch(machine, Manifest { role: Role::Store, ..self.unsigned_manifest("", 0) })
    }

    pub fn authority(&self) -> Authority {
        self.authority.clone()
    }

    pub fn launch(&self, machine: &Machine, manifest: Manifest) -> Credentials {
        let issued = machine.issue(self.signer.sign(manifest), Secret::random());
        issued.expect("the keys were checked against the mesh and the run's names")
    }

    pub fn manifest(&self, stem: &str, cell: usize) -> SignedManifest {
        self.signer.sign(self.unsigned_manifest(stem, cell))
    }

    pub fn unsigned_manifest(&self, stem: &str, cell: usize) -> Manifest {
        let cell = &self.cells[cell];
        let volume = cell.tag.map_or(stem.into(), |tag| tag.name(stem));
        self.release.manifest(&volume, cell.origin.clone(), cell.reference)
    }

    /// Each cell's newest term. Every election starts one.
    pub fn terms(&self) -> Vec<Option<u64>> {
        let term = |cell: &Cell| statuses(&cell.nodes).iter().flatten().map(|it| it.term).max();
        self.cells.iter().map(term).collect()
    }

    pub fn most_volumes(&self) -> u64 {
        self.cells.iter().map(Cell::volumes).max().unwrap_or(0)
    }
}

impl Cell {
    pub fn volumes(&self) -> u64 {
        let views = statuses(&self.nodes).into_iter().flatten().filter_map(|node| node.view);
        views.map(|view| view.volumes).max().unwrap_or(0)
    }
}

pub fn status(node: &str) -> Option<NodeStatus> {
    match ask(node, &AdminRequest::Status, STATUS_TIMEOUT) {
        Ok(AdminReply::Status(status)) => Some(*status),
        _ => None,
    }
}

/// Asks them all at once.
pub fn statuses(nodes: &[String]) -> Vec<Option<NodeStatus>> {
    in_parallel(nodes, |node| status(node))
}

/// Which of these nodes of one cell leads the newest term.
pub fn leader_among(statuses: &[Option<NodeStatus>]) -> Option<usize> {
    let newest = statuses.iter().flatten().map(|status| status.term).max()?;
    let leads = |it: &NodeStatus| it.term == newest && it.leader == Some(it.member);
    statuses.iter().position(|status| status.as_ref().is_some_and(leads))
}
