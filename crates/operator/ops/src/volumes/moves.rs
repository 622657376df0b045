//! Drafting and checking the orders that move volumes to another cell, and waiting for them.

use crate::asking::copies_level::check_serves_copies;
use crate::asking::gaps;
use crate::asking::leader::{Leader, check_level};
use crate::asking::status::Placement;
use crate::cell::Cell;
use crate::policy::{admission, floors};
use crate::records::register::Register;
use crate::records::{enrolment, exported};
use crate::volumes::{correct_register, in_batches, inspect_each, registered, restores};
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result, bail};
use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Inspection, OpenMove, Page, Review};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::census::OpenMoveById;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{CellId, Hash, Lineage, VolumeId};
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::{Action, Destination, MovingVolume, PER_ORDER, in_orders};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::status::CellView;

/// How long a new cell is given to answer, where a move can do without that.
pub(crate) const BRIEF_TIMEOUT: Duration = Duration::from_secs(2);

const PROMPT_MOVE: Duration = Duration::from_millis(50);

/// The orders that bring these volumes to the cell `to`, each with the cell that it is for.
pub fn drafts(mesh: &MeshDir, names: &[String], to: &Cell) -> Result<Vec<(Cell, Action)>> {
    enrolment::check(&mesh.path, to)?;
    let (lineage, to) = (to.rules()?.lineage(), destination(to)?);
    in_batches(mesh, names, Some(lineage), |volumes| Action::Move {
        volumes: volumes.to_vec(),
        to: to.clone(),
    })
}

/// The orders that make `from` send these volumes to `to` again.
pub fn resends(
    mesh: &MeshDir,
    from: &Cell,
    names: &[String],
    to: &Cell,
    delivered_too: bool,
) -> Result<Vec<(Cell, Action)>> {
    let volumes: Vec<_> = registered(mesh, names)?.into_iter().map(|(volume, _)| volume).collect();
    resends_of(from, &volumes, to, delivered_too)
}

/// The orders that make `from` send again all that it has in transit, whoever ordered it, and end
/// its moves to given-up cells.
pub fn resends_of_all(
    mesh: &MeshDir,
    signer: &Delegation,
    from: &Cell,
    timeout: Duration,
) -> Result<Vec<(Cell, Action)>> {
    let mut leader = Leader::of(from.clone(), timeout)?;
    let review = leader.review()?;
    let (named, by_ids) =
        (open_moves(&mut leader, &review)?, open_moves_by_id(&mut leader, &review)?);
    let mut by_destination = BTreeMap::<_, (Vec<MovingVolume>, Vec<VolumeId>)>::new();
    named.into_iter().for_each(|it| by_destination.entry(it.to).or_default().0.extend(it.volumes));
    by_ids.into_iter().for_each(|it| by_destination.entry(it.to).or_default().1.extend(it.volumes));
    let (mut orders, given_up) = (Vec::new(), gaps::given_up(mesh)?);
    for (to, (volumes, ids)) in by_destination {
        if given_up.contains(&to.route()) {
            say(format_args!(
                "warning: {} volumes were on their way to a cell that has been given up, and are \
                 not sent again",
                volumes.len() + ids.len()
            ));
            if review.view.level >= 6 && signer.limits.is_none() {
                orders.insert(0, (from.clone(), Action::EndMovesTo(to)));
            }
            continue;
        }
        let to = mesh.cell_on(to.route())?;
        orders.extend(resends_of(from, &volumes, &to, false)?);
        for ids in ids.chunks(PER_ORDER) {
            orders.push((from.clone(), by_id(ids.to_vec(), &to)?));
        }
    }
    Ok(orders)
}

