//! Arguments that many commands share.

use crate::failure::Failure;
use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::{ByteSize, Name};
use tallyguard_ops::files::image::ImageSource;
use tallyguard_ops::files::volume_list;
use tallyguard_protocol::authority::Signer;

#[derive(clap::Args)]
pub struct MeshArg {
    /// The mesh directory, which holds tallyguard.toml.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_MESH", default_value = ".", global = true)]
    pub mesh: PathBuf,
}

impl MeshArg {
    pub fn open(&self) -> anyhow::Result<MeshDir> {
        MeshDir::open(&self.mesh)
    }
}

#[derive(clap::Args)]
pub struct TimeoutArg {
    /// How long to wait for the nodes.
    #[arg(long, value_name = "SECONDS", env = "TALLYGUARD_TIMEOUT", global = true)]
    #[arg(default_value = "30", value_parser = seconds)]
    pub timeout: Duration,
}

pub fn name_and_value(text: &str) -> Result<(String, String), &'static str> {
    let pair = text.split_once('=').filter(|(name, _)| !name.is_empty());
    pair.map(|(name, value)| (name.into(), value.into())).ok_or("write it as NAME=VALUE")
}

/// A positive number of seconds, up to a day.
pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse::<f64>() {
        Ok(seconds) if seconds > 0.0 && seconds <= 86_400.0 => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("expected a number of seconds, above 0 and at most 86400".into()),
    }
}

#[derive(clap::Args)]
pub struct CellArg {
    #[command(flatten)]
    pub mesh: MeshArg,
    /// The cell's name in the config, if there are several. TALLYGUARD_CELL stands in for it, but
    /// never narrows a command that is for every cell.
    #[arg(long = "cell", value_name = "NAME", global = true)]
    flag: Option<String>,
}

impl CellArg {
    /// For a command that concerns one cell.
    pub fn name(&self) -> Option<String> {
        let exported = || std::env::var_os("TALLYGUARD_CELL").map(|it| it.to_string_lossy().into());
        self.flag.clone().or_else(exported)
    }

    /// For a command that is otherwise for every cell.
    pub fn flag(&self) -> Option<&str> {
        self.flag.as_deref()
    }

    /// Where [`Self::name`] comes from, for an error.
    pub fn source(&self) -> &'static str {
        if self.flag.is_some() { "--cell" } else { "TALLYGUARD_CELL" }
    }

    pub fn open(&self) -> anyhow::Result<(MeshDir, Cell)> {
        let mesh = self.mesh.open()?;
        let cell = mesh.cell(self.name().as_deref())?;
        Ok((mesh, cell))
    }
}

#[derive(clap::Args)]
pub struct MachineArg {
    /// The name that this machine was enrolled under, if the config does not say.
    #[arg(long, value_name = "NAME", env = "TALLYGUARD_MACHINE")]
    pub machine: Option<Name>,
}

#[derive(clap::Args)]
pub struct CopiesArg {
    /// With 3, stores in three zones keep the volume, and it outlives any one of them.
    #[arg(long, value_name = "1|3", value_parser = ["1", "3"], hide_possible_values = true)]
    copies: Option<String>,
    /// The most that the volume's files may take in each store, such as 2GiB. It can only be raised.
    #[arg(long, value_name = "SIZE", requires = "copies")]
    space: Option<ByteSize>,
}

impl CopiesArg {
    pub fn is_given(&self) -> bool {
        self.copies.is_some()
    }

    pub fn asks_for_three(&self) -> Result<bool, Failure> {
        match (self.copies.as_deref(), self.space) {
            (Some("1"), Some(_)) => Err(Failure::usage("--space needs --copies 3")),
            (copies, _) => Ok(copies == Some("3")),
        }
    }

    pub fn space(&self) -> Option<u64> {
        self.space.map(|space| space.0)
    }
}

#[derive(clap::Args)]
pub struct PlatformArg {
    /// Reach the platform through its socket in this directory, as from a container.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_PLATFORM_DIR")]
    pub platform_dir: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct NodeFilesArg {
    /// The image that the node's manifest names [default: the tallyguard-node beside this binary,
    /// or this binary if the manifest names it].
    #[arg(long, value_name = "FILE", env = "TALLYGUARD_IMAGE")]
    image: Option<PathBuf>,
    /// The node's manifest [default: cells/CELL/node.manifest].
    #[arg(long, value_name = "FILE", env = "TALLYGUARD_MANIFEST")]
    manifest: Option<PathBuf>,
}

impl NodeFilesArg {
    /// By its path, so that a new release installed there runs from the next launch.
    pub fn image(&self, mesh: &MeshDir) -> io::Result<ImageSource> {
        Ok(match mesh.choose_path(self.image.clone(), &mesh.config.node.image) {
            Some(named) => ImageSource::File(named),
            None => ImageSource::InstalledWith(std::env::current_exe()?),
        })
    }

    pub fn names_either(&self) -> bool {
        self.image.is_some() || self.manifest.is_some()
    }

    pub fn manifest(&self, mesh: &MeshDir) -> Option<PathBuf> {
        mesh.choose_path(self.manifest.clone(), &mesh.config.node.manifest)
    }
}

#[derive(clap::Args)]
pub struct SignerArg {
    /// The signing key, with its signed delegation beside it.
    #[arg(long, value_name = "FILE", env = "TALLYGUARD_SIGNING_KEY", global = true)]
    signing_key: Option<PathBuf>,
}

impl SignerArg {
    pub fn load(&self, mesh: &MeshDir) -> anyhow::Result<Signer> {
        mesh.signer(self.signing_key.clone())
    }

    pub fn path(&self, mesh: &MeshDir) -> anyhow::Result<PathBuf> {
        mesh.signer_path(self.signing_key.clone())
    }
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct VolumesArg {
    /// A volume's name. Repeat it for more.
    #[arg(long = "volume", value_name = "NAME")]
    names: Vec<String>,
    /// A file with one volume's name on each line. A line that starts with # is a comment.
    #[arg(long = "volumes", value_name = "FILE")]
    list: Option<PathBuf>,
}

impl VolumesArg {
    /// Sorted, with each name once.
    pub fn read(self) -> anyhow::Result<Vec<String>> {
        let listed = self.list.as_deref().map(volume_list::read).transpose()?;
        let names: BTreeSet<String> = listed.into_iter().flatten().chain(self.names).collect();
        if names.is_empty() {
            return Err(Failure::usage("the list of volumes is empty").into());
        }
        Ok(names.into_iter().collect())
    }
}

#[derive(clap::Args)]
pub struct Confirm {
    /// Go ahead without asking.
    #[arg(long, global = true)]
    pub yes: bool,
}

impl Confirm {
    /// Shows what is about to happen, and goes on only with --yes or once `word` is typed.
    pub fn ask(&self, meaning: &str, word: &str) -> anyhow::Result<()> {
        tallyguard_daemon::logging::flush();
        // The queue may drop a line, and nobody should answer a question that was not shown.
        eprintln!("{}", tallyguard_daemon::logging::styled(meaning));
        if self.yes {
            return Ok(());
        }
        let mut answer = String::new();
        if io::stdin().is_terminal() {
            eprint!("Type {word:?} to go ahead: ");
            io::stdin().read_line(&mut answer)?;
        }
        if answer.trim() != word {
            let how = format!("nothing was done; type {word:?} at a terminal, or add --yes");
            return Err(Failure::usage(how).into());
        }
        Ok(())
    }
}
