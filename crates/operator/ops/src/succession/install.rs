//! The workstation on which [`tallyguard_recovery_rules::install`] puts a signed proposal into effect.

use crate::asking::inquiry::{ask_all_until, with_grace};
use crate::asking::latest;
use crate::asking::leader::{Leader, check_level};
use crate::asking::recovery::Statuses;
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::files::config::SeatConfig;
use crate::files::document::Document;
use crate::files::file_lock::FileLock;
use crate::files::key_memory::KeyMemory;
use crate::files::keys;
use crate::hearsay::Hearsay;
use crate::policy::{deciding, floors};
use crate::records::enrolment::{self, HoldersWord};
use crate::records::receipts::Receipts;
use crate::records::withdrawals;
use crate::records::{directory, floor_advice, floor_records};
use crate::succession::{local_holders, lost_orders, saved_plan};
use crate::volumes::tagging;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::{Context, Result, bail};
use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};
use tallyguard_control::admin_client;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::activation::{
    Activation, RootConfirmation, SignedActivation, verify_answer,
};
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Review};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{MemberId, SeatId};
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::status::{CellView, SeatState};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::{
    CellDirectory, DirectoryChange, Installed, Proposal, SuccessionError, Workstation,
};

/// How long the cell is given to open before the charter is sent round again.
const OPENING_PAUSE: Duration = Duration::from_secs(1);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const IF_DISKS_ARE_SLOW: &str = ". If the disks are slow, run this again with a longer --timeout";
const IF_IT_STAYS_SHUT: &str = ". Otherwise mend the links. Failing that, start every recovery \
    node again, and plan with --without for one of the seats named here, or else for the other. \
    Keep its node running, and sign only a plan which says that its logs are used";
const PLAN_NAMES_LAUNCHES: &str = "If a node has restarted, start them all again and draft anew";
const NOT_ACTIVATED: &str = "the new charter is current, but the cell has not confirmed its \
    activation. Run this again; if the nodes have died since, publish the charter and recover the cell";

/// Takes the cell's signed proposal as far as its signatures allow.
pub fn install(
    mesh: &MeshDir,
    cell: &Cell,
    signing_key: &Path,
    timeout: Duration,
) -> Result<Installed> {
    install_with(mesh, cell, signing_key, false, timeout)
}

/// The same. If the operator `accepts_loss`, it activates a confirmed successor though a log that
/// has turned up since shows that it may lack writes.
pub fn install_with(
    mesh: &MeshDir,
    cell: &Cell,
    signing_key: &Path,
    accepts_loss: bool,
    timeout: Duration,
) -> Result<Installed> {
    cell.rules()?;
    let _lock = lock(cell)?;
    let signer = keys::load_signer(&cell.authority, signing_key)?;
    keys::check_may_sign(&signer, "a cell's activation", |_| false)?;
    Receipts::of(cell).prepare()?;
    latest::check_before_founding(cell, signing_key)?;
    if !cell.is_founded() {
        floor_records::record(cell, &floors::of_other_cells(mesh, cell, timeout)?)?;
    }
    let unenrolled = unenrolled_founding(mesh, cell)?;
    if let Some(founding) = &unenrolled {
        local_holders::check(mesh, cell, founding)?;
        HoldersWord::Needed.keep(cell)?;
        if !cell.is_founded() || cell.charter()?.id() == founding.id() {
            let proposal = Proposal::load_if_there(&cell.proposal_path())?;
            proposal.map_or(Ok(()), |it| it.replace(&cell.founding_path()))?;
        }
    }
    check_last_order(cell)?;
    saved_plan::check(mesh, cell, accepts_loss, timeout)?;
    let mut workstation = CellWorkstation { cell, signer, signing_key, timeout };
    let installed = tallyguard_recovery_rules::install(&mut workstation)
        .map_err(|error| name_overtaken_plan(cell, error))?;
    if unenrolled.is_some() {
        local_holders::enrol(mesh, cell, timeout)?;
    }
    Ok(installed)
}