/// What the cell has in transit under orders with names, at `review` or later.
fn open_moves(leader: &mut Leader, review: &Review) -> Result<Vec<OpenMove>> {
    check_level(&review.view)?;
    all_open(review.view.moving > 0, |last: Option<&OpenMove>| {
        let after = last.map_or(0, |last| last.sequence);
        let request = AdminRequest::Moves { nonce: Hash::random(), after };
        leader.page(&request, review.index, |reply| match reply {
            AdminReply::Moves(page) => Some(page),
            _ => None,
        })
    })
}

fn open_moves_by_id(leader: &mut Leader, review: &Review) -> Result<Vec<OpenMoveById>> {
    all_open(review.view.moving > 0 && review.view.level >= 5, |last: Option<&OpenMoveById>| {
        let after = last.map_or(0, |last| last.sequence);
        let request = AdminRequest::MovesById { nonce: Hash::random(), after };
        leader.page(&request, review.index, |reply| match reply {
            AdminReply::MovesById(page) => Some(page),
            _ => None,
        })
    })
}

fn all_open<T>(
    may_have_any: bool,
    mut page_after: impl FnMut(Option<&T>) -> Result<Page<T>>,
) -> Result<Vec<T>> {
    let mut open = Vec::new();
    while may_have_any && let Some(next) = page_after(open.last())?.items.pop() {
        open.push(next);
    }
    Ok(open)
}

/// Waits until the old cell has none of `volumes` in transit. Other volumes' moves may be stuck.
pub(crate) fn await_arrival(
    from: &mut Leader,
    volumes: impl Iterator<Item = VolumeId>,
) -> Result<()> {
    let awaited: HashSet<_> = volumes.collect();
    await_arrival_of(from, |_, volume| awaited.contains(&volume))
}

/// The same for every volume, but those on their way to a given-up cell. Their redirects stay, since
/// they may have arrived and been written.
pub(crate) fn await_all_that_can_arrive(mesh: &MeshDir, from: &mut Leader) -> Result<()> {
    let given_up = gaps::given_up(mesh)?;
    await_arrival_of(from, |to, _| !given_up.contains(&to.route()))
}

/// The same for each volume that `is_awaited`, which is also told the volume's destination.
pub(crate) fn await_arrival_of(
    from: &mut Leader,
    is_awaited: impl Fn(Lineage, VolumeId) -> bool,
) -> Result<()> {
    // Most moves end in a few milliseconds, and listing them would only hold them up.
    let have_all_ended = retry(PROMPT_MOVE, || match from.review() {
        Ok(review) if review.view.moving > 0 => Err(unavailable!("some are in transit")),
        review => Ok(review),
    });
    if let Ok(review) = have_all_ended {
        return review.map(drop);
    }
    retry(from.timeout(), || {
        let review = from.review()?;
        let (named, by_ids) = (open_moves(from, &review)?, open_moves_by_id(from, &review)?);
        // Meanwhile an order with names may have taken a move by id over.
        let later = from.review()?;
        let is_current = later.view.next_order == review.view.next_order;
        let taken_over = if is_current { Vec::new() } else { open_moves(from, &later)? };
        let named = named.iter().chain(&taken_over);
        let named = named.flat_map(|open| open.volumes.iter().map(|it| (open.to, it.id())));
        let by_ids = by_ids.iter().flat_map(|open| open.volumes.iter().map(|&id| (open.to, id)));
        let open = named.chain(by_ids).filter(|&(to, volume)| is_awaited(to, volume));
        match open.collect::<HashSet<_>>().len() {
            0 => Ok(()),
            in_transit => Err(unavailable!(
                "the new cell has not yet confirmed {in_transit} volumes, and the old leader's log \
                 says why. If the config's addresses were wrong, mend them and run this again"
            )),
        }
    })
}

pub(crate) fn by_id(volumes: Vec<VolumeId>, to: &Cell) -> Result<Action> {
    Ok(Action::MoveById { volumes, to: destination(to)? })
}

