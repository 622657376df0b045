//! Drafting and checking the orders that move volumes to another cell, and waiting for them.

use crate::asking::gaps;
use crate::asking::leader::{Leader, check_level};
use crate::cell::Cell;
use crate::policy::{admission, floors};
use crate::records::enrolment;
use crate::volumes::{correct_register, in_batches, inspect_each, registered};
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result, bail};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, OpenMove, Review};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{CellId, Hash, VolumeId};
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::{Action, Destination, MovingVolume, in_orders};
use tallyguard_protocol::record::VolumeState;
use tallyguard_serve::logging::say;

/// How long a new cell is given to answer, where a move can do without that.
pub(crate) const BRIEF_TIMEOUT: Duration = Duration::from_secs(2);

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

/// The orders that make `from` send again all that it has in transit, whoever ordered it.
pub fn resends_of_all(
    mesh: &MeshDir,
    from: &Cell,
    timeout: Duration,
) -> Result<Vec<(Cell, Action)>> {
    let mut leader = Leader::of(from.clone(), timeout)?;
    let review = leader.review()?;
    let open = open_moves(&mut leader, &review)?;
    let mut by_destination = BTreeMap::<_, Vec<MovingVolume>>::new();
    open.into_iter().for_each(|it| by_destination.entry(it.to).or_default().extend(it.volumes));
    let (mut orders, given_up) = (Vec::new(), gaps::given_up(mesh)?);
    for (to, volumes) in by_destination {
        if given_up.contains(&to.route()) {
            say(format_args!(
                "warning: {} volumes were on their way to a cell that has been given up, and are \
                 not sent again",
                volumes.len()
            ));
            continue;
        }
        orders.extend(resends_of(from, &volumes, &mesh.cell_on(to.route())?, false)?);
    }
    Ok(orders)
}

/// What the cell has in transit, at `review` or later.
fn open_moves(leader: &mut Leader, review: &Review) -> Result<Vec<OpenMove>> {
    check_level(&review.view)?;
    if review.view.moving == 0 {
        return Ok(Vec::new());
    }
    let mut open = Vec::<OpenMove>::new();
    loop {
        let after = open.last().map_or(0, |last| last.sequence);
        let request = AdminRequest::Moves { nonce: Hash::random(), after };
        let page = leader.page(&request, review.index, |reply| match reply {
            AdminReply::Moves(page) => Some(page),
            _ => None,
        })?;
        if page.items.is_empty() {
            return Ok(open);
        }
        open.extend(page.items);
    }
}

/// Waits until the old cell has none of `volumes` in transit. Other volumes' moves may be stuck.
pub(crate) fn await_arrival(
    from: &mut Leader,
    volumes: impl Iterator<Item = VolumeId>,
) -> Result<()> {
    let awaited: HashSet<_> = volumes.collect();
    retry(from.timeout(), || {
        let review = from.review()?;
        let open = open_moves(from, &review)?.into_iter().flat_map(|it| it.volumes);
        match open.filter(|it| awaited.contains(&it.id())).count() {
            0 => Ok(()),
            in_transit => Err(unavailable!(
                "the new cell has not yet confirmed {in_transit} volumes, and the old leader's log \
                 says why. If the config's addresses were wrong, mend them and run this again"
            )),
        }
    })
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

fn destination(to: &Cell) -> Result<Box<Destination>> {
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
    let Some((_, to)) = action.as_move() else { return Ok(()) };
    let volumes = action.named_volumes();
    let named = to.certificate.unverified();
    let to = mesh.cell_on(named.lineage.route())?;
    enrolment::check(&mesh.path, &to)?;
    if matches!(action, Action::Resend { delivered_too: true, .. }) {
        check_were_last_sent(mesh, from, volumes, &to)?;
    }
    // A resend gives up nothing, but a move cannot be called back.
    let is_move = matches!(action, Action::Move { .. });
    if is_move {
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

/// The cell would pass over in silence a volume that it did not send to `to`. And if `to` has lost a
/// later move too, it would take the old record for the latest.
fn check_were_last_sent(
    mesh: &MeshDir,
    from: &Leader,
    volumes: &[MovingVolume],
    to: &Cell,
) -> Result<()> {
    let (route, sent) = (to.rules()?.lineage().route(), Mutex::new(HashMap::new()));
    inspect_each(from.cell(), volumes, from.timeout(), |volume, seen| match seen.volume_state {
        VolumeState::Moved { to: went, moves } if went.route == route => {
            sent.lock().expect("no holder panics").insert(volume.id(), moves);
            Ok(())
        }
        VolumeState::Destroyed => Ok(()),
        _ => Err(invalid!(
            "cell {} did not send volume {:?} to cell {}, or has had it back since, so it cannot \
             restore it there; name the two cells of its last move",
            from.cell().name,
            volume.name,
            to.name
        )),
    })?;
    let sent = sent.into_inner().expect("no holder panics");
    let mut others = mesh.founded_cells(None)?;
    others.retain(|it| it.name != from.cell().name && it.name != to.name);
    for other in &others {
        inspect_each(other, volumes, from.timeout(), |volume, seen| {
            let is_later = |&number: &_| match seen.volume_state {
                VolumeState::Live(record) => record.moves > number,
                VolumeState::Moved { moves, .. } => moves > number,
                VolumeState::Destroyed => true,
                VolumeState::Unknown => false,
            };
            if sent.get(&volume.id()).is_some_and(is_later) {
                return Err(invalid!(
                    "volume {:?} has been in cell {} since that move, so restoring it could roll \
                     it back; name the two cells of its last move",
                    volume.name,
                    other.name
                ));
            }
            Ok(())
        })?;
    }
    let view = Leader::of(from.cell().clone(), from.timeout())?.review()?.view;
    gaps::check_siblings(mesh, from.cell(), &view, &gaps::founded_lineages(mesh)?)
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
    let sent_on = correct_register(mesh, &sent_on, timeout)?;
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
