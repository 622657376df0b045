//! Launching a program on this machine, for `run` and `volume verify`.

use crate::args::{MachineArg, PlatformArg};
use crate::failure::{Failure, code_of_launch};
use anyhow::Result;
use serde_json::Value;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_dev::ProgramHost;
use tallyguard_ops::MeshDir;
use tallyguard_platform::{LaunchError, LaunchSpec, PlatformAddress, Running};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_sdk::HostSettings;

/// A timeout that suits a request may be too short for measuring an image.
const LEAST_LAUNCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The machine that a program is launched on, and what it tells the program.
pub struct Launcher {
    machine: PublicKey,
    socket_dir: Option<PathBuf>,
    settings: Value,
    timeout: Duration,
}

impl Launcher {
    pub fn new(mesh: &MeshDir, on: &MachineArg, timeout: Duration) -> Result<Self> {
        let ProgramHost { machine, agent } = ProgramHost::on(mesh, on.machine.clone())?;
        let agent = tallyguard_daemon::resolve(&agent)?;
        let settings = HostSettings { agent, timeout_s: Some(timeout.as_secs_f64()) };
        let timeout = timeout.max(LEAST_LAUNCH_TIMEOUT);
        Ok(Self { machine, socket_dir: None, settings: serde_json::to_value(settings)?, timeout })
    }

    pub fn through(self, platform: &PlatformArg) -> Self {
        Self { socket_dir: platform.platform_dir.clone(), ..self }
    }

    /// Adds settings of the program's own.
    pub fn with(mut self, settings: &[(String, String)]) -> Result<Self> {
        for (name, value) in settings {
            if self.settings.get(name).is_some() {
                let why =
                    format!("--set {name} is given twice, or is a setting that `run` makes itself");
                return Err(Failure::usage(why).into());
            }
            self.settings[name] = value.as_str().into();
        }
        Ok(self)
    }

    /// The launch cannot claim the volume, whatever SDK its program has.
    pub fn only_to_verify(mut self) -> Self {
        let settings = self.settings.as_object_mut().expect("the settings are an object");
        let own = ["agent", "timeout_s"].into_iter().filter_map(|name| settings.remove_entry(name));
        let own = Value::Object(own.collect());
        settings.insert(HostSettings::VERIFY.into(), own);
        self
    }

    pub fn launch(
        &self,
        manifest: &SignedManifest,
        image: &Path,
        files: &[PathBuf],
        dir: &Path,
        stdio: [BorrowedFd; 3],
    ) -> Result<Running> {
        let launch = LaunchSpec {
            manifest,
            image,
            files,
            dir,
            settings: &serde_json::to_vec(&self.settings)?,
            stdio,
            timeout: self.timeout,
        };
        let address =
            PlatformAddress { machine: self.machine, socket_dir: self.socket_dir.as_deref() };
        Ok(tallyguard_platform::launch(address, launch).map_err(explain)?)
    }
}

fn explain(error: LaunchError) -> Failure {
    let advice = match error {
        LaunchError::NoPlatform(_) => {
            "; is `tallyguard dev` or `tallyguard platform` running? From a \
            container, give both it and this command a --platform-dir"
        }
        _ => "",
    };
    Failure::new(code_of_launch(&error), format_args!("{error}{advice}"))
}
