//! The packages. pip chooses and fetches their wheels, and they are unpacked here: `pip install`
//! is several times slower, and writes this machine's paths into what it installs.

use crate::{Contents, PackRoom, Recipe, Unpackable, parallel};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::Command;
use zip::ZipArchive;

pub fn fetch(recipe: &Recipe, room: &PackRoom) -> Result<Contents> {
    if recipe.requirements.is_empty() && recipe.requirement_files.is_empty() {
        return Ok(Contents::new());
    }
    let folder = tempfile::tempdir()?;
    let mut pip = Command::new(recipe.python);
    pip.args(["-P", "-m", "pip", "wheel", "--quiet"]);
    pip.args(["--disable-pip-version-check", "--wheel-dir"]).arg(folder.path());
    for file in recipe.requirement_files {
        pip.arg("--requirement").arg(file);
    }
    let status = pip.arg("--").args(recipe.requirements).stdout(io::stderr()).status();
    ensure!(
        status.context("cannot run pip")?.success(),
        Unpackable(format!("the pip of {:?} could not get the packages; see above", recipe.python))
    );
    let wheels = fs::read_dir(&folder)?.map(|entry| Ok(entry?.path()));
    let mut wheels = wheels.collect::<io::Result<Vec<PathBuf>>>()?;
    wheels.sort();
    let unpacked = parallel::map(&wheels, |wheel| {
        let name = wheel.strip_prefix(&folder)?;
        unpack(wheel, room).map_err(|why| Unpackable(format!("in {name:?}: {why:#}")).into())
    })?;
    Ok(unpacked.into_iter().flatten().collect())
}

fn unpack(wheel: &Path, room: &PackRoom) -> Result<Contents> {
    let mut archive = ZipArchive::new(BufReader::new(File::open(wheel)?))?;
    let mut contents = Contents::new();
    for at in 0..archive.len() {
        let member = archive.by_index(at)?;
        let (name, size) = (member.name()?.into_owned(), member.size());
        if member.is_dir() {
            continue;
        }
        if let Some(path) = installed_path(&name)? {
            room.take(size, name.as_ref())?;
            let mut content = Vec::with_capacity(size as usize);
            // The checksum is compared only by a read at the end.
            member.take(size + 1).read_to_end(&mut content)?;
            ensure!(content.len() as u64 == size, "{name:?} has the wrong size");
            contents.insert(format!("packages/{path}"), content);
        }
    }
    Ok(contents)
}

/// Where `pip install --target` puts a wheel's file. None for a command or a C header.
fn installed_path(name: &str) -> Result<Option<&str>> {
    ensure!(name.split('/').all(|part| !matches!(part, "" | "." | "..")), "{name:?} is no path");
    Ok(match name.splitn(3, '/').collect::<Vec<_>>()[..] {
        [top, kind, path] if top.ends_with(".data") => {
            matches!(kind, "purelib" | "platlib" | "data").then_some(path)
        }
        _ => Some(name),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wheels_files_go_where_pip_would_put_them_and_never_outside() {
        assert_eq!(installed_path("a/b.data/c").unwrap(), Some("a/b.data/c"));
        assert_eq!(installed_path("a-1.data/platlib/a/b.so").unwrap(), Some("a/b.so"));
        assert_eq!(installed_path("a-1.data/scripts/a").unwrap(), None);
        for outside in ["../app/__main__.py", "/etc/hosts", "a-1.data/purelib/../b"] {
            assert!(installed_path(outside).is_err(), "{outside}");
        }
    }
}
