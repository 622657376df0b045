//! Which launches may take a volume that has copies. Its head names its group, and only a launch whose
//! manifest has that group or a later one may go on from it.

use crate::{Error, Refusal};
use tallyguard_protocol::group::{GroupId, SignedGroup};
use tallyguard_protocol::planted::Bug;

/// Fails unless a launch whose manifest names `own` may go on from a state that `stored` keeps.
pub(super) fn check_group(own: Option<SignedGroup>, stored: Option<GroupId>) -> Result<(), Error> {
    let Some(stored) = stored else { return Ok(()) };
    let found = match own {
        Some(own) if own.may_replace(Some(stored)) || Bug::OlderGroupMayClaim.is_planted() => {
            return Ok(());
        }
        Some(SignedGroup { id: own, .. }) => {
            format!("names another, number {} of signing key {}", own.number, own.signer_serial)
        }
        None => "names none".into(),
    };
    Err(Refusal::VersionTooLow.because(format_args!(
        "the volume's copies are kept by group number {} of signing key {}, but this manifest \
         {found}; sign a manifest with that group or a later one, and with that key or a newer one",
        stored.number, stored.signer_serial
    )))
}

/// For a launch that has only the stores' word, since they no longer give it the head.
pub(super) fn group_is_replaced() -> Error {
    Refusal::VersionTooLow.because(
        "the volume has gone to a later group of stores than this manifest names; launch it with \
         the volume's new manifest",
    )
}
