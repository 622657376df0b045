//! The manifests of stores, and the copies in those of programs.

use super::new_names::Birthplaces;
use super::{Hints, Release, check_size};
use crate::asking::copies_level::check_serves_copies;
use crate::asking::leader::Leader;
use crate::files::keys::check_may_sign;
use crate::records::register::{Home, Register, RegisteredCopies, SignedCopies};
use crate::stores::counting::NamedGroup;
use crate::stores::one_copy::shows_copies;
use crate::stores::plan::StorePlan;
use crate::stores::signing::{CopiesWanted, GroupChooser, store_floors};
use crate::stores::survey::StoreSurvey;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet, btree_map};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::group::{Copies, StoreFloors};
use tallyguard_protocol::ids::{Hash, Lineage};
use tallyguard_protocol::manifest::{Manifest, Role, STORE_PROGRAM, SignedManifest};

pub const STORE_ARGS: [&str; 2] = ["enclave", "store"];

/// Signs a `tallyguard` binary to run as the store of any host, for every cell.
pub fn sign_store(
    mesh: &MeshDir,
    signer: &Signer,
    image: Hash,
    security_version: u32,
) -> Result<SignedManifest> {
    check_may_sign(signer, "a store's manifest", |_| false)?;
    let cells = mesh.founded_cells(None)?;
    for cell in &cells {
        let StoreFloors { security_version: version, signer_serial } = store_floors(cell)?;
        if security_version < version || signer.delegation.unverified().serial < signer_serial {
            return Err(invalid!(
                "cell {} answers only stores of security version {version} or later, signed by a \
                 key with serial {signer_serial} or later",
                cell.name
            ));
        }
    }
    Register::update(&mesh.path, |register| {
        register.record_release(STORE_PROGRAM, security_version);
        Ok(())
    })?;
    // Only its authority counts.
    let origin = cells[0].rules()?.origin();
    let args = STORE_ARGS.map(String::from).into();
    Ok(signer.sign(Manifest { image, args, security_version, origin, role: Role::Store }))
}

/// Refuses what could not be given its copies, before any name has been taken.
pub(super) fn check(
    mesh: &MeshDir,
    signer: &Signer,
    release: &Release,
    (register, volumes): (&mut Register, &[String]),
    birthplaces: &Birthplaces,
    hints: Hints,
) -> Result<()> {
    let mut chooser = GroupChooser::new(mesh, hints.copies)?;
    let (mut groups, mut cells_of_new_copies) = (BTreeSet::new(), BTreeSet::new());
    let (serial, mut going_back) = (signer.delegation.unverified().serial, Vec::new());
    let (mut outranking, mut floors) = (Vec::new(), CellFloors::new(mesh));
    for volume in volumes {
        let entry = register.get(volume)?;
        let before = entry.as_ref().and_then(|entry| entry.copies);
        let known = entry.as_ref().zip(before);
        let registered = known.map(|(it, copies)| RegisteredCopies {
            name: volume.clone(),
            home: it.home,
            copies,
        });
        let Some(copies) = chooser.choose(register, volume, before)? else {
            going_back.extend(registered.filter(|_| hints.copies == CopiesWanted::One));
            continue;
        };
        // The register cannot say which key the head names, so any retired key may be that one.
        if let Some((entry, _)) = known.filter(|_| !hints.replaces_any_group)
            && (entry.signer_serial < serial || floors.of(entry.home)?.signer_serial > 0)
        {
            outranking.extend(registered);
        }
        // No group follows one that a newer key has signed.
        if let Some((entry, _)) =
            known.filter(|it| copies.group != it.1.first_group && serial < it.0.signer_serial)
        {
            return Err(invalid!(
                "volume {volume:?} has changed its group, and has been signed with a key of serial {}; \
                 sign it with that key or a later one",
                entry.signer_serial
            ));
        }
        check_may_sign(signer, format_args!("copies of the volume {volume:?}"), |_| false)?;
        groups.insert(copies.group);
        if before.is_none() {
            let kept_by = entry.map(|entry| vec![entry.home.kept_by]);
            cells_of_new_copies.extend(kept_by.unwrap_or_else(|| birthplaces.for_name(volume)));
        }
    }
    let plan = StorePlan::read(&mesh.path)?;
    let survey = StoreSurvey { mesh, plan: &plan, timeout: hints.timeout };
    check_await_their_copies(survey, going_back)?;
    check_have_no_later_group(survey, outranking)?;
    for group in groups {
        let store_floors = StoreFloors { security_version: u32::MAX, signer_serial: u32::MAX };
        let longest = Copies { group: plan.group(group)?.clone(), space: u64::MAX, store_floors };
        check_size(mesh, signer, release, volumes, Some(longest))?;
    }
    let check = |route| {
        let cell = mesh.cell_on(route)?;
        check_serves_copies(&cell, &Leader::of(cell.clone(), hints.timeout)?.review()?.view)
    };
    cells_of_new_copies.into_iter().map(|lineage| lineage.route()).try_for_each(check)
}

