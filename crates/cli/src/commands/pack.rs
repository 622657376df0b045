use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::Result;
use serde_json::json;
use std::path::{Path, PathBuf};
use tallyguard_daemon::logging;
use tallyguard_pack::{PackSummary, Recipe, Unpackable};

/// Pack a Python program, its packages and its data into one file, all of which a launch measures.
///
/// `run`, `attack` and `manifest program --image` take the pack in place of an executable. Hosts
/// can read it, so hidden files and virtual environments are left out.
#[derive(clap::Args)]
pub struct Args {
    /// The program's folder, which holds __main__.py.
    folder: PathBuf,
    /// A package, as pip takes it: `fastapi==0.171.0`, a wheel or a folder. Repeat it for more.
    #[arg(long = "with", value_name = "PACKAGE")]
    requirements: Vec<String>,
    /// A list of packages, as pip takes it [default: FOLDER/requirements.txt, if there is one].
    #[arg(long = "requirement", short, value_name = "FILE")]
    requirement_files: Vec<PathBuf>,
    /// The interpreter, with pip. It becomes the image, so hosts need the same one, at the same path.
    #[arg(long, value_name = "FILE", default_value = "/usr/bin/python3")]
    python: PathBuf,
    /// Where to write the pack [default: FOLDER.pyz].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    let Args { folder, requirements, mut requirement_files, python, out } = args;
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
    let (hash, bytes) = (tallyguard_platform::measure(&out)?, out.metadata()?.len());
    Ok(output.print(
        &json!({"pack": out.to_string_lossy(), "files": files, "bytes": bytes, "hash": hash}),
        format_args!("packed {files} files into {out:?}: {bytes} bytes with the hash {hash}"),
    )?)
}

fn beside(folder: &Path) -> Result<PathBuf, Failure> {
    let unnamed = || Failure::usage(format!("name the pack of {folder:?} with --out"));
    Ok(folder.with_file_name(folder.file_name().ok_or_else(unnamed)?).with_added_extension("pyz"))
}
