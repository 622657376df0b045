//! Signing what platforms may launch: a cell's nodes, and one manifest for each volume.

pub mod below_floors;
mod copies;
pub(crate) mod first_program;
mod named_cell;
mod new_names;
pub mod node_image;
mod pins;
mod requests;

use crate::cell::Cell;
use crate::error::unreadable;
use crate::files::document::{Document, create_dir, exists, sync_dir};
use crate::files::image::check_executable;
use crate::files::keys::{check_may_sign, check_name, version_to_hold};
use crate::files::{many_files, measuring};
use crate::records::main_key;
use crate::records::register::{Home, Register, RegisterEntry, SignedCopies};
use crate::stores::signing::{CopiesWanted, GroupChooser};
use crate::volumes::{find_missed_moves, old_cells};
use crate::waiting::on_all_cores;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
pub use copies::{STORE_ARGS, sign_store};
use new_names::Birthplaces;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use pins::Pins;
use requests::HeldNames;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::{CellRef, Origin};
use tallyguard_protocol::group::Copies;
use tallyguard_protocol::handshake::{MAX_HANDSHAKE, fits_in_a_hello};
use tallyguard_protocol::ids::{CellId, Hash};
pub use tallyguard_protocol::manifest::digest;
use tallyguard_protocol::manifest::{
    MAX_FILES, Manifest, MeasuredFile, Program, Role, STORE_PROGRAM, SignedManifest,
};
use tallyguard_protocol::naming::Tag;

const MAX_FILE_STEM: usize = 200;
const ESCAPED_BY_RELEASE_0_1: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
/// What a systemd instance name may hold stays as it is, since the program's unit reads `%i`.
const ESCAPED_IN_FILE_NAMES: &AsciiSet =
    &ESCAPED_BY_RELEASE_0_1.remove(b'.').remove(b':').remove(b'@').remove(b'\\');
const VERIFIER_ARGS: [&str; 2] = ["enclave", "verify"];

impl Document for SignedManifest {
    const FORMAT: &'static str = "manifest";
    const VERSION: u32 = 3;

    fn version(&self) -> u32 {
        version_to_hold(self.delegation())
    }
}

/// One release of a program.
#[derive(Debug, Clone)]
pub struct Release {
    pub program: String,
    pub image: Hash,
    pub args: Vec<String>,
    /// See [`measure_files`].
    pub files: Vec<MeasuredFile>,
    pub security_version: u32,
}

impl Release {
    /// The manifest for a volume of `born_in`'s lineage, pinned to `cell`.
    pub fn manifest(&self, volume: &str, born_in: Origin, cell: CellRef) -> Manifest {
        let program = Program { name: self.program.clone(), volume: volume.into(), cell };
        Manifest {
            image: self.image,
            args: self.args.clone(),
            security_version: self.security_version,
            origin: born_in,
            role: match &self.files[..] {
                [] => Role::Program(program),
                files => Role::ProgramWithFiles(program, files.to_vec()),
            },
        }
    }
}

/// Which of a command's volumes are new. An old register would make a used name look just the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Newness<'a> {
    /// Only a lone cell's can be, and nothing shows that they are.
    Unstated,
    /// Each is, and no other command may have it. Commands with one request id count as the same.
    All { request: &'a str },
    /// Those that the register lacks, which commands may share.
    Unlisted,
}

/// What the register cannot say about the volumes.
#[derive(Debug, Clone, Copy)]
pub struct Hints<'a> {
    pub newness: Newness<'a>,
    /// A `dev` mesh creates plain names here, or else spreads them over its cells.
    pub cell: Option<&'a str>,
    /// The operator says that every volume is in `cell`, or was or is to be created there.
    pub cell_is_binding: bool,
    /// Without it, the cells are not asked whether the directory is out of date.
    pub signing_key: Option<&'a Path>,
    /// The present identities of cells that cannot be reached.
    pub vouched: &'a [CellId],
    /// The program never claims, so it need not be the volumes' own.
    pub only_verifies: bool,
    /// Where the manifests go. Earlier ones there show the program of a volume that has none on record.
    pub out: Option<&'a Path>,
    pub copies: CopiesWanted,
    /// A newer key signs without asking which group each head names.
    pub replaces_any_group: bool,
    /// See [`Manifest::checks_later`]. It does nothing to a volume with copies.
    pub checks_later: bool,
    /// For a cell that has just answered, or that has to.
    pub timeout: Duration,
}

