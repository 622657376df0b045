//! Packs an unmodified program with all that its read-only root must hold.
//!
//! Each file keeps the path that it has here, and so does each link on the way to it.

use crate::{PackRoom, Unpackable};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{BufWriter, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use tallyguard_mount::{MountPlan, PLAN_ENTRY};
use tar::{EntryType, Header};

const SEARCH_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// Without it, the loader looks for libraries only in its own few folders.
const LOADER_CACHE: &str = "/etc/ld.so.cache";
/// What is in them is the kernel's. Only `/dev/shm` can take a pack's files.
const NOT_PACKED: [&str; 3] = ["/dev", "/proc", "/sys"];
const MAX_LINKS: usize = 40;

/// What to pack. Relative paths are from the working directory.
pub struct RootRecipe<'a> {
    /// A path, or a name to look up in `PATH`.
    pub program: &'a Path,
    /// One that is among `files` becomes that file's whole path.
    pub args: &'a [String],
    pub environment: &'a [(String, String)],
    /// Further files and folders.
    pub files: &'a [PathBuf],
    pub directory: &'a Path,
    pub ports: &'a [u16],
}

#[derive(PartialEq)]
enum RootEntry {
    Folder,
    File { is_executable: bool },
    Link(PathBuf),
}

#[derive(Default)]
struct RootFiles {
    /// By its path, which has no link in it.
    entries: BTreeMap<PathBuf, RootEntry>,
    /// The folders that some path leaves by `..`. It leads nowhere without them.
    passed: BTreeSet<PathBuf>,
}

/// Returns how many files it has packed. The same files give the same bytes.
pub fn pack_root(recipe: &RootRecipe, out: &Path) -> Result<usize> {
    ensure!(
        !out.exists() || MountPlan::read(out).is_ok(),
        Unpackable(format!("{out:?} exists and is not such a pack; choose another --out"))
    );
    let (plan, mut root) = (plan(recipe)?, RootFiles::default());
    let program = root.add(&plan.program)?;
    ensure!(
        root.entries[&program] == RootEntry::File { is_executable: true },
        Unpackable(format!("{:?} is not an executable file", plan.program))
    );
    for file in recipe.files {
        root.add(&std::path::absolute(file)?)?;
    }
    root.add_interpreters()?;
    root.add_libraries(&plan, &program)?;
    root.add_passed_folders(&plan);
    if let Some(hidden) = root.entries.keys().find(|path| path.starts_with(&plan.directory)) {
        bail!(Unpackable(format!("the mount would hide {hidden:?}; choose another --mount")));
    }
    root.write(&plan, out).with_context(|| format!("cannot write {out:?}"))?;
    Ok(root.entries.values().filter(|it| matches!(it, RootEntry::File { .. })).count())
}

fn plan(recipe: &RootRecipe) -> Result<MountPlan> {
    let directory: PathBuf = std::path::absolute(recipe.directory)?.components().collect();
    let is_plain = directory.components().all(|it| it != Component::ParentDir);
    let is_taken = ["/", "/etc", "/tmp", "/dev/shm"].iter().any(|it| directory == Path::new(it));
    ensure!(
        is_plain && !is_taken && !is_special(&directory),
        Unpackable(format!("cannot mount on {directory:?}; choose a folder such as /data"))
    );
    let whole = |arg: &String| match recipe.files.iter().any(|it| it.as_os_str() == arg.as_str()) {
        true => Ok(std::path::absolute(arg)?.to_string_lossy().into()),
        false => Ok(arg.clone()),
    };
    let defaults = [("PATH", SEARCH_PATH), ("HOME", &directory.to_string_lossy())]
        .map(|(name, value)| (name.into(), value.into()));
    Ok(MountPlan {
        program: find_program(recipe.program, &std::env::var_os("PATH").unwrap_or_default())?,
        args: recipe.args.iter().map(whole).collect::<Result<_>>()?,
        environment: defaults.into_iter().chain(recipe.environment.iter().cloned()).collect(),
        directory,
        ports: recipe.ports.into(),
    })
}

