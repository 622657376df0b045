//! What `run` does for a volume with copies.

use super::run_addresses::AddressFeed;
use crate::args::{CopiesArg, MachineArg};
use crate::failure::Failure;
use anyhow::Result;
use std::path::Path;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_dev::DEV_SPACE;
use tallyguard_ops::MeshDir;
use tallyguard_ops::records::register::Register;
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::one_copy;
use tallyguard_ops::stores::signing::{CopiesWanted, SpaceWanted};
use tallyguard_protocol::group::Copies;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_sdk::Code;

/// What a `dev` mesh is to sign for `volume`.
pub fn wanted(
    mesh: &MeshDir,
    flags: &CopiesArg,
    on: &MachineArg,
    volume: &str,
) -> Result<CopiesWanted> {
    if flags.asks_for_three()? {
        let near = Some(mesh.machine(&mesh.this_machine(on.machine.clone())?)?);
        let space = flags.space().map_or(SpaceWanted::ByDefault(DEV_SPACE.0), SpaceWanted::Exactly);
        return Ok(CopiesWanted::Three { space, near });
    }
    if Register::read(&mesh.path)?.get(volume)?.is_some_and(|entry| entry.copies.is_some()) {
        say(format_args!("warning: volume {volume:?} has been given copies; add --copies 3"));
    }
    Ok(CopiesWanted::OneRegardless)
}

/// The flags must agree with the manifest.
pub fn check_flags(
    manifest: &SignedManifest,
    flags: &CopiesArg,
    disk: Option<&Path>,
) -> Result<()> {
    let signed = manifest.unverified().copies();
    let differs = flags.asks_for_three()? != signed.is_some()
        || flags.space().is_some_and(|space| Some(space) != signed.map(|it| it.space));
    if flags.is_given() && differs {
        return Err(Failure::usage("the manifest has other --copies or another --space").into());
    }
    check_disk(signed.is_some(), disk)
}

pub fn check_disk(has_copies: bool, disk: Option<&Path>) -> Result<()> {
    let why = match (has_copies, disk) {
        (true, Some(_)) => "stores keep a volume with copies, so it takes no --disk",
        (false, None) => "a volume with one copy needs --disk",
        _ => return Ok(()),
    };
    Err(Failure::usage(why).into())
}

/// The program itself refuses such a manifest, unless a recovery has lost the volume's first launch with copies.
pub fn check_one_copy(mesh: &MeshDir, manifest: &SignedManifest, timeout: Duration) -> Result<()> {
    let manifest = manifest.unverified();
    if manifest.copies().is_none() && one_copy::has_been_left(mesh, manifest.volume_id()?, timeout)?
    {
        let why = "the volume's stores say that it has been given copies, but this manifest names none; \
                   launch it with its new manifest, and remove this unit and its directory";
        return Err(Failure::new(Code::VersionTooLow, why).into());
    }
    Ok(())
}

/// What tells a program with copies where its group's stores listen.
pub fn addresses(
    mesh: &MeshDir,
    manifest: &SignedManifest,
    on: &MachineArg,
) -> Result<Option<AddressFeed>> {
    let Some(Copies { group, .. }) = manifest.unverified().copies() else { return Ok(None) };
    let (name, hosts) =
        (mesh.this_machine(on.machine.clone())?, StoreHosts::with_keys_in(mesh).only_in(group));
    if group.zone_of(mesh.machine(&name)?).is_none() {
        let members = Vec::from_iter(group.machines().map(|(_, it)| hosts.name_of(it))).join(", ");
        let why =
            format!("the volume's stores serve only the machines {members}, and this is {name}");
        return Err(Failure::usage(why).into());
    }
    for (_, machine) in group.machines().filter(|&(_, it)| hosts.with_key(it).is_none()) {
        say(format_args!(
            "warning: this mesh directory lacks the host {machine:.16} of the volume's group, so its \
             store counts as down"
        ));
    }
    AddressFeed::start(mesh, group).map(Some)
}
