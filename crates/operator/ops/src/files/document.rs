//! The files that operators keep and carry: JSON that names its format and version.
//!
#![cfg_attr(doc, doc = include_str!("files.md"))]

use crate::error::unreadable;
use crate::{Invalid, invalid};
use anyhow::{Context, Result};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Versioned<T> {
    format: String,
    version: u32,
    body: T,
}

pub trait Document: Serialize + DeserializeOwned {
    /// Names the document in its file and in errors.
    const FORMAT: &'static str;
    /// The newest version. Every earlier version must still parse.
    const VERSION: u32 = 1;
    /// Only the file's owner may read it.
    const SECRET: bool = false;

    /// What this one is written as. One that uses nothing new may stay readable by older releases.
    fn version(&self) -> u32 {
        Self::VERSION
    }

    fn load(path: &Path) -> Result<Self> {
        let text = read_text(path).with_context(|| format!("cannot load the {}", Self::FORMAT))?;
        let Versioned { format: found, version, .. } = parse::<IgnoredAny>(path, &text)?;
        if found != Self::FORMAT {
            return Err(invalid!("{path:?} holds a {found:?}, not the {} needed", Self::FORMAT));
        }
        if !(1..=Self::VERSION).contains(&version) {
            let newest = Self::VERSION;
            return Err(invalid!(
                "{path:?} has version {version}; this release reads up to {newest}"
            ));
        }
        Ok(parse(path, &text)?.body)
    }

    /// None only if nothing is there.
    fn load_if_there(path: &Path) -> Result<Option<Self>> {
        exists(path)?.then(|| Self::load(path)).transpose()
    }

    /// None if the file is missing or bad. A read that may work next time is an error.
    fn load_if_sound(path: &Path) -> Result<Option<Self>> {
        match Self::load(path) {
            Err(error) if error.is::<Invalid>() => Ok(None),
            loaded => loaded.map(Some),
        }
    }

    /// Writes a new file, durably. It never replaces one.
    fn create(&self, path: &Path) -> Result<()> {
        create_file(path, self.to_text().as_bytes(), Self::SECRET)
    }

    /// Writes the file durably. A crash leaves the old content or the new.
    fn replace(&self, path: &Path) -> Result<()> {
        replace_file(path, self.to_text().as_bytes(), Self::SECRET)
    }

    fn to_text(&self) -> Zeroizing<String> {
        let envelope =
            Versioned { format: Self::FORMAT.into(), version: self.version(), body: self };
        let json = serde_json::to_string_pretty(&envelope).expect("our maps have text keys");
        Zeroizing::new(json + "\n")
    }
}

/// Which [`Document::FORMAT`] a file holds.
pub fn format_of(path: &Path) -> Result<String> {
    Ok(parse::<IgnoredAny>(path, &read_text(path)?)?.format)
}

/// The version that a file was written as.
pub(crate) fn version_of(path: &Path) -> Result<u32> {
    Ok(parse::<IgnoredAny>(path, &read_text(path)?)?.version)
}

fn parse<T: DeserializeOwned>(path: &Path, text: &str) -> Result<Versioned<T>> {
    serde_json::from_str(text)
        .map_err(|error| invalid!("{path:?} is damaged, or is not a Tallyguard document: {error}"))
}

/// A UTF-8 file, without the byte order mark that some editors add.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>> {
    let text = fs::read_to_string(path).map_err(|error| unreadable(path, error));
    Ok(Zeroizing::new(Zeroizing::new(text?).trim_start_matches('\u{feff}').to_owned()))
}

/// False only if nothing is there. A link to nowhere is there. A path that leads through one, or
/// through a closed directory, is an error.
pub fn exists(path: &Path) -> Result<bool> {
    match path.symlink_metadata() {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            path.parent().map_or(Ok(false), is_directory).map(|_| false)
        }
        Err(error) => Err(unreadable(path, error)),
    }
}

/// False only if nothing is there, or something else is. A link to nowhere is an error.
pub(crate) fn is_directory(path: &Path) -> Result<bool> {
    Ok(exists(path)? && path.metadata().map_err(|error| unreadable(path, error))?.is_dir())
}

/// What `dir` holds, sorted. A directory that does not exist holds nothing.
pub(crate) fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    if !exists(dir)? {
        return Ok(Vec::new());
    }
    let listed = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    let mut paths: Vec<PathBuf> = listed.map_err(|error| unreadable(dir, error))?;
    paths.sort();
    Ok(paths)
}

/// The `.json` files in `dir`.
pub(crate) fn list_documents(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = list(dir)?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(paths)
}

/// Refuses early, so that a command which writes several files writes all or none.
pub fn ensure_absent(path: &Path) -> Result<()> {
    if exists(path)? { Err(already_exists(path)) } else { Ok(()) }
}