fn find_program(name: &Path, search: &std::ffi::OsStr) -> Result<PathBuf> {
    let found = match name.as_os_str().as_encoded_bytes().contains(&b'/') {
        true => Some(name.into()),
        false => std::env::split_paths(search).map(|it| it.join(name)).find(|it| it.is_file()),
    };
    let found = found.ok_or_else(|| Unpackable(format!("there is no program {name:?} in PATH")))?;
    Ok(std::path::absolute(found)?)
}

fn is_special(path: &Path) -> bool {
    NOT_PACKED.iter().any(|top| path.starts_with(top)) && !path.starts_with("/dev/shm")
}

fn first_bytes(path: &Path) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    let read = File::open(path).and_then(|file| file.take(256).read_to_end(&mut start));
    read.with_context(|| Unpackable(format!("cannot pack {path:?}"))).map(|_| start)
}

impl RootFiles {
    /// Adds a file, or a folder with all in it. Returns its path without links.
    fn add(&mut self, path: &Path) -> Result<PathBuf> {
        let refusal = || Unpackable(format!("cannot pack {path:?}"));
        let real = self.follow(path).with_context(refusal)?;
        ensure!(!is_special(&real), refusal());
        let metadata = real.metadata().with_context(refusal)?;
        if metadata.is_file() {
            let is_executable = metadata.permissions().mode() & 0o111 != 0;
            self.entries.insert(real.clone(), RootEntry::File { is_executable });
        } else if self.entries.insert(real.clone(), RootEntry::Folder).is_none() {
            for entry in fs::read_dir(&real).with_context(refusal)? {
                let entry = entry?.path();
                // A link to nowhere, a socket or a device cannot be of use in the root.
                if entry.is_file() || entry.is_dir() {
                    self.add(&entry)?;
                }
            }
        }
        Ok(real)
    }

    /// Resolves `path`, and adds each link that it meets.
    fn follow(&mut self, path: &Path) -> Result<PathBuf> {
        let (mut rest, mut real) = (path.to_owned(), PathBuf::from("/"));
        let mut links = 0..MAX_LINKS;
        while let Some(part) = rest.components().next() {
            match part {
                Component::ParentDir => {
                    self.passed.insert(real.clone());
                    real.pop();
                }
                Component::CurDir => {}
                _ => real.push(part),
            }
            rest = rest.components().skip(1).collect();
            if real.is_symlink() {
                ensure!(links.next().is_some(), "its links go round in a circle");
                let target = real.read_link()?;
                rest = target.join(rest);
                self.entries.insert(real.clone(), RootEntry::Link(target));
                real.pop();
            }
        }
        Ok(real)
    }

    /// They are empty. Those that the enclosure has anyway are left out.
    fn add_passed_folders(&mut self, plan: &MountPlan) {
        for folder in std::mem::take(&mut self.passed) {
            let next = self.entries.range(folder.clone()..).next();
            let is_packed = next.is_some_and(|(path, _)| path.starts_with(&folder));
            let is_provided = folder.starts_with("/proc") || folder == Path::new("/dev");
            if !is_packed && !is_provided && !plan.directory.starts_with(&folder) {
                self.entries.insert(folder, RootEntry::Folder);
            }
        }
    }

    fn files(&self) -> Vec<(PathBuf, bool)> {
        let file = |(path, entry): (&PathBuf, &RootEntry)| match *entry {
            RootEntry::File { is_executable } => Some((path.clone(), is_executable)),
            _ => None,
        };
        self.entries.iter().filter_map(file).collect()
    }

    /// Those that executable scripts name in their first lines, if this machine has them.
    fn add_interpreters(&mut self) -> Result<()> {
        for (script, _) in self.files().into_iter().filter(|(_, is_executable)| *is_executable) {
            let start = String::from_utf8_lossy(&first_bytes(&script)?).into_owned();
            let line = start.strip_prefix("#!").and_then(|it| it.lines().next());
            let mut words = line.unwrap_or_default().split_whitespace().map(Path::new);
            let Some(interpreter) = words.next().filter(|it| it.is_absolute() && it.is_file())
            else {
                continue;
            };
            self.add(interpreter)?;
            let named = words.next().filter(|_| interpreter.ends_with("env"));
            if let Some(Ok(named)) = named.map(|it| find_program(it, SEARCH_PATH.as_ref())) {
                self.add(&named)?;
            }
        }
        Ok(())
    }

