//! Writes the pack. Nothing in it is compressed, so each file is one read at a known offset.

use crate::bytecode::{self, ModuleText};
use crate::interpreter::Interpreter;
use crate::libraries::Libraries;
use crate::{Contents, PackRoom, Unpackable, launch};
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use std::fs::{File, Permissions};
use std::io::{Cursor, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

macro_rules! sources {
    ($($path:literal),*) => { [$(($path, include_bytes!(concat!("../python/", $path)))),*] };
}

const STARTER: [ModuleText; 5] = sources![
    "__main__.py",
    "_tallyguard_pack/__init__.py",
    "_tallyguard_pack/files.py",
    "_tallyguard_pack/native.py",
    "_tallyguard_pack/redirect.py"
];

/// With a fixed date.
const STORED: SimpleFileOptions =
    SimpleFileOptions::DEFAULT.compression_method(CompressionMethod::Stored);

pub fn check_replaceable(out: &Path) -> Result<()> {
    let is_archive = out.is_file() && out.extension().is_some_and(|it| it == "pyz");
    ensure!(
        !out.exists() || is_archive || launch::interpreter_of(out).is_some(),
        Unpackable(format!("{out:?} exists and is not a pack; choose another --out"))
    );
    Ok(())
}

pub fn write(
    out: &Path,
    python: &Interpreter,
    contents: Contents,
    libraries: &Libraries,
) -> Result<()> {
    let draft = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o777))
        .tempfile_in(out.parent().unwrap_or(out))
        .map_err(|why| Unpackable(format!("cannot write {out:?}: {}", why.kind())))?;
    fill(draft.as_file(), python, contents, libraries)
        .with_context(|| format!("cannot write {out:?}"))?;
    PackRoom::default().take(draft.as_file().metadata()?.len(), out)?;
    draft.persist(out)?;
    Ok(())
}

fn fill(
    mut file: &File,
    python: &Interpreter,
    contents: Contents,
    libraries: &Libraries,
) -> Result<()> {
    // Python reads the outer archive's whole list at each start, and slowly. So that stays short.
    let mut inner = ZipWriter::new(Cursor::new(Vec::new()));
    contents.into_iter().try_for_each(|(path, content)| add(&mut inner, &path, &content))?;
    let inner = inner.finish()?.into_inner();

    file.write_all(launch::header(&python.path).as_bytes())?;
    let mut outer = ZipWriter::new(file);
    add(&mut outer, "files.zip", &inner)?;
    let tree = tree(&inner, file.stream_position()? - inner.len() as u64)?;
    let index = json!({"cache_tag": python.cache_tag, "tree": tree, "libraries": libraries});
    add(&mut outer, "_tallyguard_pack/index.json", index.to_string().as_bytes())?;
    for ((path, text), code) in STARTER.iter().zip(bytecode::compile(python, &STARTER)?) {
        add(&mut outer, path, text)?;
        add(&mut outer, &format!("{path}c"), &code.map_err(|why| anyhow!(why))?)?;
    }
    outer.finish()?;
    Ok(())
}

fn add(archive: &mut ZipWriter<impl Write + Seek>, path: &str, content: &[u8]) -> Result<()> {
    archive.start_file(path, STORED)?;
    Ok(archive.write_all(content)?)
}

/// An object for each folder, and an offset and a size for each file.
fn tree(inner: &[u8], inner_offset: u64) -> Result<Value> {
    let (mut archive, mut tree) = (ZipArchive::new(Cursor::new(inner))?, json!({"packages": {}}));
    for at in 0..archive.len() {
        let member = archive.by_index_raw(at)?;
        let (path, mut node) = (member.name()?, &mut tree);
        for part in path.split_terminator('/') {
            ensure!(!node.is_array(), Unpackable(format!("a folder of {path:?} is also a file")));
            node = &mut node[part];
        }
        if member.is_dir() {
            ensure!(
                node.is_null() || node.is_object(),
                Unpackable(format!("{path:?} is also a file"))
            );
            // It sorts before all that it holds.
            *node = json!({});
            continue;
        }
        let offset = member.data_start().expect("its header has been read");
        *node = json!([inner_offset + offset, member.size()]);
    }
    Ok(tree)
}
