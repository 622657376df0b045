//! Giving a program the volumes that have been signed for, but have no program on record.
//!
//! Release 0.1 kept none, so hosts may hold manifests of several programs for one such volume. Its
//! cell would give it to the first that claims. So the cell is told before a manifest is signed.

use crate::asking::gaps;
use crate::records::names::Names;
use crate::records::register::Register;
use crate::volumes::{inspect_each, reassignments, record};
use crate::{MeshDir, orders};
use anyhow::{Context, Result, ensure};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::Inspection;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::ProgramId;
use tallyguard_protocol::order::{Action, MovingVolume};
use tallyguard_protocol::record::VolumeState;

/// The volume's cell would refuse this program.
#[derive(Debug, thiserror::Error)]
#[error(
    "the volume {volume:?} belongs to the program {current:?}, not {wanted:?}, according to \
     {witness}; to change that, run `tallyguard order set-program`"
)]
pub struct WrongProgram {
    pub(crate) volume: String,
    pub(crate) current: String,
    pub(crate) wanted: String,
    pub(crate) witness: &'static str,
}

/// It gives away no volume that another program has claimed.
pub(crate) fn assign(
    mesh: &MeshDir,
    signer: &Signer,
    (names, program): (&[String], &str),
    timeout: Duration,
) -> Result<()> {
    let drafts = reassignments(mesh, names, program)?;
    if drafts.is_empty() {
        return Ok(());
    }
    let is_free =
        |volume: &MovingVolume, seen: &Inspection| check_is_free(mesh, volume, seen, program);
    let checked = drafts.iter().try_for_each(|(cell, action)| match action {
        Action::SetProgram { volumes, .. } => inspect_each(cell, volumes, timeout, is_free),
        _ => Ok(()),
    });
    let count = names.len();
    checked.and_then(|()| orders::give(mesh, signer, drafts, timeout)).with_context(|| {
        format!(
            "{count} of these volumes have no program on record, and could not be given to this one, \
             as `tallyguard order set-program` does"
        )
    })?;
    say(format_args!(
        "{count} of these volumes had no program on record, and now belong to {program:?}. If that \
         is wrong, keep these manifests from the hosts and run `tallyguard order set-program`"
    ));
    Ok(())
}

/// Whether one of `names`, which are to be given to `program`, has had a program already. A verifier's
/// volume has none on record either.
pub(super) fn has_any_had_one(
    mesh: &MeshDir,
    (names, program): (&[String], &str),
    timeout: Duration,
) -> Result<bool> {
    let found = AtomicBool::new(false);
    for (cell, action) in reassignments(mesh, names, program)? {
        if let Action::SetProgram { volumes, .. } = &action {
            inspect_each(&cell, volumes, timeout, |_, seen| {
                let has_booted =
                    matches!(seen.volume_state, VolumeState::Live(it) if it.counter > 0);
                found.fetch_or(has_booted || seen.program.is_some(), Ordering::Relaxed);
                Ok(())
            })?;
        }
    }
    Ok(found.into_inner())
}

/// Lets the cells overrule a register that has some of `names` as another program's. It may have
/// missed an order, or hold one that was signed here and then withdrawn.
pub(super) fn correct_register(
    mesh: &MeshDir,
    (names, program): (&[String], &str),
    timeout: Duration,
) -> Result<()> {
    let (mut register, mut disputed) = (Register::read(&mesh.path)?, Vec::new());
    for name in names {
        if register.get(name)?.and_then(|entry| entry.program).is_some_and(|it| it != program) {
            disputed.push(name.clone());
        }
    }
    let is_its = |_: &MovingVolume, seen: &Inspection| {
        ensure!(seen.program == Some(ProgramId::new(program)));
        Ok(())
    };
    // Without a cell's word the register stands, and its check gives the refusal.
    for (cell, action) in reassignments(mesh, &disputed, program).unwrap_or_default() {
        if let Action::SetProgram { volumes, .. } = &action
            && matches!(gaps::review_unless_down(&cell, timeout), Ok(Some(_)))
            && inspect_each(&cell, volumes, timeout, is_its).is_ok()
        {
            record(mesh, [&action].into_iter())?;
        }
    }
    Ok(())
}

/// Fails if the volume's cell has `seen` it belong to another than this `program`.
pub(super) fn check_is_free(
    mesh: &MeshDir,
    volume: &MovingVolume,
    seen: &Inspection,
    program: &str,
) -> Result<()> {
    match seen.program {
        Some(current) if current != ProgramId::new(program) => {
            let (volume, current) = (volume.name.clone(), Names::read(mesh)?.program(current));
            Err(WrongProgram { volume, current, wanted: program.into(), witness: "its cell" }
                .into())
        }
        _ => Ok(()),
    }
}
