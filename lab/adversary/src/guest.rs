//! Enclave programs as their host sees them: things to launch, talk to, pause and kill.

use crate::caller::{Caller, Conversation};
use crate::disk::Snapshot;
use crate::net::TimeRelay;
use anyhow::{Context, Result, bail};
use serde_json::Value;
use std::fs::File;
use std::io::{self, BufRead, BufReader, PipeWriter, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use tallyguard_channel::{TlsIdentity, Trust};
use tallyguard_dev::{DEV_SPACE, LocalHost, LocalMesh, ProgramHost};
use tallyguard_ops::manifests::{self, Release};
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::names::StoreNames;
use tallyguard_ops::stores::plan::StorePlan;
use tallyguard_platform::{LaunchSpec, Running};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::group::Copies;
use tallyguard_protocol::ids::{PublicKey, VolumeId};
use tallyguard_protocol::manifest::{Role, SignedManifest};
use tallyguard_protocol::store_settings::StoreAddresses;
use tallyguard_sdk::HostSettings;

/// How long to wait for an answer that is due. Generous, for a busy machine with two cores.
pub const LONG_WAIT: Duration = Duration::from_secs(60);

/// An executable, and the arguments that its manifest gives it.
#[derive(Debug, Clone)]
pub struct Program {
    pub image: PathBuf,
    pub files: Vec<PathBuf>,
    pub release: Release,
    /// The program's own, which the host gives at each launch.
    settings: Vec<(&'static str, String)>,
    caller: Option<TlsIdentity>,
}

impl Program {
    pub fn new(image: &Path, args: Vec<String>) -> Result<Self> {
        let (program, hash) = ("guest".into(), manifests::measure(image)?);
        let release =
            Release { program, image: hash, args, files: Vec::new(), security_version: 1 };
        Ok(Self {
            image: image.into(),
            files: Vec::new(),
            release,
            settings: Vec::new(),
            caller: None,
        })
    }

    /// The same program, with the further files that its arguments name.
    pub fn with_files(mut self, files: Vec<PathBuf>) -> Result<Self> {
        self.release.files = manifests::measure_files(&files, &self.release.args)?;
        Ok(Self { files, ..self })
    }

    /// The same program, told to serve HTTPS on loopback to a new caller.
    pub fn serving_https(mut self) -> Result<Self> {
        let caller = TlsIdentity::generate(&["caller"])?;
        for arg in &mut self.release.args {
            *arg = arg.replace("{caller-certificate}", &caller.certificate_pem());
        }
        self.release.args.push(format!("--caller={}", caller.pin()));
        self.settings.push(("listen", "127.0.0.1:0".into()));
        Ok(Self { caller: Some(caller), ..self })
    }

    /// The same program, told to believe the servers behind `relay`.
    pub fn timed_by(mut self, relay: &TimeRelay) -> Self {
        self.release.args.extend(relay.keys().map(|key| format!("--time-key={key}")));
        self.settings.push(("time", relay.address().to_string()));
        self
    }

    /// A sample or a control, in the `tallyguard` binary at `image`.
    pub fn built_in(image: &Path, name: &str) -> Result<Self> {
        let args: &[&str] = match name {
            "https-limiter" => &["enclave", "limiter", "--lockout=15m"],
            "https-vault" => &["enclave", "vault", "--daily-limit=3"],
            _ => &["enclave", name],
        };
        Self::new(image, args.iter().map(|&arg| arg.into()).collect())
    }
}

/// A program that is signed for one volume. A host may launch it any number of times.
#[derive(Debug, Clone)]
pub struct Guest {
    pub settings: HostSettings,
    program: Program,
    manifest: SignedManifest,
    machine: PublicKey,
    stores: StoreAddresses,
    home: PathBuf,
}

impl Guest {
    /// Signs `program` with the mesh's throwaway key, for a volume in its first cell.
    pub fn new(mesh: &LocalMesh, program: &Program, volume: &str) -> Result<Self> {
        let cell = mesh.dir().cells().remove(0).charter()?;
        let manifest = program.release.manifest(volume, cell.body.rules.origin(), cell.reference());
        let home = mesh.dir().path.join("guests");
        std::fs::create_dir_all(&home)?;
        Ok(Self {
            settings: HostSettings { agent: mesh.agent(), timeout_s: None },
            program: program.clone(),
            manifest: mesh.signer().sign(manifest),
            machine: ProgramHost::of(mesh.dir())?.machine,
            stores: StoreAddresses::default(),
            home,
        })
    }

    /// The same guest, signed anew to pin the identity of `charter`.
    pub fn pinning(&self, mesh: &LocalMesh, charter: &Charter) -> Self {
        let mut manifest = self.manifest.unverified().clone();
        if let Role::Program(program) | Role::ProgramWithCopies(program, ..) = &mut manifest.role {
            program.cell = charter.reference();
        }
        Self { manifest: mesh.signer().sign(manifest), ..self.clone() }
    }

    /// The same guest, signed anew for the mesh's first group of stores. Launch it [on](Self::on) one of those.
    pub fn with_copies(&self, mesh: &LocalMesh) -> Result<Self> {
        let group = StorePlan::read(&mesh.dir().path)?.latest(1)?.clone();
        let copies = Copies { group, space: DEV_SPACE.0, store_floors: Default::default() };
        let manifest = self.manifest.unverified().clone().with_copies(Some(copies));
        let mut names = StoreNames::default();
        names.follow(&StoreHosts::of(mesh.dir())?);
        let stores = names.await_first_lookups().clone();
        Ok(Self { manifest: mesh.signer().sign(manifest), stores, ..self.clone() })
    }

    /// The same guest, signed anew with what `change` makes of its copies. None means one copy.
    pub fn with_other_copies(
        &self,
        mesh: &LocalMesh,
        change: impl FnOnce(Copies) -> Option<Copies>,
    ) -> Self {
        let own = self.manifest.unverified();
        let Role::ProgramWithCopies(program, _, copies) = &own.role else { return self.clone() };
        let manifest =
            self.program.release.manifest(&program.volume, own.origin.clone(), program.cell);
        let manifest = mesh.signer().sign(manifest.with_copies(change(copies.clone())));
        Self { manifest, ..self.clone() }
    }

    /// The same guest, told that the store of `host` is at `address`.
    pub fn finding(&self, host: &LocalHost, address: SocketAddr) -> Self {
        let mut guest = self.clone();
        guest.stores.0.insert(host.host.key, address);
        guest
    }

    pub fn volume(&self) -> VolumeId {
        self.manifest.unverified().volume_id().expect("it is a program's manifest")
    }

    /// The same guest, on that host's machine.
    pub fn on(&self, host: &LocalHost) -> Self {
        Self { machine: host.host.key, ..self.clone() }
    }

    /// The same guest, told that its agent is at `agent`.
    pub fn via(&self, agent: SocketAddr) -> Self {
        Self { settings: HostSettings { agent, ..self.settings }, ..self.clone() }
    }

    /// The same guest, told how long to wait for the mesh.
    pub fn waiting(&self, timeout: Duration) -> Self {
        let settings = HostSettings { timeout_s: Some(timeout.as_secs_f64()), ..self.settings };
        Self { settings, ..self.clone() }
    }

    /// Launches it in a new directory that holds `disk`.
    pub fn launch(&self, disk: &Snapshot) -> Result<Instance> {
        let dir = tempfile::Builder::new().prefix("disk-").tempdir_in(&self.home)?.keep();
        disk.restore(&dir)?;
        self.launch_in(&dir)
    }

    /// Launches `count` clones at once, each on its own copy of `disk`.
    pub fn launch_clones(&self, count: usize, disk: &Snapshot) -> Result<Vec<Instance>> {
        tallyguard_ops::in_parallel(0..count, |_| self.launch(disk)).into_iter().collect()
    }

    pub fn launch_in(&self, dir: &Path) -> Result<Instance> {
        let ((its_stdin, stdin), (stdout, its_stdout)) = (io::pipe()?, io::pipe()?);
        let log = File::options().create(true).append(true).open(self.log())?;
        let mut settings = serde_json::to_value(self.settings)?;
        for (name, value) in &self.program.settings {
            settings[name] = value.as_str().into();
        }
        if !self.stores.0.is_empty() {
            settings[StoreAddresses::SETTING] = self.stores.to_string().into();
        }
        let launch = LaunchSpec {
            manifest: &self.manifest,
            image: &self.program.image,
            files: &self.program.files,
            dir,
            settings: &serde_json::to_vec(&settings)?,
            stdio: [its_stdin.as_fd(), its_stdout.as_fd(), log.as_fd()],
            timeout: Duration::from_secs(60),
        };
        let enclave = tallyguard_platform::launch(self.machine, launch)?;
        let (said, lines) = mpsc::channel();
        std::thread::spawn(move || {
            let lines = BufReader::new(stdout).split(b'\n').map_while(Result::ok);
            lines
                .map(|line| String::from_utf8_lossy(&line).trim().into())
                .try_for_each(|line| said.send(line))
        });
        let mut instance = Instance { enclave, dir: dir.into(), stdin, lines, https: None };
        if let Some(caller) = self.caller() {
            let (conversation, lines) = caller.converse(instance.lines);
            (instance.https, instance.lines) = (Some(conversation), lines);
        }
        Ok(instance)
    }

    /// None unless the program serves HTTPS.
    pub fn caller(&self) -> Option<Caller> {
        let (identity, manifest) = (self.program.caller.clone()?, self.manifest.unverified());
        let mut trust = Trust::in_any_program(manifest.origin.authority.clone());
        trust.pin(manifest).ok().map(|()| Caller { identity, trust })
    }

    /// Where every guest of the mesh writes its standard error.
    pub fn log(&self) -> PathBuf {
        self.home.join("stderr.log")
    }
}

/// One launch. It is killed when dropped, and its directory stays until the mesh's goes.
#[derive(Debug)]
pub struct Instance {
    pub enclave: Running,
    pub dir: PathBuf,
    stdin: PipeWriter,
    lines: Receiver<String>,
    https: Option<Conversation>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Heard {
    Line(String),
    Silence,
    Exit,
}

impl Instance {
    /// If the program has exited, [`Self::hear`] will say so.
    pub fn send(&self, line: impl std::fmt::Display) {
        match &self.https {
            Some(conversation) => drop(conversation.requests.send(line.to_string())),
            None => self.type_in(line),
        }
    }

    /// Writes to its standard input, even if it serves HTTPS.
    pub fn type_in(&self, line: impl std::fmt::Display) {
        let _ = (&self.stdin).write_all(format!("{line}\n").as_bytes());
    }

    /// Where it serves HTTPS, once it has greeted.
    pub fn address(&self) -> Result<SocketAddr> {
        let address = self.https.as_ref().and_then(|it| it.address.get().copied());
        address.context("its greeting has no https://127.0.0.1:PORT")
    }

    /// What a program that serves HTTPS has printed since its greeting, or since the last call.
    pub fn printed(&self) -> String {
        self.https
            .iter()
            .map(|it| it.output.lock().unwrap().try_iter().collect::<String>())
            .collect()
    }

    pub fn hear(&self, timeout: Duration) -> Heard {
        match self.lines.recv_timeout(timeout) {
            Ok(line) => Heard::Line(line),
            Err(RecvTimeoutError::Timeout) => Heard::Silence,
            Err(RecvTimeoutError::Disconnected) => Heard::Exit,
        }
    }

    /// The next line of a program that speaks JSON. Its first is the result of its boot.
    pub fn answer(&self) -> Result<Value> {
        match self.hear(LONG_WAIT) {
            Heard::Line(line) => Ok(serde_json::from_str(&line)?),
            unanswered => bail!("the program {unanswered}"),
        }
    }

    pub fn ask(&self, request: &Value) -> Result<Value> {
        self.send(request);
        self.answer()
    }

    /// Like [`Self::ask`], but only success will do.
    pub fn demand(&self, request: &Value) -> Result<Value> {
        succeeded(self.ask(request)?)
    }

    /// Waits for a program that speaks JSON to boot.
    pub fn booted(self) -> Result<Self> {
        succeeded(self.answer()?).map(|_| self)
    }

    /// The most memory that it has had, in bytes.
    pub fn peak_memory(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.enclave.pid()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(peak.context("the program has exited")?.trim().parse::<u64>()? << 10)
    }

    pub fn snapshot(&self) -> io::Result<Snapshot> {
        Snapshot::of_dir(&self.dir)
    }

    /// SIGKILL. Returns the disk that it leaves.
    pub fn kill(self) -> io::Result<Snapshot> {
        drop(self.enclave);
        Snapshot::of_dir(&self.dir)
    }
}

fn succeeded(answer: Value) -> Result<Value> {
    if answer["ok"] == true { Ok(answer) } else { bail!("the program said {answer}") }
}

impl std::fmt::Display for Heard {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Line(line) => write!(f, "said {}", line.replace(char::is_control, " ")),
            Self::Silence => f.write_str("said nothing"),
            Self::Exit => f.write_str("exited"),
        }
    }
}