fn already_exists(path: &Path) -> anyhow::Error {
    invalid!("{path:?} already exists and is never overwritten; choose another name")
}

pub(crate) fn create_file(path: &Path, content: &[u8], secret: bool) -> Result<()> {
    match stage(path, content, secret)?.persist_noclobber(path) {
        Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => Err(already_exists(path)),
        // A name that may not be durable must not make a second attempt think the work done.
        outcome => outcome
            .map_err(Into::into)
            .and_then(|_| sync_parent(path).inspect_err(|_| drop(fs::remove_file(path)))),
    }
}

pub fn replace_file(path: &Path, content: &[u8], secret: bool) -> Result<()> {
    put_in_place(path, content, secret)?;
    sync_parent(path)
}

/// For one of many files in a directory. It is durable only after [`sync_dir`].
pub(crate) fn put_in_place(path: &Path, content: &[u8], secret: bool) -> Result<()> {
    let placed = stage(path, content, secret)?.persist(path);
    placed.map(drop).with_context(|| format!("cannot write {path:?}"))
}

/// Makes a directory and its missing parents, durably.
pub fn create_dir(path: &Path) -> Result<()> {
    if is_directory(path)? {
        return Ok(());
    }
    create_dir(parent(path))?;
    fs::create_dir_all(path).with_context(|| format!("cannot create the directory {path:?}"))?;
    sync_parent(path).inspect_err(|_| drop(fs::remove_dir(path)))
}

fn stage(path: &Path, content: &[u8], secret: bool) -> Result<NamedTempFile> {
    let mode = Permissions::from_mode(if secret { 0o600 } else { 0o644 });
    let write = || {
        let mut file = tempfile::Builder::new().permissions(mode).tempfile_in(parent(path))?;
        file.write_all(content)?;
        file.as_file().sync_all().map(|()| file)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

pub fn sync_parent(path: &Path) -> Result<()> {
    sync_dir(parent(path))
}

/// Also for a file that is found in place: the command that wrote it may have failed to sync.
pub(crate) fn sync_dir(dir: &Path) -> Result<()> {
    let synced = File::open(dir).and_then(|dir| dir.sync_all());
    synced.with_context(|| format!("cannot sync the directory {dir:?}"))
}

pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::keys::{RootKey, SignerKey};

    #[test]
    fn a_key_is_private_and_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("root.key");
        let key = RootKey::generate();
        key.create(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

        let refusal = RootKey::generate().create(&path).unwrap_err();
        assert!(refusal.to_string().contains("never overwritten"), "{refusal}");
        assert_eq!(RootKey::load(&path).unwrap().key().public(), key.key().public());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1, "no secret is left beside it");
    }

    #[test]
    fn a_link_to_nowhere_is_never_taken_for_an_empty_directory() {
        let dir = tempfile::tempdir().unwrap();
        let (link, absent) = (dir.path().join("link"), dir.path().join("absent"));
        std::os::unix::fs::symlink(&absent, &link).unwrap();
        assert!(exists(&link).unwrap());
        for inside in ["a", "a/b"] {
            exists(&link.join(inside)).unwrap_err();
            list_documents(&link.join(inside)).unwrap_err();
            assert!(!exists(&absent.join(inside)).unwrap());
        }
        list_documents(&link).unwrap_err();
        assert!(list_documents(&absent).unwrap().is_empty());
    }

    #[test]
    fn a_read_that_fails_says_nothing_of_the_file() {
        // Nothing is mapped at this file's start, so a read gives EIO.
        let failing = Path::new("/proc/self/mem");
        assert!(!RootKey::load_if_sound(failing).map(drop).unwrap_err().is::<Invalid>());
        assert!(!crate::files::config::Config::load(failing).unwrap_err().is::<Invalid>());
        assert!(RootKey::load_if_sound(Path::new("/dev/null")).unwrap().is_none());
    }

    #[test]
    fn loading_survives_an_editor_and_names_what_is_wrong() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("root.key");
        let text = RootKey::generate().to_text();
        let load = |text: &str| {
            fs::write(&path, text).unwrap();
            RootKey::load(&path).map(drop).map_err(|error| error.to_string())
        };
        assert!(load(&text[..text.len() / 2]).unwrap_err().contains("damaged"));
        let future = text.replace("\"version\": 1", "\"version\": 2");
        assert!(load(&future).unwrap_err().contains("version 2"));
        assert_eq!(load(&format!("\u{feff}{}", text.replace('\n', "\r\n"))), Ok(()));
        let other_kind = SignerKey::load(&path).map(drop).unwrap_err();
        assert!(other_kind.to_string().contains("holds a \"root key\""), "{other_kind}");
    }
}
