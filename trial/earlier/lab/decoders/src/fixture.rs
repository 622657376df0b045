//! One cell and one program, the same in every process, so that a saved corpus stays valid.

use std::sync::LazyLock;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::frame::{Caller, Session, SessionRoot};
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::wire;

pub struct Fixture {
    pub bed: Testbed,
    pub cell: PaperCell,
    pub sessions: SessionRoot,
    pub program: Credentials,
    pub session: Session,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let bed = Testbed::new(1);
    let cell = bed.paper_cell();
    let (program, sessions) =
        (bed.launch_program(&cell.charter, "keys"), SessionRoot::new(&cell.secret));
    let caller = Caller::new(&program.attested(), cell.charter.body.rules.lineage()).unwrap();
    Fixture { session: sessions.session(caller), bed, cell, sessions, program }
});

impl Fixture {
    pub fn authority(&self) -> &Authority {
        &self.bed.authority
    }

    pub fn certificate(&self) -> &CellCertificate {
        self.cell.charter.certificate.unverified()
    }

    /// A copy of a founder's credentials, which only a test may make.
    pub fn node(&self, seat: usize) -> Credentials {
        wire::LAUNCH.decode(&wire::LAUNCH.encode(&self.cell.nodes[seat])).unwrap()
    }
}
