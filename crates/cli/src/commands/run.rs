use super::run_addresses::AddressFeed;
use super::run_copies;
use crate::args::{CopiesArg, MachineArg, MeshArg, PlatformArg, seconds};
use crate::dev_proxy::{DevMount, DevProxy};
use crate::dev_time;
use crate::errands;
use crate::failure::{self, Exit, Failure};
use crate::kept_images;
use crate::launch_warnings;
use crate::launcher::Launcher;
use crate::mounting::MountFlags;
use crate::output::OutputMode;
use crate::stopping::{catch_stops, wait_passing_stops};
use anyhow::{Context, Result, anyhow};
use signal_hook::iterator::Signals;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_dev::{Throwaway, sample_release};
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::manifests::{self, Release};
use tallyguard_ops::unavailable;
use tallyguard_pack::Invocation;
use tallyguard_platform::{OWN_IMAGE, Running};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::store_settings::StoreAddresses;
use tallyguard_sdk::HostSettings;
use tallyguard_sdk::enclave::Dir;

/// Launch a program as an enclave, joined to this command's input and output.
///
/// The samples speak JSON lines, and their first line is the boot's result. The enclave dies with
/// this command, and its exit code is this command's.
#[derive(clap::Args)]
pub struct Args {
    /// `kv`, `limiter`, `sql`, `vault`, or the path of your own program or pack, such as `./counter`.
    ///
    /// With --mount, any program, such as `node`.
    #[arg(value_parser = ProgramArg::parse)]
    program: ProgramArg,
    /// A further file that the program runs, such as a script. Name it among the arguments too.
    ///
    /// With --manifest, give every file in the manifest's order, or none to use its paths.
    #[arg(long = "file", value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    mount: MountFlags,
    /// With --mount: print the program's output, which only a client may read, on standard error.
    #[arg(long, requires = "directory")]
    show_output: bool,
    #[command(flatten)]
    mesh: MeshArg,
    /// The volume to open. A `dev` mesh signs a manifest for it with its throwaway key.
    #[arg(long, value_name = "NAME", required_unless_present = "manifest")]
    volume: Option<String>,
    /// The program's signed manifest, which names the volume. Any other mesh needs one.
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Where this host keeps the volume's sealed files. It is made if it is missing. A volume with
    /// copies needs none.
    #[arg(long, value_name = "DIR", required_unless_present_any = ["copies", "manifest"])]
    disk: Option<PathBuf>,
    #[command(flatten)]
    copies: CopiesArg,
    // Gains a boot that takes no longer for a large volume. Off, since one write on a damaged disk makes the
    // true one stale. Turn it on if the boot's time matters more. See journal/volume-format-4.md.
    /// Boot without first reading the whole volume. Damage is then found by reads, and by a scrub
    /// after the boot.
    #[arg(long, conflicts_with_all = ["copies", "manifest"])]
    check_later: bool,
    #[command(flatten)]
    machine: MachineArg,
    #[command(flatten)]
    platform: PlatformArg,
    /// How long the boot and each request wait for a majority of the mesh.
    #[arg(long, value_name = "SECONDS", env = "TALLYGUARD_TIMEOUT")]
    #[arg(default_value = "10", value_parser = seconds)]
    timeout: Duration,
    /// Wait, and take the volume over when its owner ends. With one copy, --disk must have the owner's files.
    ///
    /// Give it to every launch of a service. See also `volume promote`.
    #[arg(long)]
    standby: bool,
    /// Have a program that keeps its own files only check --disk, and exit as `volume verify` would.
    #[arg(long, conflicts_with_all = ["standby", "copies"])]
    verify: bool,
    /// SIGTERM and SIGINT are passed on to the program, which is killed if it still runs after this long.
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    stop_timeout: Duration,
    /// A setting for the program, such as `port=8080`. It is not signed. Repeat it for more.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = crate::args::name_and_value)]
    settings: Vec<(String, String)>,
    /// The program's arguments, for a `dev` mesh to sign. A manifest brings its own.
    #[arg(last = true, conflicts_with = "manifest")]
    args: Vec<String>,
}

#[derive(Clone)]
enum ProgramArg {
    Sample(String),
    Image(PathBuf),
}

