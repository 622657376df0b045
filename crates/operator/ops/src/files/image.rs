//! Finding the node's image, and checking that a file could be launched before it is signed.

use elf::ElfStream;
use elf::abi::{ET_DYN, ET_EXEC};
use elf::endian::AnyEndian;
use std::fs::File;
use std::path::{Path, PathBuf};
use tallyguard_platform::Measurer;
use tallyguard_protocol::ids::Hash;

/// The file name of the node's own image, which is installed beside `tallyguard`.
const NODE_IMAGE: &str = "tallyguard-node";
/// The arguments that `manifest node` signs. Both `tallyguard-node` and `tallyguard` take them.
pub const NODE_ARGS: [&str; 2] = ["enclave", "node"];

/// What a local mesh signs and launches as its node.
#[derive(Debug, Clone)]
pub struct NodeImage {
    pub path: PathBuf,
    pub args: [&'static str; 2],
}

impl NodeImage {
    /// The `tallyguard-node` beside `tallyguard` or, without one, the node inside `tallyguard`.
    pub fn installed_with(tallyguard: &Path) -> Self {
        let beside = node_image_beside(tallyguard).filter(|_| !is_under_cargo_run());
        Self { path: beside.unwrap_or_else(|| tallyguard.into()), args: NODE_ARGS }
    }

    /// What `tallyguard enclave NAME` runs.
    pub fn built_in(tallyguard: &Path, name: &'static str) -> Self {
        Self { path: tallyguard.into(), args: ["enclave", name] }
    }
}

/// Where a host looks, at each launch, for the image that a node's manifest names.
#[derive(Debug, Clone)]
pub enum ImageSource {
    File(PathBuf),
    /// The `tallyguard-node` beside this `tallyguard`, unless the manifest names `tallyguard` itself.
    InstalledWith(PathBuf),
    /// The same choice, for a local mesh that has found both files already.
    Either {
        node: PathBuf,
        tallyguard: PathBuf,
    },
}

impl ImageSource {
    /// If no file is the `signed` one, it returns the one that should have been.
    pub fn find(&self, signed: Hash, measurer: &mut Measurer) -> PathBuf {
        let (node, tallyguard) = match self {
            Self::File(path) => return path.clone(),
            Self::InstalledWith(tallyguard) => (node_image_beside(tallyguard), tallyguard),
            Self::Either { node, tallyguard } => (Some(node.clone()), tallyguard),
        };
        let mut is_signed = |path: &Path| measurer.measure(path).is_ok_and(|hash| hash == signed);
        match node {
            Some(node) if is_signed(&node) || !is_signed(tallyguard) => node,
            _ => tallyguard.clone(),
        }
    }
}

fn node_image_beside(tallyguard: &Path) -> Option<PathBuf> {
    let path = tallyguard.canonicalize().ok()?.with_file_name(NODE_IMAGE);
    path.is_file().then_some(path)
}

/// `cargo run` builds only `tallyguard`, so an image beside it may be of older sources.
/// `cargo test` builds both, and says so with the second variable.
fn is_under_cargo_run() -> bool {
    std::env::var_os("CARGO_PKG_NAME").is_some_and(|name| name == "tallyguard")
        && std::env::var_os("CARGO_BIN_EXE_tallyguard").is_none()
}

/// Says what is wrong, unless `path` is a whole executable. It may be for another processor.
pub(crate) fn check_executable(path: &Path) -> Result<(), String> {
    let file = File::open(path).map_err(|error| error.to_string())?;
    let length = file.metadata().map_err(|error| error.to_string())?.len();
    let elf = ElfStream::<AnyEndian, _>::open_stream(file)
        .map_err(|_| "it is not an ELF executable, or is only a part of one")?;
    let is_cut =
        |it: &elf::segment::ProgramHeader| it.p_offset.saturating_add(it.p_filesz) > length;
    if ![ET_EXEC, ET_DYN].contains(&elf.ehdr.e_type) || elf.ehdr.e_entry == 0 {
        Err("it is a library or an object file, not an executable".into())
    } else if elf.segments().iter().any(is_cut) {
        Err("it is cut short".into())
    } else {
        Ok(())
    }
}
