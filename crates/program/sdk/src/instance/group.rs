//! Which launches may take a volume that has copies. Its stores are named only by a launch's manifest.

use crate::{Error, Refusal};
use tallyguard_layout::GroupId;

/// Fails unless a launch whose manifest names `own` may go on from a state that `stored` keeps.
pub(super) fn check_group(own: Option<GroupId>, stored: Option<GroupId>) -> Result<(), Error> {
    let Some(stored) = stored else { return Ok(()) };
    let found = match own {
        Some(own) if own.may_replace(Some(stored)) => return Ok(()),
        Some(own) => {
            format!("names another, number {} of signing key {}", own.number, own.signer_serial)
        }
        None => "names none".into(),
    };
    Err(Refusal::VersionTooLow.because(format_args!(
        "the volume's copies are kept by group number {} of signing key {}, but this manifest \
         {found}; sign a manifest with that group or a later one",
        stored.number, stored.signer_serial
    )))
}
