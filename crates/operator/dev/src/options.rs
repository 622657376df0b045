//! The shape of a local mesh.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use tallyguard_ops::files::image::NodeImage;
use tallyguard_protocol::cell::RecoveryRule;

/// Given two indexes into [`super::LocalMesh::nodes`], from and to, and the second node's peer
/// port, returns where the first should dial it. It is called once a pair, before any launch.
pub type Detour = Arc<dyn Fn(usize, usize, SocketAddr) -> SocketAddr + Send + Sync>;

#[derive(Clone)]
pub struct LocalOptions {
    pub dir: PathBuf,
    /// The `tallyguard` binary.
    pub image: PathBuf,
    pub node: NodeImage,
    pub cells: Vec<CellPlan>,
    pub gateways: usize,
    /// The machines `host-0` and up, each with a store. A directory keeps those that it has had.
    pub hosts: usize,
    /// Restart a node or a store that dies, unless its `kill` did it.
    pub restart: bool,
    pub recovery: RecoveryRule,
    pub detour: Option<Detour>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CellPlan {
    pub voters: u8,
    /// Each seat's zone. The seats after the voters are spares.
    pub zones: Vec<String>,
}

impl LocalOptions {
    /// One cell of five voters, and no gateway.
    pub fn new(dir: impl Into<PathBuf>, image: impl Into<PathBuf>) -> Self {
        let image = image.into();
        Self {
            dir: dir.into(),
            node: NodeImage::installed_with(&image),
            image,
            cells: vec![CellPlan::new(5, 0)],
            gateways: 0,
            hosts: 0,
            restart: true,
            recovery: RecoveryRule::Allowed,
            detour: None,
        }
    }
}

impl CellPlan {
    /// Seat `i` is in zone `i % 3`.
    pub fn new(voters: u8, spares: u8) -> Self {
        let seats = 0..u16::from(voters) + u16::from(spares);
        Self { voters, zones: seats.map(|seat| format!("zone-{}", seat % 3)).collect() }
    }
}
