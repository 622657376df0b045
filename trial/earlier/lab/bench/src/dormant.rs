//! Fills a cell with live records that no program writes to, as years of use would.
//!
//! A real claim needs a launch and a handshake, which is too slow for millions. So these arrive as
//! a move brings them, from a cell that exists only on paper and that the mesh's roots sign for.

use crate::site::{self, Site};
use anyhow::{Result, bail};
use rand::Rng;
use std::time::{Duration, Instant};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::in_parallel;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::{Digest, Hash, Lineage, OwnerId, ProgramId};
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::order::{
    Action, BENCHMARK_PROGRAM, Destination, MAX_ORDER_VOLUMES, MovingVolume, Order,
};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::{Binding, Export, FromCell, MigrationBatch, MoveOrder};

/// Each waits for its batch's receipt, so it takes several to keep the cell busy.
const SOURCES: usize = 8;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Site {
    /// Adds to each cell the records that it `lacks`, as fast as it takes them, while `goes_on` holds.
    pub fn add_dormant(
        &self,
        lacks: impl Fn(&site::Cell) -> usize,
        goes_on: impl Fn() -> bool + Sync,
    ) -> Result<()> {
        let lanes = self.cells.iter().flat_map(|cell| {
            let volumes = lacks(cell);
            (0..SOURCES).map(move |lane| (cell, volumes, lane))
        });
        let outcomes = in_parallel(lanes.collect::<Vec<_>>(), |(cell, volumes, lane)| {
            let mut source = Source::new(self, cell);
            let batches = (0..volumes).step_by(MAX_ORDER_VOLUMES).skip(lane).step_by(SOURCES);
            for first in batches.take_while(|_| goes_on()) {
                let batch = source.consign(first..volumes.min(first + MAX_ORDER_VOLUMES));
                source.deliver(&AdminRequest::Import(Box::new(batch)))?;
            }
            Ok(())
        });
        outcomes.into_iter().collect()
    }
}

struct Source<'a> {
    site: &'a Site,
    key: SigningKey,
    certificate: Signed<CellCertificate>,
    to: Destination,
    leader: usize,
}

impl<'a> Source<'a> {
    fn new(site: &'a Site, to: &site::Cell) -> Self {
        let (key, lineage) = (SigningKey::new(&Secret::random()), Lineage(Hash::random().0));
        let certificate = CellCertificate {
            lineage,
            key: key.public(),
            generation: 0,
            body_hash: Hash::random(),
        };
        let mut certificate = Signed::draft(certificate);
        site.roots.iter().for_each(|root| certificate.sign(root));
        let to = Destination { certificate: to.certificate.clone(), addresses: to.nodes.clone() };
        Self { site, key, certificate, to, leader: 0 }
    }

    fn consign(&self, numbers: std::ops::Range<usize>) -> FromCell<MigrationBatch> {
        let (certificate, sequence) = (self.certificate.unverified(), numbers.end as u64);
        let named =
            |number: usize| MovingVolume { born_in: certificate.lineage, name: number.to_string() };
        let named: Vec<_> = numbers.map(named).collect();
        let volumes = named.iter().map(|volume| (volume.id(), well_used())).collect();
        let action = Action::Move { volumes: named, to: Box::new(self.to.clone()) };
        let signed = self.site.signer.sign(Order { cell: certificate.id(), sequence, action });
        let order = MoveOrder { signed, given_to: self.certificate.clone() };
        let batch = MigrationBatch {
            oldest_open: order.number(),
            order: Some(order),
            floors: Default::default(),
            highest_generation: None,
            volumes,
        };
        FromCell { certificate: self.certificate.clone(), statement: Signed::by(batch, &self.key) }
    }

    fn deliver(&mut self, import: &AdminRequest) -> Result<()> {
        let (nodes, began) = (&self.to.addresses, Instant::now());
        loop {
            match ask(&nodes[self.leader], import, ANSWER_TIMEOUT) {
                Ok(AdminReply::Receipt(receipt)) => {
                    return Ok(receipt.statement.unverified().outcome.clone()?);
                }
                Ok(AdminReply::Refused(why)) => bail!("the cell refused dormant volumes: {why}"),
                _ if began.elapsed() > TIMEOUT => bail!("no leader takes the dormant volumes"),
                _ => std::thread::sleep(RETRY_PAUSE),
            }
            self.leader = site::leader_among(&site::statuses(nodes)).unwrap_or(self.leader);
        }
    }
}

/// Has an owner, and counters as long as some billions of writes make them.
fn well_used() -> Export {
    let mut rng = rand::rng();
    let epoch = rng.random_range(1 << 32..1 << 33);
    let record = Record {
        counter: epoch + rng.random_range(0..1 << 20),
        digest: Digest(rng.random()),
        owner: Some(OwnerId(rng.random())),
        epoch,
        security_version: 1,
        moves: 1,
    };
    Export::Live(
        record,
        Binding { program: Some(ProgramId::new(BENCHMARK_PROGRAM)), ..Binding::default() },
    )
}