pub fn run(mut args: Args, _: OutputMode) -> Result<()> {
    // Whoever reads the program's lines also learns, in the same form, why there are none.
    let report = |error| Exit(failure::report(&error, OutputMode::new(true)));
    let mounted = pack_for_dev(&mut args).map_err(report)?;
    let (_helpers, stops, enclave) = launch(&args, mounted).map_err(report)?;
    OutputMode::tell_systemd();
    let wait = || Ok(wait_passing_stops(&enclave, stops, args.stop_timeout)?);
    let status = launch_warnings::while_waiting(&enclave, args.timeout, wait)?;
    if enclave.was_cut_short()? {
        let why = unavailable!(
            "the enclave was killed before it had its credentials, as when its platform restarts. \
             It has read no request, so try again"
        );
        return Err(report(why).into());
    }
    match status.code() {
        Some(HostSettings::VERIFIED_EXIT) if args.verify => Ok(()),
        Some(0) if args.verify => Err(anyhow!("the program ended before it had judged the disk")),
        Some(0) => Ok(()),
        Some(code) => Err(Exit(code as u8).into()),
        None => Err(anyhow!("the enclave was killed ({status}); unanswered writes are in doubt")),
    }
}

/// With --mount, it puts a pack in the program's place.
fn pack_for_dev(args: &mut Args) -> Result<Option<DevMount>> {
    let usage = |why| Err(Failure::usage(why).into());
    let program = match (&args.program, &args.mount.directory) {
        (ProgramArg::Image(path), None) if !path.to_string_lossy().contains('/') => {
            return usage(
                "choose kv, limiter, sql or vault, give a path with a `/` in it, or add --mount \
                 for an unmodified program",
            );
        }
        (_, None) => return Ok(None),
        (ProgramArg::Sample(name), _) => Path::new(name),
        (ProgramArg::Image(path), _) => path,
    };
    if args.manifest.is_some() || !Throwaway::is_in(&args.mesh.open()?.path) {
        return usage(
            "only a `dev` mesh packs as it launches; use `pack --mount`, sign the pack, and run \
             that with --manifest and without --mount",
        );
    }
    let mounted =
        DevMount::pack(&args.mount, (program, &args.args, &args.files), args.show_output)?;
    (args.program, args.args) = (ProgramArg::Image(mounted.path()), mounted.args());
    args.files.clear();
    mounted.add_settings(&mut args.settings);
    Ok(Some(mounted))
}

/// What must last as long as the enclave.
type LaunchHelpers = (Option<DevProxy>, Option<AddressFeed>);

fn launch(args: &Args, mounted: Option<DevMount>) -> Result<(LaunchHelpers, Signals, Running)> {
    let mesh = args.mesh.open()?;
    crate::known_addresses::keep(Some(&mesh.path))?;
    let mut settings = args.settings.clone();
    settings.extend(args.standby.then(|| (HostSettings::STANDBY.into(), true.to_string())));
    dev_time::add_setting(&mesh.path, &mut settings)?;
    let launcher = Launcher::new(&mesh, &args.machine, args.timeout)?
        .through(&args.platform)
        .with(&settings)?;
    let launcher = if args.verify { launcher.only_to_verify() } else { launcher };
    if args.manifest.is_none() {
        run_copies::check_disk(args.copies.asks_for_three()?, args.disk.as_deref())?;
    }
    let manifest = match (&args.manifest, &args.volume) {
        (Some(path), volume) => load(path, &args.program, volume.as_deref())?,
        (None, volume) => sign(&mesh, args, volume.clone().unwrap_or_default())?,
    };
    run_copies::check_flags(&manifest, &args.copies, args.disk.as_deref())?;
    if !args.verify {
        run_copies::check_one_copy(&mesh, &manifest, args.timeout)?;
    }
    let feed = run_copies::addresses(&mesh, &manifest, &args.machine)?;
    let stores = feed.iter().map(|it| (StoreAddresses::SETTING.into(), it.first.to_string()));
    let launcher = launcher.with(&Vec::from_iter(stores))?;
    let path = args.disk.as_deref().or(feed.as_ref().map(AddressFeed::path));
    let path = path.expect("a volume has a disk or copies");
    let cannot_use = || format!("cannot use {path:?} as a disk");
    if !args.verify && feed.is_none() {
        errands::disk::make(path, args.timeout).with_context(cannot_use)?;
    }
    let disk = Dir::at(path).with_context(cannot_use)?;
    let opened = PathBuf::from(format!("/proc/self/fd/{}", disk.as_fd().as_raw_fd()));
    let (stdin, stdout, stderr) = (io::stdin(), io::stdout(), io::stderr());
    let attach = |it: &DevMount| it.attach(&mesh.path, manifest.unverified(), args.timeout);
    let (proxy, lines) = mounted.as_ref().map(attach).transpose()?.unzip();
    let stdio = [stdin.as_fd(), lines.as_ref().map_or(stdout.as_fd(), AsFd::as_fd), stderr.as_fd()];
    let signed_paths = manifest.unverified().files().iter().map(|file| PathBuf::from(&file.name));
    let Invocation { mut image, mut files, .. } =
        Invocation::of(args.program.image(), &args.files, &[]);
    if let Some(path) = args.manifest.as_ref().filter(|_| image != args.program.image()) {
        image = kept_images::find(manifest.unverified().image, path)?.unwrap_or(image);
    }
    if args.files.is_empty() {
        files.extend(signed_paths.skip(files.len()));
    }
    let stops = catch_stops()?;
    let enclave = launcher.launch(&manifest, &image, &files, &opened, stdio)?;
    Ok(((proxy, feed), stops, enclave))
}