    /// The system's loader says what each file needs, with the program's own environment.
    fn add_libraries(&mut self, plan: &MountPlan, program: &Path) -> Result<()> {
        let mut binaries = Vec::new();
        for (path, _) in self.files() {
            binaries.extend(first_bytes(&path)?.starts_with(b"\x7fELF").then_some(path));
        }
        let mut ldd = Command::new("ldd");
        let for_the_loader = plan.environment.iter().filter(|(name, _)| name.starts_with("LD_"));
        ldd.env_clear().env("PATH", SEARCH_PATH).envs(for_the_loader).args(&binaries);
        // Its status only tells whether some file was static.
        let listed = String::from_utf8(ldd.output().context("cannot run ldd")?.stdout)?;
        // It heads each file's list with its path, unless there is only one.
        let (mut user, mut missing) = (binaries.first().map_or(program, |it| it), Vec::new());
        for line in listed.lines() {
            let Some(line) = line.strip_prefix('\t') else {
                user = line.strip_suffix(':').map_or(user, Path::new);
                continue;
            };
            let (name, found) = line.split_once(" => ").unwrap_or((line, line));
            missing.extend((found == "not found").then_some((name, user)));
            if let Some((path, _)) = found.rsplit_once(" (0x").filter(|_| found.starts_with('/')) {
                self.add(path.as_ref())?;
                if Path::new(LOADER_CACHE).exists() {
                    self.add(LOADER_CACHE.as_ref())?;
                }
            }
        }
        missing.into_iter().try_for_each(|(name, user)| self.check_loadable(name, user, program))
    }

    /// For a library that the loader does not find by itself. The program may load it by its path before `user`
    /// needs it, as a Java runtime does.
    fn check_loadable(&self, name: &str, user: &Path, program: &Path) -> Result<()> {
        let packed = self.entries.keys().find(|path| path.ends_with(name));
        let advice = match packed.and_then(|path| path.parent()) {
            Some(_) if user != program => return Ok(()),
            Some(folder) => format!("add --env LD_LIBRARY_PATH={}", folder.display()),
            None => "name its folder with --env LD_LIBRARY_PATH=FOLDER".into(),
        };
        bail!(Unpackable(format!("the library {name} is missing, and {user:?} needs it; {advice}")))
    }

    fn write(&self, plan: &MountPlan, out: &Path) -> Result<()> {
        let mut draft = tempfile::Builder::new();
        let draft = draft.permissions(Permissions::from_mode(0o666));
        let draft = draft.tempfile_in(out.parent().unwrap_or(out))?;
        let mut archive = tar::Builder::new(BufWriter::new(draft.as_file()));
        let (plan, room) = (serde_json::to_vec(plan)?, PackRoom::default());
        archive.append_data(
            &mut header(EntryType::Regular, 0o644, plan.len()),
            PLAN_ENTRY,
            &*plan,
        )?;
        for (path, entry) in &self.entries {
            let name = path.strip_prefix("/")?;
            match entry {
                RootEntry::Folder => {
                    archive.append_data(
                        &mut header(EntryType::Directory, 0o755, 0),
                        name,
                        &[][..],
                    )?;
                }
                RootEntry::Link(target) => {
                    archive.append_link(&mut header(EntryType::Symlink, 0o777, 0), name, target)?;
                }
                RootEntry::File { is_executable } => {
                    room.take(path.metadata()?.len(), path)?;
                    let (bytes, mode) =
                        (fs::read(path)?, if *is_executable { 0o755 } else { 0o644 });
                    archive.append_data(
                        &mut header(EntryType::Regular, mode, bytes.len()),
                        name,
                        &*bytes,
                    )?;
                }
            }
        }
        archive.into_inner()?.into_inner().map_err(|it| it.into_error())?;
        PackRoom::default().take(draft.as_file().metadata()?.len(), out)?;
        draft.persist(out)?;
        Ok(())
    }
}

/// With no owner and no date.
fn header(kind: EntryType, mode: u32, size: usize) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(size as u64);
    header.set_uid(0);
    header.set_gid(0);
    header
}