/// A receipt may be merged in after the holders have confirmed a successor. Until then, the
/// installation itself looks for it.
fn check_last_order(cell: &Cell) -> Result<()> {
    let directory = directory::read(cell)?;
    let Some(current) = directory.current.as_deref() else { return Ok(()) };
    let successor = directory.proposal.as_ref().map_or(current, |it| &it.charter);
    let (id, is_current) = (successor.id(), successor.id() == current.id());
    if !(is_current || directory.is_confirmed(id)) || directory.check_is_latest(successor).is_err()
    {
        return Ok(());
    }
    let Err(refusal) = lost_orders::check(cell, &directory, successor) else { return Ok(()) };
    match latest::answers(cell).iter().any(|it| it.signer.id() == id) {
        true => lost_orders::note_as_served(cell, successor),
        false => Err(refusal),
    }
}

/// A merge can make a later identity current, and leaves this directory's own plan where it is.
fn name_overtaken_plan(cell: &Cell, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(&SuccessionError::NotLatest { latest, .. })
            if cell.charter().is_ok_and(|current| current.id() == latest) =>
        {
            error.context(format!(
                "this directory has the latest charter, and the plan in {:?} has been overtaken; \
                 delete that file, and run this again",
                cell.proposal_path()
            ))
        }
        _ => error,
    }
}

/// The founding that is about to be installed, unless it is in use already.
fn unenrolled_founding(mesh: &MeshDir, cell: &Cell) -> Result<Option<Charter>> {
    let CellDirectory { proposal, current, .. } = directory::read(cell)?;
    let charter = proposal.map(|it| it.charter).or(current.as_deref().cloned());
    let is_in_use = current.is_some() && enrolment::lacking(&mesh.path, cell)? == 0;
    Ok(charter.filter(|it| it.body.recovery.is_none() && !is_in_use))
}

/// Two at once could leave the loser's charter as the current one.
fn lock(cell: &Cell) -> Result<FileLock> {
    let dir = File::open(&cell.dir).with_context(|| format!("cannot open {:?}", cell.dir))?;
    match dir.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(unavailable!("another command is installing a charter for cell {}", cell.name))
        }
        locked => {
            locked.map(|()| FileLock(dir)).with_context(|| format!("cannot lock {:?}", cell.dir))
        }
    }
}

/// One cell of a mesh directory, its nodes, and a signing key.
pub struct CellWorkstation<'a> {
    pub cell: &'a Cell,
    pub signer: Signer,
    /// The file that `signer` came from.
    pub signing_key: &'a Path,
    pub timeout: Duration,
}

impl CellWorkstation<'_> {
    fn leader(&self, charter: &Charter, timeout: Duration) -> Leader {
        Leader::of_identity(self.cell.clone(), charter.id(), timeout)
    }

    /// `charter` is the current one. Its receipt may have been lost, or gone to another directory.
    /// An inactive identity signs nothing that says so, so that takes the word of most of its voters.
    fn has_been_activated(&self, charter: &Charter, view: &CellView) -> Result<bool> {
        if Receipts::of(self.cell).has_activation(charter)? {
            return Ok(true);
        }
        let verified = self.cell.verified_charter()?;
        retry(self.timeout, || {
            let awaiting = Statuses::ask_even_if_slow(self.cell).awaiting_activation(charter.id());
            let voters = view.seats.iter().filter(|seen| seen.state == SeatState::Voter);
            if 2 * voters.filter(|it| awaiting.contains(&it.seat.id)).count() > view.voters.into() {
                return Ok(false);
            }
            let mut leader = self.leader(charter, self.timeout.min(latest::SLOW_LINK));
            leader.challenge(&verified).map(|_| true).map_err(|why| {
                unavailable!("the cell does not show whether it has been activated: {why:#}")
            })
        })
    }

    /// A receipt does not name the key, so it may be for an older key's activation, which newer
    /// programs do not follow. And any host that saw `order` can show it.
    fn voters_show(&self, order: &SignedActivation, view: &CellView) -> bool {
        let shows = |seat: &SeatConfig| {
            let answer = admin_client::ask_for_activation(&seat.client, QUERY_TIMEOUT).ok();
            answer.and_then(|it| verify_answer(&it, &self.cell.authority)).is_some_and(|shown| {
                shown.unverified() == order.unverified()
                    && shown.signer_serial() >= order.signer_serial()
            })
        };
        let voters = view.seats.iter().filter(|seen| seen.state == SeatState::Voter);
        let shown = in_parallel(voters.filter_map(|seen| self.cell.seat(seen.seat.id).ok()), shows);
        2 * shown.into_iter().filter(|&shows| shows).count() > view.voters.into()
    }

    /// Gives the starting seat the logs that the proposal carries. Returns why it took no more.
    fn bring_logs(&self, first: SeatId, proposal: &Proposal) -> Result<Option<String>> {
        for part in &proposal.carried {
            let request = AdminRequest::TakeLogPart(Box::new(part.clone()));
            let reply = Hearsay::ask(&self.cell.seat(first)?.client, &request, ANSWER_TIMEOUT);
            if !matches!(reply.believe_because("only a review ends the wait"), Ok(AdminReply::Done))
            {
                return Ok(Some(format!(
                    "seat {first} did not take the carried logs: {}",
                    reply.note()
                )));
            }
        }
        Ok(None)
    }
}