impl Hints<'_> {
    /// For a mesh with one directory, whose register has every name.
    pub fn creating_unlisted(timeout: Duration) -> Self {
        Self {
            newness: Newness::Unlisted,
            cell: None,
            cell_is_binding: false,
            signing_key: None,
            vouched: &[],
            only_verifies: false,
            out: None,
            copies: CopiesWanted::AsBefore,
            replaces_any_group: false,
            checks_later: false,
            timeout,
        }
    }
}

pub use crate::manifests::first_program::WrongProgram;

/// The hash of an executable. Any other file is refused.
pub fn measure(image: &Path) -> Result<Hash> {
    let hash = measuring::measure(image);
    let hash = hash.map_err(|error| unreadable(image, error))?;
    check_executable(image).map_err(|why| invalid!("{image:?} cannot be an image: {why}"))?;
    Ok(hash)
}

/// The further files of a program that has these arguments. Each is named by its path as given.
pub fn measure_files(paths: &[PathBuf], args: &[String]) -> Result<Vec<MeasuredFile>> {
    if paths.len() > MAX_FILES {
        return Err(invalid!("a manifest names at most {MAX_FILES} files; put them in an archive"));
    }
    let measure = |path: &PathBuf| {
        // An argument that spelled it another way would run the host's copy, unmeasured.
        let name = args.iter().find(|arg| path.as_os_str() == arg.as_str()).ok_or_else(|| {
            invalid!("{path:?} must also be one of the program's arguments, spelled the same way")
        })?;
        check_name(name)?;
        let hash = measuring::measure(path);
        let hash = hash.map_err(|error| unreadable(path, error))?;
        Ok(MeasuredFile { name: name.clone(), hash })
    };
    paths.iter().map(measure).collect()
}

/// Signs an image to run with `args` as a node of `cell`.
pub fn sign_node(
    cell: &Cell,
    signer: &Signer,
    (image, args): (Hash, [&str; 2]),
    security_version: u32,
) -> Result<SignedManifest> {
    check_may_sign(signer, "a node's manifest", |_| false)?;
    let (args, origin) = (args.map(String::from).into(), cell.rules()?.origin());
    main_key::record(cell, signer)?;
    Ok(signer.sign(Manifest { image, args, security_version, origin, role: Role::Node }))
}

/// Signs `release` for each volume, pinning the current identity of the cell that keeps it.
/// It signs nothing unless it has won every new name, and can be run again until `keep` has succeeded.
pub fn sign_programs(
    mesh: &MeshDir,
    signer: &Signer,
    release: &Release,
    volumes: &[String],
    hints: Hints,
    keep: impl FnOnce(&[SignedManifest]) -> Result<()>,
) -> Result<Vec<SignedManifest>> {
    volumes.iter().chain([&release.program]).try_for_each(|name| check_name(name))?;
    if release.program == STORE_PROGRAM {
        return Err(invalid!("{STORE_PROGRAM} is the name of the stores' floor; choose another"));
    }
    for volume in volumes {
        let what = format_args!("the program {:?} for the volume {volume:?}", release.program);
        check_may_sign(signer, what, |limits| limits.allow_launch(&release.program, volume))?;
    }
    let named = hints.cell.map(|name| mesh.cell(Some(name))).transpose()?;
    let hints = if claims(release, hints) {
        hints
    } else {
        Hints { copies: CopiesWanted::OneRegardless, ..hints }
    };
    check_size(mesh, signer, release, volumes, None)?;
    old_cells::check_take_entered_only(mesh, hints.timeout)?;
    let takes_up = hints.cell_is_binding && hints.newness == Newness::Unstated;
    let vouched = named.as_ref().filter(|_| takes_up);
    find_missed_moves(mesh, volumes, vouched, hints.timeout)?;
    let mut pins = Pins::new(mesh, signer, release, hints)?;
    if takes_up {
        let (cell, program) = (mesh.cell(hints.cell)?, claimant(release, hints));
        named_cell::check_has_them(mesh, &cell, volumes)?;
        named_cell::adopt(mesh, &cell, (volumes, program), hints.timeout)?;
    }
    if let Some(program) = claimant(release, hints) {
        first_program::correct_register(mesh, (volumes, program), hints.timeout)?;
    }
    let mut register = Register::read(&mesh.path)?;
    let unlisted = register.unlisted(volumes)?;
    check_spelling_of_program(mesh, &mut register, release, volumes, hints)?;
    register.check_spelling_of_volumes(&unlisted)?;
    let new = match hints.newness {
        Newness::All { .. } => volumes.iter().collect(),
        _ => unlisted.clone(),
    };
    let birthplaces = Birthplaces::of(mesh, &new, hints)?;
    pins.check_are_latest(&mut register, volumes, &birthplaces)?;
    if let Some(signing_key) = hints.signing_key {
        birthplaces.check_plain_names(mesh, signing_key, (&new, &unlisted), hints)?;
    }
    birthplaces.check_tagged_names(&unlisted, hints.timeout)?;
    copies::check(mesh, signer, release, (&mut register, volumes), &birthplaces, hints)?;
    let owner = HeldNames::begin(mesh, volumes, hints.newness)?;
    birthplaces.win(mesh, signer, (&owner, claimant(release, hints)), hints.timeout)?;
    if claims(release, hints) {
        let unassigned = without_program(&mut register, release, volumes, hints)?;
        first_program::assign(mesh, signer, (&unassigned, &release.program), hints.timeout)?;
    }
    let entered = enter_in_register(mesh, signer, release, volumes, (&birthplaces, &owner), hints)?;
    let (homes, copies): (Vec<_>, Vec<_>) = entered.into_iter().unzip();
    let pins = pins.of(&homes)?;
    let copies = copies::to_sign(mesh, &homes, &copies)?;
    let placed: Vec<_> = volumes.iter().zip(&homes).zip(copies).collect();
    let signed = on_all_cores(&placed, |&((volume, home), ref copies)| {
        let (born_in, cell) = pins[home].clone();
        let manifest = release.manifest(volume, born_in, cell).with_copies(copies.clone());
        signer.sign(manifest.checking_later(hints.checks_later))
    });
    keep(&signed).map(|()| signed)
}

