mod copies;
mod homes;
mod list;
mod name;
mod promote;
mod seed;
mod versions;

use crate::args::{MachineArg, MeshArg, PlatformArg, SignerArg, TimeoutArg};
use crate::failure::Failure;
use crate::launcher::Launcher;
use crate::output::OutputMode;
use anyhow::Context;
use serde_json::{Value, json};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_dev::sample_release;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::manifests::Release;
use tallyguard_ops::records::names::Names;
use tallyguard_ops::volumes::{self, Located};
use tallyguard_platform::OWN_IMAGE;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::record::VolumeState;

/// Name new volumes, look at others, and promote their standbys. To retire or move one, see `order`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    List(list::Args),
    Versions(versions::Args),
    Name(name::Args),
    Promote(promote::Args),
    Homes(homes::Args),
    Copies(copies::Args),
    Seed(seed::Args),
    /// Show the volume's counter, digest, owner, program and machine, with its cell's signature.
    Inspect {
        /// Its name, or its id from a node's log.
        name: String,
    },
    /// Check that a disk holds exactly the volume's latest acked state. It exits as a boot would.
    ///
    /// For a program that keeps its own files it exits 1. Use `run --verify` for that.
    Verify(Verify),
}

#[derive(clap::Args)]
struct Verify {
    name: String,
    /// The volume's sealed files, or a copy of them. Nothing is written there.
    #[arg(long, value_name = "DIR")]
    disk: PathBuf,
    /// For a host with no signing key: a manifest of this binary, with arguments `enclave verify`.
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    #[command(flatten)]
    machine: MachineArg,
    #[command(flatten)]
    platform: PlatformArg,
    #[command(flatten)]
    signer: SignerArg,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let (mesh, timeout) = (args.mesh.open()?, args.timeout.timeout);
    match args.verb {
        Verb::List(args) => list::run(&mesh, args, timeout, output),
        Verb::Versions(args) => versions::run(&mesh, args, timeout, output),
        Verb::Name(args) => name::run(&mesh, args, timeout, output),
        Verb::Promote(args) => promote::run(&mesh, args, timeout, output),
        Verb::Homes(args) => homes::run(&mesh, args, output),
        Verb::Copies(args) => copies::run(&mesh, args, timeout, output),
        Verb::Seed(args) => seed::run(&mesh, args, timeout, output),
        Verb::Inspect { name } => {
            let registered = Names::read(&mesh)?.find_volume(&name)?;
            let name = registered.as_ref().unwrap_or(&name);
            let id = name.parse().ok().filter(|_| registered.is_none());
            let by_id = id.map(|id| volumes::locate_by_id(&mesh, id, timeout)).transpose()?;
            let found =
                by_id.flatten().map_or_else(|| volumes::locate(&mesh, name, timeout), Ok)?;
            if registered.is_none() && found.volume_state == VolumeState::Unknown {
                say(format_args!("warning: this mesh directory has no volume {name:?} either"));
            }
            inspect(&mesh, &found, name, output)
        }
        Verb::Verify(args) => verify(&mesh, &args, timeout, output),
    }
}

fn inspect(mesh: &MeshDir, found: &Located, name: &str, output: OutputMode) -> anyhow::Result<()> {
    let (state, mut report) = match found.volume_state {
        VolumeState::Live(record) => ("live", json!(record)),
        VolumeState::Destroyed => ("destroyed", json!({})),
        VolumeState::Unknown | VolumeState::Moved { .. } => ("unknown", json!({})),
    };
    if let Some(signed) = &found.signed {
        let (certificate, statement) = (signed.certificate.unverified(), &signed.statement);
        if let VolumeState::Live(_) = found.volume_state {
            let (names, seen) = (Names::read(mesh)?, statement.unverified());
            report["program"] = json!(seen.program.map(|id| names.program(id)));
            report["machine"] = json!(seen.machine.map(|id| names.machine(id)));
        }
        report["signed_by"] = json!(certificate.key);
        report["signature"] = json!(statement.signature_by(certificate.key));
    }
    let mut lines =
        vec![format!("volume {name:?} ({}) is {state} in cell {}", found.id, found.cell.name)];
    let fields = report.as_object().into_iter().flatten();
    lines.extend(fields.map(|(field, value)| match value {
        Value::String(text) => format!("  {field:18}{}", text.escape_debug()),
        Value::Null => format!("  {field:18}none"),
        number => format!("  {field:18}{number}"),
    }));
    report["volume"] = json!(name);
    report["id"] = json!(found.id);
    report["cell"] = json!(found.cell.name);
    report["state"] = json!(state);
    report["statement"] = json!(found.signed);
    Ok(output.print(&report, lines.join("\n"))?)
}

fn verify(
    mesh: &MeshDir,
    args: &Verify,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let unreadable =
        |why| Failure::usage(format!("cannot read the directory {:?}: {why}", args.disk));
    args.disk.read_dir().map_err(unreadable)?;
    let launcher = Launcher::new(mesh, &args.machine, timeout)?.through(&args.platform);
    let manifest = verifier(mesh, args, timeout)?;
    let ((no_input, _), (answer, its_stdout), stderr) = (io::pipe()?, io::pipe()?, io::stderr());
    let stdio = [no_input.as_fd(), its_stdout.as_fd(), stderr.as_fd()];
    let enclave = launcher.launch(&manifest, Path::new(OWN_IMAGE), &[], &args.disk, stdio)?;
    drop(its_stdout);
    let answer: Value = serde_json::from_reader(answer).context("the verifier gave no answer")?;
    enclave.wait()?;
    if answer["ok"] != true {
        let code: tallyguard_sdk::Code = serde_json::from_value(answer["error"].clone())?;
        let message = answer["message"].as_str().unwrap_or_default();
        return Err(Failure::new(code, message).into());
    }
    let (counter, keys) = (&answer["counter"], &answer["keys"]);
    let text = format!("the disk holds the latest acked state: counter {counter}, {keys} keys");
    Ok(output.print(&answer, text)?)
}

/// Any other manifest would start a program that claims the volume.
fn verifier(mesh: &MeshDir, args: &Verify, timeout: Duration) -> anyhow::Result<SignedManifest> {
    let release = sample_release("verify", Path::new(OWN_IMAGE))?;
    if let Some(path) = &args.manifest {
        let signed = SignedManifest::load(path)?;
        let manifest = signed.unverified();
        if manifest.args != release.args || manifest.program()?.volume != args.name {
            let why = format!("{path:?} is not for `enclave verify` of the volume {:?}", args.name);
            return Err(Failure::usage(why).into());
        }
        // The platform's refusal would exit as that of a bad disk does.
        if manifest.image != release.image {
            let why =
                format!("{path:?} is for another `tallyguard` binary; sign it again for this one");
            return Err(Failure::usage(why).into());
        }
        return Ok(signed);
    }
    let signer = args.signer.load(mesh)?;
    let found = volumes::locate(mesh, &args.name, timeout)?;
    let security_version = match found.volume_state {
        VolumeState::Live(record) => record.security_version,
        _ => release.security_version,
    };
    let born_in = mesh.birthplace(volumes::home(mesh, &args.name)?.born_in)?;
    let release = Release { security_version, ..release };
    Ok(signer.sign(release.manifest(&args.name, born_in, found.cell.charter()?.reference())))
}
