//! What a small cell sends, logs and answers in a short life, as samples of those formats.

use crate::instant_cell::{InstantCell, NONCE, Recording};
use std::sync::LazyLock;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::record::Command;

/// A founding, a boot and a write, an order, a node that joins by a snapshot, and each query.
pub static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let mut cell = InstantCell::new();
    let charter = cell.found();
    let program = cell.bed.launch_program(&charter, "keys");
    let caller = Caller::new(&program.attested(), cell.rules.lineage()).unwrap();
    cell.request(caller, Command::Claim { epoch: 0, digest: Digest::EMPTY });
    cell.request(
        caller,
        Command::Advance { counter: cell.last_record.counter + 1, digest: Digest([7; 32]) },
    );
    let order = Order { cell: charter.id(), sequence: 1, action: Action::NodeFloor(1) };
    cell.ask_all(AdminRequest::Order(Box::new(cell.bed.signer.sign(order))));

    cell.restart(0, &charter);
    cell.run(3000);

    let volume = program.identity().manifest.volume_id().unwrap();
    cell.ask_all(AdminRequest::Status);
    cell.ask_all(AdminRequest::Inspect { volume, nonce: NONCE });
    cell.ask_all(AdminRequest::Review { nonce: NONCE });
    cell.ask_all(AdminRequest::Naming { nonce: NONCE });
    cell.ask_all(AdminRequest::Events { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::Volumes { nonce: NONCE, after: None });
    cell.ask_all(AdminRequest::Moves { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::DetailedEvents { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::MovesById { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::Whereabouts { nonce: NONCE, after: None, most: 9 });
    cell.ask_all(AdminRequest::Census { nonce: NONCE });
    cell.ask_all(AdminRequest::ClosedFloors { nonce: NONCE });
    cell.ask_all(AdminRequest::Orders { nonce: NONCE });
    cell.recording
});