/// A volume that was signed with copies gets a manifest with one only while its data is still on one disk.
fn check_await_their_copies(survey: StoreSurvey, volumes: Vec<RegisteredCopies>) -> Result<()> {
    for count in survey.volumes(volumes)? {
        let count = count.unless_problem()?;
        let name = &count.volume.name;
        let statuses = || count.stores.iter().filter_map(|it| it.status.as_ref());
        if statuses().any(shows_copies) || !count.has_data() {
            return Err(invalid!("volume {name:?} has copies, and cannot go back to one"));
        }
        if count.holders().next().is_none() && !count.is_without_holder() {
            return Err(unavailable!(
                "volume {name:?} may have copies, since not every store has said that it lacks them; \
                 see `tallyguard volume copies`"
            ));
        }
    }
    Ok(())
}

/// A program of release 0.7 lets a newer key take its volume to any group, even back to hosts that were drained.
/// So does a later one, if the head's key is retired. A new key, or any key once one is retired, therefore signs
/// only if the heads show that this directory's plan is not behind.
fn check_have_no_later_group(survey: StoreSurvey, volumes: Vec<RegisteredCopies>) -> Result<()> {
    for count in survey.volumes(volumes)? {
        let name = &count.volume.name;
        match (count.named, count.problem()) {
            (NamedGroup::Unplanned(_), Some(why)) => {
                return Err(invalid!(
                    "{why}. If a thief with a retired key chose it, give --any-group"
                ));
            }
            (NamedGroup::Unknown, _) if count.has_data() && !count.is_without_holder() => {
                return Err(unavailable!(
                    "since the signing key has changed, volume {name:?} is signed only once stores in two zones \
                     say which group it has; see `tallyguard volume copies`. If they cannot, merge in every mesh \
                     directory that plans stores, and give --any-group"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Reads each cell's floors for stores once.
struct CellFloors<'a> {
    mesh: &'a MeshDir,
    known: BTreeMap<Lineage, StoreFloors>,
}

impl<'a> CellFloors<'a> {
    fn new(mesh: &'a MeshDir) -> Self {
        Self { mesh, known: BTreeMap::new() }
    }

    fn of(&mut self, home: Home) -> Result<StoreFloors> {
        Ok(match self.known.entry(home.kept_by) {
            btree_map::Entry::Occupied(known) => *known.get(),
            btree_map::Entry::Vacant(place) => {
                *place.insert(store_floors(&self.mesh.cell_on(home.kept_by.route())?)?)
            }
        })
    }
}

/// What each volume's manifest is to say, given its entry in the register.
pub(super) fn to_sign(
    mesh: &MeshDir,
    homes: &[Home],
    copies: &[Option<SignedCopies>],
) -> Result<Vec<Option<Copies>>> {
    let (plan, mut floors) = (StorePlan::read(&mesh.path)?, CellFloors::new(mesh));
    let in_full = |(home, copies): (&Home, &Option<SignedCopies>)| {
        let Some(SignedCopies { group, space, .. }) = *copies else { return Ok(None) };
        let store_floors = floors.of(*home)?;
        Ok(Some(Copies { group: plan.group(group)?.clone(), space, store_floors }))
    };
    homes.iter().zip(copies).map(in_full).collect()
}