/// Reads a manifest, which must agree with the command line.
fn load(path: &Path, program: &ProgramArg, volume: Option<&str>) -> Result<SignedManifest> {
    let signed = SignedManifest::load(path)?;
    let (manifest, disagree) = (signed.unverified(), |why| Err(Failure::usage(why).into()));
    let signed_volume = &manifest.program().map_err(Failure::usage)?.volume;
    match (program, volume) {
        (_, Some(volume)) if volume != signed_volume => {
            disagree(format!("{path:?} is for the volume {signed_volume:?}, not {volume:?}"))
        }
        (ProgramArg::Sample(name), _)
            if !manifest.args.starts_with(&["enclave".into(), name.clone()]) =>
        {
            disagree(format!(
                "{path:?} has the arguments {:?}, which do not start {name}",
                manifest.args
            ))
        }
        _ => Ok(signed),
    }
}

fn sign(mesh: &MeshDir, args: &Args, volume: String) -> Result<SignedManifest> {
    if !Throwaway::is_in(&mesh.path) {
        let why =
            "only a `dev` mesh signs as it launches; sign a manifest, and name it with --manifest";
        return Err(Failure::usage(why).into());
    }
    let release = args.program.release(&args.args, &args.files)?;
    let copies = run_copies::wanted(mesh, &args.copies, &args.machine, &volume)?;
    let hints = manifests::Hints {
        copies,
        checks_later: args.check_later,
        ..manifests::Hints::creating_unlisted(args.timeout)
    };
    Ok(manifests::sign_programs(mesh, &mesh.signer(None)?, &release, &[volume], hints, |_| Ok(()))?
        .remove(0))
}

impl ProgramArg {
    fn parse(text: &str) -> Result<Self, std::convert::Infallible> {
        match tallyguard_samples::sample(text) {
            Some(_) => Ok(Self::Sample(text.into())),
            None => Ok(Self::Image(text.into())),
        }
    }

    fn image(&self) -> &Path {
        match self {
            Self::Sample(_) => Path::new(OWN_IMAGE),
            Self::Image(path) => path,
        }
    }

    fn release(&self, args: &[String], files: &[PathBuf]) -> Result<Release> {
        match self {
            Self::Sample(name) if !files.is_empty() => {
                Err(Failure::usage(format!("{name} takes no files")).into())
            }
            Self::Sample(name) => {
                tallyguard_samples::check_args(name, args).map_err(|why| {
                    if !why.use_stderr() {
                        why.exit();
                    }
                    Failure::usage(why.to_string().trim_start_matches("error: ").trim_end())
                })?;
                let mut release = sample_release(name, self.image())?;
                release.args.extend_from_slice(args);
                Ok(release)
            }
            Self::Image(path) => {
                let Invocation { image, files, args } = Invocation::of(path, files, args);
                Ok(Release {
                    program: path.file_name().unwrap_or_default().to_string_lossy().into(),
                    image: manifests::measure(&image)?,
                    files: manifests::measure_files(&files, &args)?,
                    args,
                    security_version: 1,
                })
            }
        }
    }
}
