use crate::args::{CellArg, CopiesArg, SignerArg, TimeoutArg, VolumesArg};
use crate::failure::Failure;
use crate::kept_images;
use crate::output::OutputMode;
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_daemon::logging;
use tallyguard_ops::files::document::{create_dir, parent};
use tallyguard_ops::files::image::NODE_ARGS;
use tallyguard_ops::manifests::{self, Hints, Newness, Release, below_floors};
use tallyguard_ops::stores::plan::store_manifest_path;
use tallyguard_ops::stores::signing::{CopiesWanted, SpaceWanted};
use tallyguard_ops::volumes::{old_cells, without_long_destroyed};
use tallyguard_pack::Invocation;
use tallyguard_protocol::ids::{CellId, Hash};

/// Sign the permission to launch a program, a node or a store.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cell: CellArg,
    #[command(flatten)]
    signer: SignerArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one, for the life of the command")]
enum Verb {
    /// Sign a tallyguard-node binary to run as a node of the cell.
    Node {
        #[command(flatten)]
        image: Image,
        /// Where to write the manifest [default: cells/CELL/node.manifest].
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Sign a tallyguard binary to run as the store of any host.
    Store {
        #[command(flatten)]
        image: Image,
        /// Where to write the manifest [default: stores/store.manifest].
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Sign a program once for each volume, pinned to the current identity of the volume's cell.
    ///
    /// With --new, each volume is created in the cell whose tag ends its name. Without --new, any --cell
    /// must have every volume, and is asked for those that the mesh directory does not list.
    ///
    /// The mesh directory records each volume's cell and program, and signs no other program for it.
    ///
    /// The command asks each cell whether it has been recovered. If one does not answer, give --identity.
    /// That is not needed if this key has seen the cell's identity serve, and the security version is unchanged.
    ///
    /// A volume that has been given copies keeps them, with or without --copies.
    Program {
        #[command(flatten)]
        image: Image,
        /// A further file that the program runs, such as a script. Name it among the arguments too.
        #[arg(long = "file", value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The name that all of the program's releases share.
        #[arg(long)]
        name: String,
        #[command(flatten)]
        volumes: VolumesArg,
        // Gains signing names that the register lacks; nothing to measure. Off, since an old
        // register would give a used name an empty volume. Turn it on to create volumes. See
        // journal/volume-register.md.
        /// Create the volumes, and sign nothing if another command has created one of them. A mesh of
        /// several cells needs this, and names from `volume name`.
        #[arg(long)]
        new: bool,
        /// Your id for this creation, such as an order number. With the same id it can be run again,
        /// in any mesh directory, until a volume boots. Never give two tenants one id. The default is
        /// a random id, which is printed.
        #[arg(long, value_name = "ID", requires = "new")]
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        request: Option<String>,
        #[command(flatten)]
        copies: CopiesArg,
        // Gains a way back from a thief's group; nothing to measure. Off, since an old plan would take a volume
        // back to drained hosts. Turn it on after a leak. See journal/one-survey.md.
        /// Let a newer key sign volumes with copies without asking which group of stores each has now. If this
        /// mesh directory has missed a drain, the manifest can bring the drained hosts back.
        #[arg(long)]
        any_group: bool,
        // Gains a boot that takes no longer for a large volume. Off, since one write on a damaged disk makes the
        // true one stale. Turn it on if the boot's time matters more. See journal/volume-format-4.md.
        /// Boot without first reading the whole volume. Damage is then found by reads, and by a scrub
        /// after the boot.
        #[arg(long, conflicts_with = "copies")]
        check_later: bool,
        // Gains a second program for a volume; nothing to measure. Off, so that a wrong name is
        // caught at signing. Turn it on for a checker of your own. See journal/shutting-out.md.
        /// The program only verifies disks and never claims, so the volumes may be another's.
        #[arg(long, conflicts_with = "copies")]
        verifier: bool,
        /// The present identity of a cell that cannot be reached from here, as `status --json` gives it.
        #[arg(long = "identity", value_name = "ID")]
        identities: Vec<CellId>,
        #[command(flatten)]
        timeout: TimeoutArg,
        /// The directory for the VOLUME.manifest files. Earlier ones are replaced.
        ///
        /// A pack's file server or interpreter is kept in its folder `images`. Give hosts that too.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The program's arguments. They are signed, so no host can change them.
        #[arg(last = true)]
        args: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Image {
    /// The executable, or a program's pack. Platforms launch only these exact bytes.
    #[arg(long = "image", value_name = "FILE")]
    path: PathBuf,
    /// Raise it only for a security fix: a volume never goes back to a lower one.
    #[arg(long, value_name = "NUMBER")]
    security_version: u32,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.cell.mesh.open()?;
    let (cell, signer) = (args.cell.name(), args.signer.load(&mesh)?);
    let (cell, is_cell_flagged) = (cell.as_deref(), args.cell.flag().is_some());
    let key = args.signer.path(&mesh)?;
    let (signed, image, release, out) = match args.verb {
        Verb::Node { image, out } => {
            let (cell, hash) = (mesh.cell(cell)?, manifests::measure(&image.path)?);
            old_cells::check_before_upgrading(&mesh)?;
            below_floors::check_node(&cell, &signer, image.security_version)?;
            let manifest =
                manifests::sign_node(&cell, &signer, (hash, NODE_ARGS), image.security_version)?;
            let out = out.unwrap_or_else(|| cell.node_manifest_path());
            manifests::write_node(&out, &manifest)?;
            (1, hash, None, out)
        }
        Verb::Store { .. } if let Some(cell) = args.cell.flag() => {
            let why = format!("a store serves every cell, so leave out --cell {cell}");
            return Err(Failure::usage(why).into());
        }
        Verb::Store { image, out } => {
            let hash = manifests::measure(&image.path)?;
            let manifest = manifests::sign_store(&mesh, &signer, hash, image.security_version)?;
            let out = out.unwrap_or_else(|| store_manifest_path(&mesh.path));
            create_dir(parent(&out))?;
            manifests::write_node(&out, &manifest)?;
            (1, hash, None, out)
        }
        Verb::Program {
            image,
            files,
            name,
            volumes,
            new,
            request,
            copies,
            any_group,
            check_later,
            verifier,
            identities,
            timeout,
            out,
            args,
        } => {
            let Invocation { image: path, files, args } =
                Invocation::of(&image.path, &files, &args);
            let (hash, security_version) = (manifests::measure(&path)?, image.security_version);
            let files = manifests::measure_files(&files, &args)?;
            let release = Release { program: name, image: hash, args, files, security_version };
            let is_drawn = new && request.is_none();
            let request = request.unwrap_or_else(|| format!("{:.32}", Hash::random()));
            if is_drawn {
                // Before anything is sent, since the command may be killed.
                logging::say(format_args!("note: to repeat this command, add --request {request}"));
            }
            let hints = Hints {
                newness: match new {
                    true => Newness::All { request: &request },
                    false => Newness::Unstated,
                },
                cell,
                // An exported variable must not keep a release from other cells' volumes.
                cell_is_binding: is_cell_flagged,
                signing_key: Some(&key),
                vouched: &identities,
                only_verifies: verifier,
                out: Some(&out),
                replaces_any_group: any_group,
                checks_later: check_later,
                copies: match copies.asks_for_three()? {
                    true => CopiesWanted::Three {
                        space: copies.space().map_or(SpaceWanted::AsBefore, SpaceWanted::Exactly),
                        near: None,
                    },
                    false if copies.is_given() => CopiesWanted::One,
                    false => CopiesWanted::AsBefore,
                },
                timeout: timeout.timeout,
            };
            let volumes = match new {
                true => volumes.read()?,
                false => without_long_destroyed(&mesh, volumes.read()?, timeout.timeout)?,
            };
            let keep = |signed: &[_]| {
                if let count @ 1.. = below_floors::check_programs(&mesh, signed, &out)? {
                    logging::say(format_args!(
                        "warning: {count} of these manifests are below their cell's floors, and will not boot"
                    ));
                }
                if path != image.path {
                    kept_images::keep(&path, hash, &out)?;
                }
                manifests::write_all(&out, signed)
            };
            let signed = manifests::sign_programs(&mesh, &signer, &release, &volumes, hints, keep)?;
            let digest = manifests::digest(hash, &release.files, &release.args);
            (signed.len(), hash, Some(digest), out)
        }
    };
    let plural = if signed == 1 { "" } else { "s" };
    let pin = release.map(|it| format!("\nwith its files and arguments, that is release {it}"));
    Ok(output.print(
        &json!({"signed": signed, "image": image, "release": release}),
        format_args!(
            "signed {signed} manifest{plural} for image {image}: {out:?}{}",
            pin.unwrap_or_default()
        ),
    )?)
}