pub(crate) fn check_takes_volumes(cell: &Cell, view: &CellView) -> Result<()> {
    match Placement::of(cell.rules()?.lineage(), view) {
        Placement::Open => Ok(()),
        Placement::Leaving => Err(invalid!("cell {} is being retired", cell.name)),
        Placement::Cordoned => {
            Err(invalid!("cell {} is cordoned; see `tallyguard cell uncordon`", cell.name))
        }
    }
}

pub(crate) fn resends_of(
    from: &Cell,
    volumes: &[MovingVolume],
    to: &Cell,
    delivered_too: bool,
) -> Result<Vec<(Cell, Action)>> {
    let to = destination(to)?;
    let resend = |batch: &[MovingVolume]| {
        (from.clone(), Action::Resend { volumes: batch.to_vec(), to: to.clone(), delivered_too })
    };
    Ok(in_orders(volumes).map(resend).collect())
}

pub(crate) fn destination(to: &Cell) -> Result<Box<Destination>> {
    Ok(Box::new(Destination {
        certificate: to.charter()?.certificate,
        addresses: to.client_addresses(),
    }))
}

/// If `action` sends volumes away from `from`, checks that their new cell would take them.
pub(crate) fn check(
    mesh: &MeshDir,
    from: &mut Leader,
    signer: &Delegation,
    action: &Action,
) -> Result<()> {
    // The only moves by id that come this way repeat open ones.
    check_as(mesh, from, signer, action, matches!(action, Action::Move { .. }))
}

/// A resend gives up nothing. If it `is_move`, it cannot be called back.
pub(crate) fn check_as(
    mesh: &MeshDir,
    from: &mut Leader,
    signer: &Delegation,
    action: &Action,
    is_move: bool,
) -> Result<()> {
    let Some((_, to)) = action.as_move() else { return Ok(()) };
    let volumes = action.named_volumes();
    let named = to.certificate.unverified();
    let to = mesh.cell_on(named.lineage.route())?;
    enrolment::check(&mesh.path, &to)?;
    if matches!(action, Action::Resend { delivered_too: true, .. }) {
        restores::check_were_last_sent(mesh, from, volumes, &to)?;
    }
    if is_move {
        // The new cell is checked against the revocations on file.
        exported::check_is_whole(&mesh.path).context("nothing was moved")?;
        check_serves(&to, named.id(), from.timeout())?;
    }
    let here = from.review()?.view;
    let needed = FloorLevels::from(&here).for_a_move();
    let must_answer = is_move || needed != FloorLevels::default();
    let timeout = if must_answer { from.timeout() } else { from.timeout().min(BRIEF_TIMEOUT) };
    let view = match Leader::of(to.clone(), timeout)?.review() {
        Ok(review) => review.view,
        // It makes the other checks itself when the volumes arrive, and a repeat mends the move.
        Err(_) if !must_answer => return Ok(()),
        Err(error) => {
            return Err(error.context("the new cell cannot be checked, so nothing was moved"));
        }
    };
    check_level(&view).with_context(|| format!("nothing was moved to cell {}", to.name))?;
    floors::check_move(mesh, &needed, &to, &view)?;
    if is_move {
        check_takes_volumes(&to, &view).context("nothing was moved")?;
        if let Err(too_old) = check_serves_copies(&to, &view)
            && may_have_copies(mesh, from.cell(), volumes)?
        {
            return Err(too_old.context("nothing was moved"));
        }
        admission::check_move(mesh, (from.cell(), &here), (&to, &view), timeout)?;
    }
    let objection = if signer.serial < view.signer_floor {
        "has retired this signing key, so nothing was moved; use a newer one"
    } else if signer.limits.is_some()
        && room_for_limited_keys(view.volumes, view.volume_limit) < volumes.len() as u64
    {
        "keeps its last records for signing keys with no limits, so nothing was moved; use such a \
         key, or see `order volume-limit`"
    } else {
        return Ok(());
    };
    Err(invalid!("cell {} {objection}", to.name))
}