/// Release 0.1 recorded no programs, so one of its volumes may well have a program beyond ASCII.
fn check_spelling_of_program(
    mesh: &MeshDir,
    register: &mut Register,
    release: &Release,
    volumes: &[String],
    hints: Hints,
) -> Result<()> {
    let Err(why) = register.check_spelling_of_program(&release.program) else { return Ok(()) };
    if release.program.is_ascii() || !claims(release, hints) {
        return Err(why);
    }
    let unassigned = without_program(register, release, volumes, hints)?;
    let is_older =
        first_program::has_any_had_one(mesh, (&unassigned, &release.program), hints.timeout)?;
    if is_older { Ok(()) } else { Err(why) }
}

/// Refuses a release whose manifest, for any of these volumes, could never boot.
fn check_size(
    mesh: &MeshDir,
    signer: &Signer,
    release: &Release,
    volumes: &[String],
    copies: Option<Copies>,
) -> Result<()> {
    let Some(longest) = volumes.iter().max_by_key(|name| name.len()) else { return Ok(()) };
    // Every cell's origin and identity have the same size.
    let origin = Origin { authority: mesh.authority.clone(), rules: release.image };
    let cell = CellRef { id: CellId(release.image.0), route: origin.lineage().route() };
    if fits_in_a_hello(signer.sign(release.manifest(longest, origin, cell).with_copies(copies))) {
        return Ok(());
    }
    Err(invalid!(
        "these arguments take {} bytes, so with its names and signatures the manifest would not fit \
         the {MAX_HANDSHAKE} bytes of a handshake; put them in a file, and name it with --file",
        release.args.iter().map(|arg| arg.len() + 1).sum::<usize>()
    ))
}

fn enter_in_register(
    mesh: &MeshDir,
    signer: &Signer,
    release: &Release,
    volumes: &[String],
    (birthplaces, owner): (&Birthplaces, &HeldNames),
    hints: Hints,
) -> Result<Vec<(Home, Option<SignedCopies>)>> {
    let enter = |register: &mut Register, groups: &mut GroupChooser, volume: &String| {
        let mut entry = match register.get(volume)? {
            Some(entry) => owner.check_owns(volume, &entry).map(|()| entry)?,
            None => match &birthplaces.for_name(volume)[..] {
                [] => return Err(new_names::not_listed(volume)),
                cells => RegisterEntry {
                    // Its cell has just said so.
                    program: Tag::ending(volume).and(claimant(release, hints)).map(String::from),
                    ..RegisterEntry::new(register.emptiest(cells))
                },
            },
        };
        if claims(release, hints) {
            check_program(release, volume, entry.program, hints)?;
            entry.program = Some(release.program.clone());
            entry.security_version = entry.security_version.max(release.security_version);
            entry.signer_serial = entry.signer_serial.max(signer.delegation.unverified().serial);
        }
        entry.request = entry.request.or(owner.request);
        let (home, copies) = (entry.home, groups.choose(register, volume, entry.copies)?);
        entry.copies = copies.or(entry.copies);
        register.set(volume, entry).map(|()| (home, copies))
    };
    Register::update(&mesh.path, |register| {
        register.record_release(&release.program, release.security_version);
        let mut groups = GroupChooser::new(mesh, hints.copies)?;
        volumes.iter().map(|volume| enter(register, &mut groups, volume)).collect()
    })
}

