//! One machine with its platform running, and the operator's keys to sign for it.

use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tallyguard_platform::{
    LaunchError, LaunchSpec, MachineSecrets, OWN_IMAGE, PlatformRoot, Running, host_command,
    launch, measure, tied_command,
};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::limits::Limits;
use tallyguard_protocol::manifest::{Manifest, Program, Role, SignedManifest};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;
use tempfile::TempDir;

pub struct Rig {
    pub scratch: TempDir,
    pub operator: Testbed,
    pub secrets: MachineSecrets,
    pub platform: Child,
    /// What the platform will launch: this binary, as an enclave.
    pub manifest: Manifest,
}

impl Rig {
    pub fn new() -> Self {
        Self::with_platform(|_| {})
    }

    pub fn with_platform(adjust: impl FnOnce(&mut Command)) -> Self {
        let (scratch, root) = (tempfile::tempdir().unwrap(), PlatformRoot::generate());
        let mut operator = Testbed::new(1);
        operator.authority.platform_root = root.public();
        let secrets = root.enrol(&operator.authority);
        secrets.save(&scratch.path().join("secrets")).unwrap();
        std::fs::create_dir(scratch.path().join("host")).unwrap();

        let mut command = tied_command(std::env::current_exe().unwrap());
        command.args(["play", "platform"]).arg(scratch.path().join("secrets"));
        adjust(&mut command);
        let mut platform = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(platform.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap() == "ready"));

        let manifest = Manifest {
            image: measure(Path::new(OWN_IMAGE)).unwrap(),
            args: vec!["play".into(), "enclave".into()],
            ..Testbed::node_manifest(operator.rules(3, 0).origin())
        };
        Self { scratch, operator, secrets, platform, manifest }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn signed(&self) -> SignedManifest {
        self.operator.signer.sign(self.manifest.clone())
    }

    /// What a thief is after, in hex.
    pub fn sealing_key(&self) -> String {
        let credentials =
            self.secrets.clone().into_machine().issue(self.signed(), Secret::random());
        hex::encode(credentials.unwrap().sealing_key.expose())
    }

    pub fn launch(&self, manifest: &SignedManifest, dir: &Path) -> Guest {
        Guest::launch(self.secrets.machine(), manifest, Path::new(OWN_IMAGE), dir).unwrap()
    }

    /// A program's manifest for this binary, signed by a key that reaches only that volume.
    pub fn limited(&self) -> SignedManifest {
        let cell = Testbed::new(1).paper_cell().charter.reference();
        let role = Role::Program(Program { name: "test".into(), volume: "trial-1".into(), cell });
        let limits = Limits { volume_prefixes: ["trial-".into()].into(), ..Limits::default() };
        self.operator.limited_signer(limits).sign(Manifest { role, ..self.manifest.clone() })
    }

    /// This binary, confined as `dev` confines its relays.
    pub fn relay(&self) -> Command {
        let mut relay = host_command(Path::new(OWN_IMAGE), Some(&self.path("host"))).unwrap();
        relay.arg("play").env("MACHINE", self.secrets.machine().to_string());
        relay
    }

    /// Under root, making a relay's command does that.
    pub fn give_home_to_hosts(&self) {
        drop(self.relay());
    }

    /// This binary as a host that can launch, with `manifest` in its home. It has a relay's user,
    /// and is not confined.
    pub fn host(&self, manifest: &SignedManifest) -> Command {
        self.give_home_to_hosts();
        let (home, binary) = (self.path("host"), self.path("host/binary"));
        std::fs::write(home.join("manifest"), wire::LAUNCH.encode(manifest)).unwrap();
        if !binary.exists() {
            std::fs::copy(OWN_IMAGE, &binary).unwrap();
        }
        for path in [self.scratch.path(), &binary] {
            std::fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
        }
        let (owner, mut host) = (home.metadata().unwrap(), Command::new(binary));
        host.uid(owner.uid()).gid(owner.gid()).current_dir(home);
        host.arg("play").env("MACHINE", self.secrets.machine().to_string());
        host
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.platform.kill().unwrap();
        self.platform.wait().unwrap();
    }
}

/// What a command prints. It must succeed, so that a crash cannot pass for a failed attempt.
pub fn said(command: &mut Command) -> String {
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", output.status);
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// A launched enclave, which answers each line with a line.
pub struct Guest {
    pub running: Running,
    input: PipeWriter,
    output: BufReader<PipeReader>,
}

impl Guest {
    pub fn launch(
        machine: PublicKey,
        manifest: &SignedManifest,
        image: &Path,
        dir: &Path,
    ) -> Result<Self, LaunchError> {
        let ((stdin, input), (output, stdout), stderr) = (io::pipe()?, io::pipe()?, io::stderr());
        let stdio = [stdin.as_fd(), stdout.as_fd(), stderr.as_fd()];
        let running = launch(
            machine,
            LaunchSpec {
                manifest,
                image,
                files: &[],
                dir,
                settings: b"hello",
                stdio,
                timeout: Duration::from_secs(120),
            },
        )?;
        Ok(Self { running, input, output: BufReader::new(output) })
    }

    pub fn tell(&mut self, line: &str) {
        writeln!(self.input, "{line}").unwrap();
    }

    pub fn ask(&mut self, question: &str) -> String {
        self.tell(question);
        self.hear()
    }

    pub fn hear(&mut self) -> String {
        self.output.by_ref().lines().next().unwrap().unwrap()
    }
}