impl Workstation for CellWorkstation<'_> {
    type Error = anyhow::Error;

    fn read(&mut self) -> Result<CellDirectory> {
        directory::read(self.cell)
    }

    fn write(&mut self, change: DirectoryChange) -> Result<()> {
        directory::write(self.cell, change)?;
        // The plan is still on file, so a command that is cut off here is taken up again.
        if let DirectoryChange::Activated(charter, _) = change
            && charter.body.recovery.is_some()
            && charter.floors().awaits_entries()
            && let Err(why) = tagging::tag_successor(self.cell, &self.signer, self.timeout)
        {
            say(format_args!(
                "warning: cell {0} serves, but creates no volume until `tallyguard cell install \
                 --cell {0}` has tagged it ({why:#})",
                self.cell.name
            ));
        }
        Ok(())
    }

    fn open(&mut self, proposal: &Proposal) -> Result<FromCell<Review>> {
        let Proposal { charter, offers, .. } = proposal;
        let request =
            AdminRequest::Install { charter: Box::new(charter.clone()), offers: offers.clone() };
        let first = seat_of(proposal, charter.body.bootstrap_node);
        let (mut lacks_parts, started) = (true, Instant::now());
        retry(self.timeout, || {
            let is_enough = with_grace(latest::STRAGGLERS, |replies| {
                let seats = self.cell.seats.iter().zip(replies).filter(|it| it.1.is_some());
                let heard = Vec::from_iter(seats.map(|(seat, _)| seat.id));
                let founders = charter.real_founders().filter(|it| heard.contains(&it.seat));
                first.is_none_or(|first| heard.contains(&first))
                    && 2 * founders.count() > charter.body.founders.len()
            });
            let replies = ask_all_until(self.cell, &request, ANSWER_TIMEOUT, is_enough);
            let mut answers = Vec::new();
            for (seat, reply) in &replies {
                match reply.believe_because("it is advice, and only a review ends the wait") {
                    Ok(AdminReply::Done) => {}
                    Ok(AdminReply::AwaitingLogs(nodes)) if first == Some(seat.id) => {
                        lacks_parts |= nodes.iter().any(|&node| proposal.carries_logs_of(node));
                        answers.extend(describe_silence(seat.id, nodes, proposal));
                    }
                    _ => answers.push(format!("seat {}: {}", seat.id, reply.note())),
                }
            }
            if let Some(first) = first.filter(|_| std::mem::take(&mut lacks_parts)) {
                answers.extend(self.bring_logs(first, proposal)?);
            }
            let waited = started.elapsed();
            // Each review starts afresh, and on slow disks it takes long.
            let wait = (waited / 2).min(self.timeout.saturating_sub(waited)).max(OPENING_PAUSE);
            let error = match self.leader(charter, wait).signed_review() {
                Ok(review) => {
                    return check_level(&review.statement.unverified().view).map(|()| review);
                }
                Err(error) => error,
            };
            if most_founders_refuse(charter, &replies) {
                bail!(
                    "the nodes refused the proposal. It works once, and only on the launches that \
                     offered; start them again and draft anew ({})",
                    answers.join("; ")
                );
            }
            answers.extend(answers.is_empty().then(|| error.to_string()));
            answers.extend(first.map(|seat| {
                format!("seat {seat} starts the cell, and needs peer links to a majority")
            }));
            let remedy = if proposal.succeeds.is_some() { IF_IT_STAYS_SHUT } else { "" };
            Err(unavailable!(
                "the cell has not opened; {}{IF_DISKS_ARE_SLOW}{remedy}. {PLAN_NAMES_LAUNCHES}",
                answers.join("; ")
            ))
        })
    }

    fn raise_floors(&mut self, charter: &Charter, wanted: &FloorLevels) -> Result<FloorLevels> {
        let mut leader = self.leader(charter, self.timeout);
        let review = leader.review().context(NOT_ACTIVATED)?;
        let enforced = FloorLevels::from(&review.view);
        let missing = enforced.orders_to_reach(wanted);
        // Once it serves, a floor that it lacks may have been withdrawn, and only an order raises one.
        let is_left_pending =
            !missing.is_empty() && self.has_been_activated(charter, &review.view)?;
        if !is_left_pending {
            withdrawals::check_plan(self.cell, charter, &missing)?;
        }
        for floor in &missing {
            match is_left_pending {
                true => {
                    floor_records::warn_if_still_pending(self.cell, floor, || Ok(review.clone()))?
                }
                false => {
                    deciding::raise_floor(&mut leader, &self.signer, floor)
                        .context(NOT_ACTIVATED)?;
                    say(format_args!(
                        "note: the cell now also shuts out {}. That was pending in this directory, \
                         and is NOT in what the holders signed",
                        floor_advice::shut_out_by(floor)
                    ));
                }
            }
        }
        // Later cells start with what is kept, so a floor that only the cell reports is not.
        let mut kept = charter.floors();
        let on_file = FloorLevels::default().orders_to_reach(wanted);
        let on_file = on_file.iter().filter_map(FloorLevels::of);
        on_file.filter(|floor| enforced.cover(floor)).for_each(|floor| kept.raise_to(&floor));
        Ok(kept)
    }

    fn activate(
        &mut self,
        charter: &Charter,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>> {
        KeyMemory::of(self.signing_key, charter).remember(charter).context(NOT_ACTIVATED)?;
        let order = self.signer.sign(Activation::of(charter));
        let mut leader = self.leader(charter, self.timeout);
        let receipt = retry(self.timeout, || {
            let receipt = leader.activate(order.clone(), confirmation)?;
            receipt.statement.unverified().outcome.clone()?;
            if charter.body.recovery.is_none() || self.voters_show(&order, &leader.review()?.view) {
                return Ok(receipt);
            }
            leader.turn_to_next_seat();
            Err(unavailable!("too few voters show programs this key's activation"))
        });
        receipt.context(NOT_ACTIVATED)
    }
}

