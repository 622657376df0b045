//! An operator's word that a copy of a node's disk has taken the original's place.

use anyhow::{Context, Result};
use std::path::Path;
use tallyguard_control::home::{self, HomeFile};
use tallyguard_enclave::Dir;

/// The logs in a directory that is not their members' home.
pub struct CopiedLogs {
    dir: Dir,
    homes: Vec<String>,
}

impl CopiedLogs {
    /// Fails if the directory has no log at all.
    pub fn find(data_dir: &Path) -> Result<Self> {
        let cannot_read = || format!("cannot read the data directory {data_dir:?}");
        let dir = Dir::at(data_dir).with_context(cannot_read)?;
        let mut homes = Vec::from_iter(home::names_in(&dir).with_context(cannot_read)?);
        anyhow::ensure!(!homes.is_empty(), "{data_dir:?} holds no log; copy the files in first");
        homes.retain(|name| home::find(&dir, name).ok() != Some(HomeFile::Here));
        Ok(Self { dir, homes })
    }

    /// With no links in it.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    pub fn count(&self) -> usize {
        self.homes.len()
    }

    pub fn adopt(self) -> Result<()> {
        self.homes.iter().try_for_each(|name| {
            home::adopt(&self.dir, name)
                .with_context(|| format!("cannot write {:?}", self.path().join(name)))
        })
    }
}
