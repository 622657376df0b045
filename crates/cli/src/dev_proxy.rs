//! What `run --mount` does for a `dev` mesh beside the launch: it packs the program, and is its client.

use crate::failure::Failure;
use crate::mounting::MountFlags;
use crate::proxying::{runtime, warn};
use anyhow::{Context, Result};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::Duration;
use tallyguard_channel::{TlsIdentity, Trust};
use tallyguard_daemon::logging;
use tallyguard_gate::GateClient;
use tallyguard_mount::{AWAIT_READER, MountPlan};
use tallyguard_protocol::manifest::Manifest;
use tallyguard_sdk::SharedPort;
use tempfile::TempDir;

/// All mounted programs of a `dev` mesh have this name, so that one can prepare a volume for another.
const PROGRAM_NAME: &str = "mount";

/// A pack that lasts until the launch, and the throwaway key that its manifest will name.
pub struct DevMount {
    scratch: TempDir,
    ports: Vec<u16>,
    key: TlsIdentity,
    shows_output: bool,
}

/// Dropping it waits until the launch's last line, and its program's, have been passed on.
pub struct DevProxy(Option<JoinHandle<()>>);

impl DevMount {
    /// An argument that names a file outside the mount is packed too.
    pub fn pack(
        flags: &MountFlags,
        (program, args, files): (&Path, &[String], &[PathBuf]),
        shows_output: bool,
    ) -> Result<Self> {
        let directory = std::path::absolute(flags.directory.as_deref().unwrap_or(program))?;
        let is_outside =
            |it: &PathBuf| std::path::absolute(it).is_ok_and(|it| !it.starts_with(&directory));
        let named = args.iter().map(PathBuf::from).filter(|it| it.is_file() && is_outside(it));
        let files = Vec::from_iter(files.iter().cloned().chain(named));
        let (scratch, key) = (tempfile::tempdir()?, TlsIdentity::generate(&[])?);
        let packed = Self { scratch, ports: flags.ports.clone(), key, shows_output };
        if MountPlan::read(program).is_ok() {
            let why = "a pack has its own directory and ports; leave out --mount";
            return Err(Failure::usage(why).into());
        }
        flags.pack(program, args, &files, &packed.path())?;
        Ok(packed)
    }

    pub fn path(&self) -> PathBuf {
        self.scratch.path().join(PROGRAM_NAME)
    }

    /// The pack's arguments, which are to be signed.
    pub fn args(&self) -> Vec<String> {
        vec!["--caller".into(), self.key.pin().to_string()]
    }

    pub fn add_settings(&self, settings: &mut Vec<(String, String)>) {
        if settings.iter().all(|(name, _)| name != "listen") {
            settings.push(("listen".into(), "127.0.0.1:0".into()));
        }
        settings.extend(self.shows_output.then(|| (AWAIT_READER.into(), true.to_string())));
    }

    /// Returns the launch's standard output, whose first line starts the proxy. The ports are bound
    /// now, so that a launch which could not be reached fences nobody.
    pub fn attach(
        &self,
        mesh: &Path,
        manifest: &Manifest,
        timeout: Duration,
    ) -> Result<(DevProxy, PipeWriter)> {
        let bind = |&port: &u16| {
            let bound =
                SharedPort::bind_for((Ipv4Addr::LOCALHOST, port).into(), manifest.volume_id()?);
            Ok((port, bound.with_context(|| format!("cannot publish port {port}"))?))
        };
        let ports = self.ports.iter().map(bind).collect::<Result<Vec<_>>>()?;
        let mut trust = Trust::load(mesh, "", "")?;
        trust.pin(manifest)?;
        let (key, shows_output) = (self.key.clone(), self.shows_output);
        let client = move |gate| {
            GateClient::new(vec![gate], Box::new(move || Ok(trust.clone())), key, timeout)
        };
        let (lines, output) = io::pipe()?;
        let serve = move || {
            if let Err(why) = relay_lines(lines, client, ports, shows_output) {
                logging::say(format_args!("error: the proxy has failed: {why:#}"));
            }
        };
        Ok((DevProxy(Some(std::thread::Builder::new().spawn(serve)?)), output))
    }
}

impl Drop for DevProxy {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

fn relay_lines(
    lines: PipeReader,
    client: impl FnOnce(String) -> std::sync::Arc<GateClient>,
    ports: Vec<(u16, SharedPort)>,
    shows_output: bool,
) -> Result<()> {
    let (mut lines, mut first) = (BufReader::new(lines), String::new());
    lines.read_line(&mut first)?;
    let greeting: serde_json::Value = serde_json::from_str(&first).unwrap_or_default();
    let (runtime, mut follower) = (runtime()?, None);
    let mut forwarders = Vec::new();
    if let Some(gate) = greeting["url"].as_str().and_then(|url| url.strip_prefix("https://")) {
        // No earlier, since the launch takes its limits from this process.
        tallyguard_daemon::raise_file_limit()?;
        let client = client(gate.into());
        for (port, socket) in ports {
            forwarders.push((
                client.clone(),
                runtime.spawn(client.clone().forward(socket.listen()?, port, warn)),
            ));
        }
        let follow = async move { client.follow_output(tokio::io::stderr()).await };
        follower = shows_output.then(|| runtime.spawn(follow));
    }
    // The proxy serves whether or not anybody reads these lines.
    let _ = io::stdout().write_all(first.as_bytes());
    let _ =
        io::copy(&mut lines, &mut io::stdout()).or_else(|_| io::copy(&mut lines, &mut io::sink()));
    runtime.block_on(async {
        for (client, forwarder) in forwarders {
            forwarder.abort();
            client.drain().await;
        }
        if let Some(follower) = follower {
            let _ = follower.await;
        }
    });
    Ok(())
}
