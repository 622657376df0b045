//! The flags that describe a mounted directory, which `run` and `pack` share.

use crate::failure::Failure;
use anyhow::Result;
use std::path::{Path, PathBuf};
use tallyguard_pack::{RootRecipe, Unpackable, pack_root};

#[derive(clap::Args)]
pub struct MountFlags {
    /// The program is an unmodified one, which finds its volume as a directory at this path.
    ///
    /// Only the program sees that directory. Beside it, it sees just its libraries and each --file,
    /// which may be a folder. It can be reached only through a proxy, and can connect to nothing.
    #[arg(long = "mount", value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// With --mount: a TCP port of the program that clients may reach. Repeat it for more.
    #[arg(long = "publish", value_name = "PORT", requires = "directory")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub ports: Vec<u16>,
    /// With --mount: a variable of the program's environment. It is signed, and hosts can read it.
    #[arg(long = "env", value_name = "NAME=VALUE", requires = "directory")]
    #[arg(value_parser = crate::args::name_and_value)]
    pub environment: Vec<(String, String)>,
}

impl MountFlags {
    /// Returns how many files it has packed.
    pub fn pack(
        &self,
        program: &Path,
        args: &[String],
        files: &[PathBuf],
        out: &Path,
    ) -> Result<usize> {
        let directory = self.directory.as_deref().expect("only --mount leads here");
        let (environment, ports) = (&self.environment[..], &self.ports[..]);
        pack_root(&RootRecipe { program, args, environment, files, directory, ports }, out)
            .map_err(|why| if why.is::<Unpackable>() { Failure::usage(why).into() } else { why })
    }
}
