//! One cell and one program, the same in every process, so that a saved corpus stays valid.

use std::sync::LazyLock;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::CellCard;
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;

pub struct Fixture {
    pub bed: Testbed,
    pub cell: PaperCell,
    pub program: Credentials,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let bed = Testbed::new(1);
    let cell = bed.paper_cell();
    Fixture { program: bed.launch_program(&cell.charter, "keys"), bed, cell }
});

impl Fixture {
    pub fn authority(&self) -> &Authority {
        &self.bed.authority
    }

    pub fn card(&self) -> &CellCard {
        self.cell.charter.card.unverified()
    }
}
