//! Finding out whether an identity has been replaced, before it is pinned or its nodes are stopped.
//!
//! A program follows a recovery, so an old pin works, and nothing else would tell the operator. But
//! the program also goes on believing whoever has the old identity's secret.

use crate::cell::Cell;
use crate::waiting::in_parallel;
use crate::{MeshDir, directory, invalid};
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::ids::Hash;
use tallyguard_succession::Challenge;

/// Manifests can be signed with no network, so this is short.
const PATIENCE: Duration = Duration::from_secs(1);

pub const HOW_TO_CATCH_UP: &str = "Merge in the directory from which the cell was last recovered. \
    If that is lost, have the holders run `tallyguard root report`, and run `tallyguard recover`";

/// Refuses if the directory or a cell shows that a current charter is not the latest. Returns a
/// line for each cell that could not show that it is.
pub fn check_identities(mesh: &MeshDir) -> Result<Vec<String>> {
    let cells: Vec<Cell> = mesh.cells().into_iter().filter(Cell::is_founded).collect();
    in_parallel(&cells, check).into_iter().filter_map(Result::transpose).collect()
}

/// Like [`check_identities`], for one cell.
pub fn check(cell: &Cell) -> Result<Option<String>> {
    let (charter, nonce) = (cell.verified_charter()?, Hash::random());
    let challenge = Challenge::new(nonce);
    directory::read_identities(cell)?.check_is_latest(&charter)?;
    let mut serves = false;
    for (_, reply) in cell.ask_all(&challenge.request(), PATIENCE) {
        let Ok(AdminReply::Inspection(answer)) = reply else { continue };
        let Ok((signer, seen)) = answer.verify(&cell.authority) else { continue };
        // Only an identity that was activated signs such an answer, so a later one's need not be
        // fresh. One of the same generation comes of founding the cell twice, and may be long dead.
        let is_twin = signer.generation == charter.generation() && signer.id() != charter.id();
        if signer.lineage == charter.certificate().lineage
            && (signer.generation > charter.generation() || (is_twin && seen.nonce == nonce))
        {
            return Err(invalid!(
                "this mesh directory is out of date: it has cell {} as {:.16}, which is not the \
                 cell's latest identity. {:.16}, of generation {}, serves, so stop no node. \
                 {HOW_TO_CATCH_UP}",
                cell.name,
                charter.id(),
                signer.id(),
                signer.generation
            ));
        }
        serves |= challenge.verify(&charter, &answer).is_ok();
    }
    Ok((!serves).then(|| {
        format!(
            "cell {} did not answer as {:.16}. If it has been recovered from another mesh \
             directory, sign again from that one",
            cell.name,
            charter.id()
        )
    }))
}