fn claims(release: &Release, hints: Hints) -> bool {
    !hints.only_verifies && release.args != VERIFIER_ARGS
}

/// The program's name, unless it only verifies.
fn claimant<'a>(release: &'a Release, hints: Hints) -> Option<&'a str> {
    claims(release, hints).then_some(&release.program)
}

/// Those of `volumes` that the register lists with no program. It fails if any is another's.
fn without_program(
    register: &mut Register,
    release: &Release,
    volumes: &[String],
    hints: Hints,
) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for volume in volumes {
        if let Some(RegisterEntry { program, .. }) = register.get(volume)? {
            found.extend(program.is_none().then(|| volume.clone()));
            check_program(release, volume, program, hints)?;
        }
    }
    Ok(found)
}

fn check_program(
    release: &Release,
    volume: &str,
    on_record: Option<String>,
    hints: Hints,
) -> Result<()> {
    let current = match (on_record, hints.out) {
        (None, Some(dir)) => earlier_program(dir, volume)?,
        (on_record, _) => on_record,
    };
    match current {
        Some(current) if current != release.program => {
            let (wanted, witness) = (release.program.clone(), "what was signed here");
            Err(WrongProgram { volume: volume.into(), current, wanted, witness }.into())
        }
        _ => Ok(()),
    }
}

/// Anyone may have written the file, so it can be a reason to refuse and nothing more.
fn earlier_program(dir: &Path, volume: &str) -> Result<Option<String>> {
    for path in [path_in(dir, volume), released_path_in(dir, volume)] {
        if let Some(signed) = SignedManifest::load_if_sound(&path)? {
            let manifest = Some(signed.unverified()).filter(|it| it.args != VERIFIER_ARGS);
            return Ok(manifest.and_then(|it| it.program().ok()).map(|it| it.name.clone()));
        }
    }
    Ok(None)
}

/// Replaces an earlier manifest at `path`, and nothing else.
pub fn write_node(path: &Path, manifest: &SignedManifest) -> Result<()> {
    match SignedManifest::load_if_sound(path)? {
        Some(_) => manifest.replace(path),
        None => manifest.create(path),
    }
}

/// Writes each program manifest to its own file in `dir`, in place of any earlier release's.
pub fn write_all(dir: &Path, manifests: &[SignedManifest]) -> Result<()> {
    create_dir(dir)?;
    many_files::replace_all(dir, manifests, |manifest| {
        let path = path_in(dir, &manifest.unverified().program()?.volume);
        Ok((path, std::mem::take(&mut *manifest.to_text())))
    })?;
    let mut has_removed = false;
    for manifest in manifests {
        let volume = &manifest.unverified().program()?.volume;
        if Tag::ending(volume).is_none()
            && let outdated = released_path_in(dir, volume)
            && outdated != path_in(dir, volume)
            && exists(&outdated)?
        {
            fs::remove_file(&outdated).with_context(|| format!("cannot remove {outdated:?}"))?;
            has_removed = true;
        }
    }
    if has_removed { sync_dir(dir) } else { Ok(()) }
}

/// The file for `volume`'s manifest. No name can lead out of `dir`, or share a file.
pub fn path_in(dir: &Path, volume: &str) -> PathBuf {
    file_in(dir, volume, ESCAPED_IN_FILE_NAMES)
}

fn released_path_in(dir: &Path, volume: &str) -> PathBuf {
    file_in(dir, volume, ESCAPED_BY_RELEASE_0_1)
}

fn file_in(dir: &Path, volume: &str, escaped: &'static AsciiSet) -> PathBuf {
    let mut stem = utf8_percent_encode(volume, escaped).to_string();
    if stem.len() > MAX_FILE_STEM {
        stem = format!("{stem:.128}~{}", Hash::of("tallyguard manifest file", volume));
    }
    dir.join(stem + ".manifest")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_volume_name_gets_its_own_file_inside_the_directory() {
        let (long, longer) = ("é".repeat(126), "é".repeat(127));
        let names = ["a", "../a", "/a", "..", "a b", "a%20b", "a\nb", &long, &longer];
        let paths = names.map(|name| path_in(Path::new("out"), name));
        for (at, path) in paths.iter().enumerate() {
            assert_eq!(path.parent(), Some(Path::new("out")));
            assert!(path.file_name().unwrap().len() <= 255 && !paths[..at].contains(path));
        }
    }
}
