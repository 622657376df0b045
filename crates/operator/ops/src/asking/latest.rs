//! Finding out whether an identity has been replaced, before it is pinned or its nodes are stopped.
//!
//! A program follows a recovery, so an old pin works, and nothing else would tell the operator. But
//! the program also goes on believing whoever has the old identity's secret.

use crate::asking::inquiry::{Replies, ask_all_until};
use crate::cell::Cell;
use crate::files::config::SeatConfig;
use crate::files::key_memory::KeyMemory;
use crate::hearsay::Hearsay;
use crate::records::directory;
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{CellCertificate, VOTER_COUNTS};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_recovery_rules::Challenge;

/// Manifests can be signed with no network, so this is short.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the other seats are waited for, once most have answered.
pub(crate) const STRAGGLERS: Duration = Duration::from_millis(100);
/// A cell signs no answer while it changes its leader.
const ELECTION: Duration = Duration::from_secs(3);
/// For a cell that may be only slow.
pub(crate) const SLOW_LINK: Duration = Duration::from_secs(10);

pub const HOW_TO_CATCH_UP: &str = "With `tallyguard config merge`, merge in the directory from which \
    the cell was last recovered. If that is lost, have the holders run `tallyguard root report`, and run `tallyguard recover`";

/// Refuses an identity that the operator has `vouched` for, if no cell has it here.
pub(crate) fn check_are_current(mesh: &MeshDir, vouched: &[CellId]) -> Result<()> {
    let cells = mesh.cells().into_iter().filter(|cell| !vouched.is_empty() && cell.is_founded());
    let current = cells.map(|cell| Ok(cell.charter()?.id())).collect::<Result<Vec<_>>>()?;
    match vouched.iter().find(|id| !current.contains(id)) {
        Some(other) => Err(invalid!(
            "no cell of this mesh directory has the identity {other:.16}. If that is a cell's \
             latest, this mesh directory is out of date. {HOW_TO_CATCH_UP}"
        )),
        None => Ok(()),
    }
}

/// Refuses to pin a release to the cell's current charter, unless that is shown to be the latest.
///
/// The cell's fresh answer shows that, and so does the operator's word in `vouched`. Failing both, the
/// key's own memory will do, and a line is returned to say so. It will not do for a security fix,
/// which is how a leaked identity is shut out: another key may have made that recovery.
pub(crate) fn check_before_pinning(
    cell: &Cell,
    signing_key: &Path,
    is_a_fix: bool,
    vouched: &[CellId],
) -> Result<Option<String>> {
    retry(ELECTION, || check_once_before_pinning(cell, signing_key, is_a_fix, vouched))
}

fn check_once_before_pinning(
    cell: &Cell,
    signing_key: &Path,
    is_a_fix: bool,
    vouched: &[CellId],
) -> Result<Option<String>> {
    let (charter, serves) = (cell.verified_charter()?, check(cell)?);
    let (id, memory) = (charter.id(), KeyMemory::of(signing_key, &charter));
    let remembered = memory.latest()?;
    if let Some(later) = remembered.as_ref().filter(|it| it.predecessors.contains(&id)) {
        return Err(invalid!(
            "this mesh directory is out of date: it has cell {} as {id:.16}, and this signing \
             key knows that {:.16} has replaced that. {HOW_TO_CATCH_UP}",
            cell.name,
            later.cell
        ));
    }
    memory.check_is_related(&charter)?;
    if serves || vouched.contains(&id) {
        // A key on a read-only disk still signs, whenever its cells answer.
        let forgotten = memory.remember(&charter).err();
        return Ok(forgotten
            .map(|why| format!("this signing key cannot remember cell {}: {why:#}", cell.name)));
    }
    let silence = format!("cell {} did not answer as {id:.16}", cell.name);
    let doubt = if remembered.is_none_or(|it| it.cell != id) {
        "this signing key has not seen that identity serve"
    } else if is_a_fix {
        "a higher security version must not be pinned to one that has been replaced"
    } else {
        return Ok(Some(format!("{silence}, which is the last that this signing key saw")));
    };
    Err(unavailable!(
        "{silence}, and {doubt}. Sign where the cell can be reached, or run `tallyguard status \
         --json` there and give the cell's id to --identity"
    ))
}

