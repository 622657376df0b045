//! Whether a node's manifest and its image fit together.

use crate::cell::Cell;
use crate::files::document::Document;
use crate::files::image::ImageSource;
use crate::invalid;
use anyhow::{Context, Result};
use std::path::Path;
use tallyguard_platform::Measurer;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::manifest::{Role, SignedManifest};

/// The image that `path` is signed for, if it is the manifest of a node of `cell`.
pub fn signed_image(cell: &Cell, path: &Path) -> Result<Hash> {
    let signed = SignedManifest::load(path)?;
    let manifest = signed.verify(&cell.authority).map_err(|why| invalid!("{path:?}: {why}"))?;
    if manifest.role != Role::Node || manifest.origin != cell.rules()?.origin() {
        return Err(invalid!("{path:?} is not for a node of cell {}", cell.name));
    }
    Ok(manifest.image)
}

/// Whether a platform would launch `image` under `manifest`, as a node of `cell`.
pub fn check_image(
    cell: &Cell,
    manifest: &Path,
    image: &ImageSource,
    measurer: &mut Measurer,
) -> Result<()> {
    let signed = signed_image(cell, manifest)?;
    let image = image.find(signed, measurer);
    let found = measurer.measure(&image).with_context(|| format!("cannot read {image:?}"))?;
    if found != signed {
        return Err(invalid!(
            "the node manifest {manifest:?} does not match the binary {image:?}, so no node can \
             start from them: it is signed for the image {signed:.16}, not {found:.16}"
        ));
    }
    Ok(())
}