/// Whether any of `volumes` has copies. A move by id names none, and may take any that the cell keeps.
fn may_have_copies(mesh: &MeshDir, from: &Cell, volumes: &[MovingVolume]) -> Result<bool> {
    let lineage = from.rules()?.lineage();
    Ok(Register::read(&mesh.path)?.with_copies()?.iter().any(|it| match volumes {
        [] => it.home.kept_by == lineage,
        named => named.iter().any(|volume| volume.name == it.name),
    }))
}

/// Programs follow a move to the identity that its order names.
fn check_serves(to: &Cell, named: CellId, timeout: Duration) -> Result<()> {
    let charter = to.verified_charter()?;
    if named != charter.id() {
        return Err(invalid!(
            "the order names cell {} as {named:.16}, and this mesh directory has it as {:.16}, so \
             nothing was moved; sign the move again, with the latest mesh directory",
            to.name,
            charter.id()
        ));
    }
    let mut leader = Leader::of(to.clone(), timeout)?;
    // Only a review's error says what is amiss, and only an active cell answers a challenge.
    let serving = leader.review().and_then(|_| leader.challenge(&charter));
    serving.map(drop).context("the new cell cannot be checked, so nothing was moved")
}

/// The old cell takes a move as a repeat if it once sent the volumes there, wherever they are now.
pub(crate) fn check_arrived(mesh: &MeshDir, action: &Action, timeout: Duration) -> Result<()> {
    let Action::Move { volumes, to } = action else { return Ok(()) };
    let to = mesh.cell_on(to.certificate.unverified().lineage.route())?;
    check_all_held(mesh, volumes, &to, timeout)
}

/// Whether `cell` shows that it has each of these volumes, live or destroyed.
pub(crate) fn have_arrived(volumes: &[MovingVolume], cell: &Cell, timeout: Duration) -> bool {
    let check = |_: &_, seen: &Inspection| match seen.volume_state {
        VolumeState::Live(_) | VolumeState::Destroyed => Ok(()),
        VolumeState::Unknown | VolumeState::Moved { .. } => bail!("it is not there"),
    };
    inspect_each(cell, volumes, timeout, check).is_ok()
}

/// Checks that `cell` holds these volumes, as the register says. For those that it has sent on, the
/// register is corrected: it misses a move that was cut off, or was given from another copy.
pub(crate) fn check_all_held(
    mesh: &MeshDir,
    volumes: &[MovingVolume],
    cell: &Cell,
    timeout: Duration,
) -> Result<()> {
    let (lineage, sent_on) = (cell.rules()?.lineage(), Mutex::new(Vec::new()));
    let missing =
        |name| format!("volume {name:?} should be in cell {}, which does not hold it", cell.name);
    inspect_each(cell, volumes, timeout, |volume, seen| {
        match seen.volume_state {
            VolumeState::Unknown if volume.born_in != lineage => bail!(
                "{}. Either this copy of the mesh directory is out of date, or the cell has lost \
                 the volume; then see `tallyguard order resend --help`",
                missing(volume.name.clone())
            ),
            VolumeState::Moved { .. } => {
                sent_on.lock().expect("no holder panics").push((volume.clone(), lineage));
            }
            _ => {}
        }
        Ok(())
    })?;
    let sent_on = sent_on.into_inner().expect("no holder panics");
    let sent_on = correct_register(mesh, &sent_on, None, timeout)?;
    // A cell keeps its redirect for a volume that was retired further on.
    let astray = sent_on.iter().find(|(_, it)| it.volume_state != VolumeState::Destroyed);
    let Some((name, found)) = astray else { return Ok(()) };
    bail!(
        "{}, and has sent it to cell {}, perhaps through others. The register now says so. Finish \
         that with `order move --to {1}`, and then move it on. If that cell has lost it, see \
         `tallyguard order resend --help`",
        missing(name.to_string()),
        found.cell.name
    )
}