/// Refuses to go on with a founding if the signing key or a seat shows that another was finished.
pub(crate) fn check_before_founding(cell: &Cell, signing_key: &Path) -> Result<()> {
    let directory = directory::read(cell)?;
    let proposed = directory.proposal.as_ref().map(|proposal| &proposal.charter);
    let charter = proposed.or(directory.current.as_deref());
    let Some(founding) = charter.filter(|it| it.body.recovery.is_none()) else { return Ok(()) };
    KeyMemory::of(signing_key, founding).check_is_related(founding)?;
    check_answers(cell, founding, SLOW_LINK).map(drop)
}

/// Refuses if the directory or the cell shows that the current charter is not the latest. Returns
/// whether the cell has shown that it is.
pub fn check(cell: &Cell) -> Result<bool> {
    check_within(cell, SLOW_LINK)
}

pub(crate) fn check_within(cell: &Cell, timeout: Duration) -> Result<bool> {
    let charter = cell.verified_charter()?;
    directory::read_identities(cell)?.check_is_latest(&charter)?;
    check_answers(cell, &charter, timeout)
}

pub(crate) fn check_answers(cell: &Cell, charter: &Charter, timeout: Duration) -> Result<bool> {
    let (lineage, mut serves) = (charter.body.rules.lineage(), false);
    for SignedAnswer { signer, is_fresh } in answers_within(cell, timeout) {
        // A later identity's answer need not be fresh. Any other that is no predecessor comes of
        // founding the cell twice, and may be long dead.
        let is_twin = signer.id() != charter.id() && !charter.predecessors().contains(&signer.id());
        if signer.lineage == lineage
            && (signer.generation > charter.generation() || (is_twin && is_fresh))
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
        serves |= is_fresh && signer.id() == charter.id();
    }
    Ok(serves)
}

/// A verified answer to a challenge. Only an identity that was activated signs one.
pub(crate) struct SignedAnswer {
    pub signer: CellCertificate,
    pub is_fresh: bool,
}

/// Challenges whichever identities of this mesh are at the cell's seats.
pub(crate) fn answers(cell: &Cell) -> Vec<SignedAnswer> {
    answers_within(cell, SLOW_LINK)
}

fn answers_within(cell: &Cell, timeout: Duration) -> Vec<SignedAnswer> {
    let nonce = Hash::random();
    let verified = |reply: &Hearsay| {
        let Some(AdminReply::Inspection(answer)) = reply.signed() else { return None };
        let (signer, seen) = answer.verify(&cell.authority).ok()?;
        Some(SignedAnswer { signer: signer.clone(), is_fresh: seen.nonce == nonce })
    };
    let is_fresh = |reply: &Hearsay| verified(reply).is_some_and(|answer| answer.is_fresh);
    let replies = ask_even_if_slow(cell, &Challenge::new(nonce).request(), timeout, is_fresh);
    replies.iter().filter_map(|(_, reply)| verified(reply)).collect()
}

/// The seats' replies. Those that are late get all of `timeout` only if they could be a cell's
/// majority, and no reply `is_enough`.
pub(crate) fn ask_even_if_slow<'a>(
    cell: &'a Cell,
    request: &AdminRequest,
    timeout: Duration,
    is_enough: impl Fn(&Hearsay) -> bool,
) -> Vec<(&'a SeatConfig, Hearsay)> {
    ask_all_until(cell, request, timeout, |replies: &Replies, waited| {
        let late = replies.iter().filter(|reply| reply.is_none()).count();
        let enough = || replies.iter().flatten().filter(|reply| is_enough(reply)).count();
        match waited >= ANSWER_TIMEOUT {
            true => 2 * late <= VOTER_COUNTS[0].into() || enough() > 0,
            false => waited >= STRAGGLERS && 2 * enough() > replies.len(),
        }
    })
}
