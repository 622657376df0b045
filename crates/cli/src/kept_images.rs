//! A pack's image is its file server or its interpreter, which an upgrade of the host replaces.
//! So signing keeps that image beside the manifests, and `run` launches it from there.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_ops::files::document::{create_dir, exists, parent, replace_file};
use tallyguard_ops::manifests::measure;
use tallyguard_protocol::ids::Hash;

const FOLDER: &str = "images";

/// Call it before writing the manifests, so that none is ever without its image.
pub fn keep(image: &Path, signed: Hash, manifests: &Path) -> Result<()> {
    let kept = manifests.join(FOLDER).join(signed.to_string());
    if exists(&kept)? && measure(&kept)? == signed {
        return Ok(());
    }
    let bytes = fs::read(image).with_context(|| format!("cannot read {image:?}"))?;
    ensure!(Hash::of_image(&bytes) == signed, "{image:?} changed while it was being signed");
    create_dir(parent(&kept))?;
    replace_file(&kept, &bytes, false)
}

/// The `signed` image, if it is kept beside this manifest under any name.
pub fn find(signed: Hash, manifest: &Path) -> Result<Option<PathBuf>> {
    let folder = parent(manifest).join(FOLDER);
    if !folder.is_dir() {
        return Ok(None);
    }
    let listed = fs::read_dir(&folder).and_then(|it| it.map(|file| Ok(file?.path())).collect());
    let mut kept: Vec<PathBuf> = listed.with_context(|| format!("cannot list {folder:?}"))?;
    kept.sort_by_key(|path| !path.ends_with(signed.to_string()));
    // A file that cannot be read, such as one that is still being copied, must stop no other.
    Ok(kept.into_iter().find(|path| path.is_file() && measure(path).is_ok_and(|it| it == signed)))
}
