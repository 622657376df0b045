//! What must hold of the repository itself.

mod imports;
mod known_issues;
mod layers;
mod limits;
mod links;
mod names;
mod node_image;
mod resuming;

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// What `dir` holds directly.
fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// The directory of each crate of the product. All but the command's are in a group.
fn product_crates() -> Vec<PathBuf> {
    let crates_in = |dir: PathBuf| if dir.ends_with("cli") { vec![dir] } else { entries(&dir) };
    entries(&root().join("crates")).into_iter().flat_map(crates_in).collect()
}

/// The same, with the lab's.
fn all_crates() -> Vec<PathBuf> {
    let lab = entries(&root().join("lab")).into_iter();
    product_crates().into_iter().chain(lab.filter(|dir| dir.join("Cargo.toml").exists())).collect()
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{path:?}: {error}"))
}
