//! Arguments that many commands share.

use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::MeshDir;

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

/// A positive number of seconds, up to a day.
pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse::<f64>() {
        Ok(seconds) if seconds > 0.0 && seconds <= 86_400.0 => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("expected a number of seconds, above 0 and at most 86400".into()),
    }
}