fn describe_silence(first: SeatId, awaited: &[MemberId], proposal: &Proposal) -> Option<String> {
    let linked = awaited.iter().filter(|&&node| !proposal.carries_logs_of(node));
    let silent = Vec::from_iter(linked.filter_map(|&node| seat_of(proposal, node)));
    (!silent.is_empty()).then(|| {
        format!(
            "seat {first} says that it has not heard over the peer links from seats {silent:?}; \
             either end may be at fault"
        )
    })
}

fn most_founders_refuse(charter: &Charter, replies: &[(&SeatConfig, Hearsay)]) -> bool {
    let founders = Vec::from_iter(charter.real_founders().map(|founder| founder.seat));
    let theirs = replies.iter().filter(|(seat, _)| founders.contains(&seat.id)).map(|it| &it.1);
    Hearsay::majority(theirs, founders.len(), |reply| matches!(reply, AdminReply::Refused(_)))
}

/// The seat on whose machine `member` made its offer.
fn seat_of(Proposal { charter, offers, .. }: &Proposal, member: MemberId) -> Option<SeatId> {
    let mut nodes = offers.iter().map(|offer| offer.token.unverified());
    let machine = nodes.find(|node| node.key.member_id() == member)?.machine;
    let plan = charter.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
    let seats = plan.map_or(&charter.body.rules.seats, |plan| &plan.operator.seats);
    seats.iter().find(|seat| seat.machine == machine).map(|seat| seat.id)
}
