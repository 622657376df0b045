//! The addresses of the mesh's seats, which the host keeps so that they outlive a crash of its node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tallyguard_control::settings::Instruction;
use tallyguard_daemon::Endpoint;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::Name;

/// A name that moves this shortly before the name server fails is remembered at its old address.
const LOOK_UP_EVERY: Duration = Duration::from_secs(10);

/// For one launch. The addresses themselves are kept by [`Endpoint`], for the whole process.
#[derive(Debug)]
pub(crate) struct SeatNames {
    mesh: PathBuf,
    cell: Name,
    names: Vec<Endpoint>,
    looked_up: Instant,
    told: BTreeMap<String, Vec<SocketAddr>>,
}

impl SeatNames {
    pub fn look_up(mesh: &Path, cell: &Name) -> Self {
        let (names, told) = Default::default();
        let mut this =
            Self { mesh: mesh.into(), cell: cell.clone(), names, looked_up: Instant::now(), told };
        this.look_up_again();
        this
    }

    /// The node dials its peers, and for a move the client ports of another cell.
    fn look_up_again(&mut self) {
        self.looked_up = Instant::now();
        // The check of the next launch reports a config that cannot be read.
        if let Ok(mesh) = MeshDir::open(&self.mesh) {
            let cells = mesh.cells();
            let own = cells.iter().filter(|cell| cell.name == self.cell);
            let peers = own.flat_map(|cell| cell.seats.iter().map(|seat| seat.peer.to_string()));
            let all = peers.chain(cells.iter().flat_map(|cell| cell.client_addresses()));
            self.names = all.flat_map(|it| Endpoint::new(&it)).filter(Endpoint::is_named).collect();
        }
        self.names.iter().for_each(|name| _ = name.refresh());
    }

    /// What the node has not been told yet. It waits for no lookup.
    pub fn news(&mut self) -> Vec<Instruction> {
        if self.looked_up.elapsed() >= LOOK_UP_EVERY {
            self.look_up_again();
        }
        let news = self.names.iter().filter_map(|name| {
            let (name, found) = (name.to_string(), name.known());
            let is_new = self.told.insert(name.clone(), found.clone()).as_ref() != Some(&found);
            (is_new && !found.is_empty()).then_some(Instruction::Learn(name, found))
        });
        news.collect()
    }
}
