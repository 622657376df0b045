use crate::failure::Failure;
use crate::mounting::MountFlags;
use crate::output::OutputMode;
use anyhow::Result;
use serde_json::json;
use std::path::{Path, PathBuf};
use tallyguard_daemon::logging;
use tallyguard_pack::{PackSummary, Recipe, Unpackable};

/// Pack a program and all that it needs into one file, which a launch measures.
///
/// It is a Python program with its packages and data, or with --mount, any program with its libraries.
/// `run` and `manifest program --image` take the pack in place of an executable. Hosts can read it,
/// so a Python program's hidden files and virtual environments are left out.
#[derive(clap::Args)]
pub struct Args {
    /// The program's folder, which holds __main__.py. With --mount, the program itself.
    #[arg(value_name = "PROGRAM")]
    folder: PathBuf,
    #[command(flatten)]
    mount: MountFlags,
    /// With --mount: a further file or folder that the program needs. Repeat it for more.
    #[arg(long = "file", value_name = "FILE", requires = "directory")]
    files: Vec<PathBuf>,
    /// A package, as pip takes it: `fastapi==0.171.0`, a wheel or a folder. Repeat it for more.
    #[arg(long = "with", value_name = "PACKAGE", conflicts_with = "directory")]
    requirements: Vec<String>,
    /// A list of packages, as pip takes it [default: FOLDER/requirements.txt, if there is one].
    #[arg(long = "requirement", short, value_name = "FILE", conflicts_with = "directory")]
    requirement_files: Vec<PathBuf>,
    /// The interpreter, with pip. It becomes the image, so hosts need the same one, at the same path.
    #[arg(long, value_name = "FILE", default_value = "/usr/bin/python3")]
    #[arg(conflicts_with = "directory")]
    python: PathBuf,
    /// Where to write the pack [default: FOLDER.pyz, or with --mount, NAME.pack here].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// With --mount: the program's arguments.
    #[arg(last = true, requires = "directory")]
    args: Vec<String>,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    if args.mount.directory.is_some() {
        let name = Path::new(args.folder.file_name().unwrap_or_default());
        let out = args.out.unwrap_or_else(|| name.with_added_extension("pack"));
        return report(args.mount.pack(&args.folder, &args.args, &args.files, &out)?, &out, output);
    }
    let Args { folder, requirements, mut requirement_files, python, out, .. } = args;
    let out = out.map_or_else(|| beside(&folder), Ok)?;
    if requirement_files.is_empty() {
        requirement_files.extend(Some(folder.join("requirements.txt")).filter(|it| it.exists()));
    }
    let packed = tallyguard_pack::pack(&Recipe {
        folder: &folder,
        requirement_files: &requirement_files,
        requirements: &requirements,
        python: &python,
        out: &out,
    });
    let PackSummary { files, warnings } = packed
        .map_err(|why| if why.is::<Unpackable>() { Failure::usage(why).into() } else { why })?;
    for warning in warnings {
        logging::say(format_args!("warning: {warning}"));
    }
    report(files, &out, output)
}

fn report(files: usize, out: &Path, output: OutputMode) -> Result<()> {
    let (hash, bytes) = (tallyguard_platform::measure(out)?, out.metadata()?.len());
    Ok(output.print(
        &json!({"pack": out.to_string_lossy(), "files": files, "bytes": bytes, "hash": hash}),
        format_args!("packed {files} files into {out:?}: {bytes} bytes with the hash {hash}"),
    )?)
}

fn beside(folder: &Path) -> Result<PathBuf, Failure> {
    let unnamed = || Failure::usage(format!("name the pack of {folder:?} with --out"));
    Ok(folder.with_file_name(folder.file_name().ok_or_else(unnamed)?).with_added_extension("pyz"))
}
