//! The serial of the newest unlimited key that a cell is known to have.
//!
//! A program follows no activation by an older key than its manifest's, and a limited key activates
//! nothing. So what a limited key with a higher serial signs would not boot after a recovery.

use crate::cell::Cell;
use crate::files::document::{Document, exists};
use crate::invalid;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::RecoveryRule;

const FILE: &str = "main-key.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MainKey {
    serial: u32,
}

impl Document for MainKey {
    const FORMAT: &'static str = "main key";
}

/// Notes that the unlimited `signer` has signed for the cell's nodes.
pub(crate) fn record(cell: &Cell, signer: &Signer) -> Result<()> {
    raise(cell, signer.delegation.unverified().serial)
}

pub(crate) fn raise(cell: &Cell, serial: u32) -> Result<()> {
    if recorded(cell)? < Some(serial) {
        MainKey { serial }.replace(&cell.dir.join(FILE))?;
    }
    Ok(())
}

/// Refuses a limited `signer` whose programs would not follow a recovery of the cell.
pub(crate) fn check_covers(cell: &Cell, signer: &Signer) -> Result<()> {
    let delegation = signer.delegation.unverified();
    if delegation.limits.is_none() || cell.rules()?.recovery != RecoveryRule::Allowed {
        return Ok(());
    }
    match recorded(cell)? {
        Some(main) if main < delegation.serial => Err(invalid!(
            "this limited key has serial {}, and the main key of cell {} has serial {main}, so these \
             programs would not boot after a recovery. Use a limited key with serial {main} or \
             lower, or first sign the cell's node manifest with a newer main key",
            delegation.serial,
            cell.name
        )),
        _ => Ok(()),
    }
}

pub(crate) fn recorded(cell: &Cell) -> Result<Option<u32>> {
    let path = cell.dir.join(FILE);
    exists(&path)?.then(|| Ok(MainKey::load(&path)?.serial)).transpose()
}
