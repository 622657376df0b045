//! What came of a halt order, and whether the cell can still run.

use super::Statuses;
use crate::asking::gateway_word;
use crate::asking::unlisted::UnlistedSeats;
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use crate::unavailable;
use crate::waiting::in_parallel;
use anyhow::{Result, bail};
use std::collections::BTreeSet;
use std::fmt;
use std::io::ErrorKind;
use tallyguard_control::admin_client::AdminError;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::SeatId;

pub(super) const UNLISTED: &str = "the config lacks it";

/// What a seat says of a halt order. Its host can fake any of it.
pub enum Halting {
    Done,
    /// It takes no more part, but its memory has yet to reach its disk.
    InMemory(DiskFault),
    /// Its node has not joined, and no voter is parked with its keeper.
    NothingToSave,
    Parked,
    /// Its node has not joined, and does not know what its keeper holds.
    MayBeParked,
    /// Its machine answers, and no node listens there.
    NoNode,
    Refused(String),
    Silent(String),
}

impl fmt::Display for Halting {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Done => f.write_str("says that it has halted; its log in the plan is the proof"),
            Self::InMemory(fault) => write!(
                f,
                "has halted, but its memory is NOT on its disk: {fault}. Leave it running and mend \
                 the disk; it then exits by itself"
            ),
            Self::NothingToSave => {
                f.write_str("says that it has not joined, and has nothing to save")
            }
            Self::Parked => f.write_str("has a parked voter, which its recovery node will end"),
            Self::MayBeParked => f.write_str("has not joined, but its keeper may hold a voter"),
            Self::NoNode => f.write_str("has no node that listens"),
            Self::Refused(why) => write!(f, "still runs, and refused: {why}"),
            Self::Silent(why) => write!(f, "did not confirm: {why}"),
        }
    }
}

/// A node that refused the order may have joined since it gave its status.
fn still_lacks_state(seat: &SeatConfig) -> bool {
    let reply = Hearsay::ask(&seat.client, &AdminRequest::Status, ANSWER_TIMEOUT);
    let status = reply.believe_because("each seat speaks of itself");
    matches!(status, Ok(AdminReply::Status(node)) if node.view.is_none())
}

/// Only a node that has the state can show that the config lists every seat.
struct Witnesses {
    answered: Vec<SeatId>,
    with_state: Vec<SeatId>,
}

pub struct Halted {
    pub seats: Vec<(SeatId, Halting)>,
    voters: usize,
    may_park: bool,
    /// The seats whose keepers may hold a voter. A node halts before its keeper gives that up.
    kept: Vec<SeatId>,
    unlisted: UnlistedSeats,
    witnesses: Witnesses,
    cell: Cell,
}

impl Halted {
    pub(super) fn new(
        cell: &Cell,
        charter: &Charter,
        before: &Statuses,
        replies: Vec<(&SeatConfig, Hearsay)>,
    ) -> Self {
        // A firewall refuses connections too, which shows if a node still has links to a majority.
        let is_closed = before.linked_to_a_majority().is_empty();
        let outcome = |(seat, reply): (&SeatConfig, Hearsay)| {
            let halting = match reply.believe_because("each seat speaks of itself") {
                Ok(AdminReply::Done) => Halting::Done,
                Ok(AdminReply::HaltedInMemory(fault)) => Halting::InMemory(*fault),
                Ok(_) if before.without_state().contains(&seat.id) && !still_lacks_state(seat) => {
                    Halting::Refused(reply.note())
                }
                Ok(_) if before.parked().contains(&seat.id) => Halting::Parked,
                Ok(_) if before.without_state().contains(&seat.id) => {
                    match !before.may_park() || before.sure_of_their_keepers().contains(&seat.id) {
                        true => Halting::NothingToSave,
                        false => Halting::MayBeParked,
                    }
                }
                Ok(_) | Err(AdminError::Malformed(_)) => Halting::Refused(reply.note()),
                Err(AdminError::Unreachable(why))
                    if is_closed && why.kind() == ErrorKind::ConnectionRefused =>
                {
                    Halting::NoNode
                }
                Err(_) => Halting::Silent(reply.note()),
            };
            (seat.id, halting)
        };
        let voters = before.voters(cell).least;
        let unlisted = before.unlisted(cell, charter.id());
        let unasked = unlisted.seats.iter().map(|&seat| (seat, Halting::Silent(UNLISTED.into())));
        let seats = in_parallel(replies, outcome).into_iter().chain(unasked).collect();
        let witnesses =
            Witnesses { answered: before.answered(), with_state: before.members_of(charter.id()) };
        let may_park = before.may_park();
        let mut kept = before.without_state();
        kept.retain(|seat| may_park && !before.sure_of_their_keepers().contains(seat));
        kept.extend([before.parked(), before.awaiting_their_keepers()].concat());
        Self { seats, voters, may_park, kept, unlisted, witnesses, cell: cell.clone() }
    }

    fn those(&self, test: impl Fn(&Halting) -> bool) -> Vec<SeatId> {
        self.seats.iter().filter(|(_, halting)| test(halting)).map(|&(seat, _)| seat).collect()
    }

    pub(super) fn has_refusals(&self) -> bool {
        !self.those(|it| matches!(it, Halting::Refused(_))).is_empty()
    }

    /// Adds the seats that a repeat of the order has halted. Silence does not end a refusal.
    pub(super) fn update(&mut self, repeat: Self) {
        for ((_, known), (_, latest)) in self.seats.iter_mut().zip(repeat.seats) {
            if matches!(latest, Halting::Done | Halting::InMemory(_)) {
                *known = latest;
            }
        }
    }

    /// Takes the word of none of these seats.
    pub fn disregard(&mut self, named: &[SeatId]) {
        for (_, halting) in self.seats.iter_mut().filter(|(seat, _)| named.contains(seat)) {
            *halting = Halting::Silent("it was named with --without".into());
        }
    }

    /// Fails if a node that answered may hold what its disk does not.
    pub fn check_memory_is_saved(&self) -> Result<()> {
        let in_memory = self.those(|it| matches!(it, Halting::InMemory(_)));
        let refused = self.those(|it| matches!(it, Halting::Refused(_)));
        if 2 * refused.len() > self.seats.len() {
            let why = self.seats.iter().map(|(seat, halting)| format!("seat {seat} {halting}"));
            bail!("the cell was not halted, so stop no node ({})", Vec::from_iter(why).join("; "));
        } else if !refused.is_empty() {
            Err(unavailable!(
                "seats {refused:?} still run. Leave them running, since their memory may be the \
                 only copy of a write. Once they have lost their majority, the signing key halts them"
            ))
        } else if !in_memory.is_empty() {
            Err(unavailable!("seats {in_memory:?} have yet to write out their memory"))
        } else {
            Ok(())
        }
    }

    /// Fails unless every node that answered has stopped, and the rest cannot be a majority.
    pub fn check(&self) -> Result<()> {
        self.check_memory_is_saved()?;
        let silent = self.those(|it| matches!(it, Halting::Silent(_)));
        let unreached = self.those(|it| matches!(it, Halting::Silent(_) | Halting::NoNode));
        let mut resumable = self.those(|it| match it {
            Halting::NoNode => self.may_park,
            other => matches!(other, Halting::Silent(_) | Halting::Parked | Halting::MayBeParked),
        });
        resumable.extend(&self.kept);
        let resumable = Vec::from_iter(BTreeSet::from_iter(resumable));
        if unreached.len() == self.seats.len() {
            Err(unavailable!("no node answered. Unless they are all dead, check the network"))
        } else if 2 * silent.len() > self.voters {
            Err(unavailable!(
                "seats {silent:?} did not answer, and could be a majority that serves or will \
                 resume. Go on to a recovery only once you know that their nodes are dead"
            ))
        } else if self.unlisted.is_led_elsewhere {
            Err(unavailable!("{}", self.unlisted.describe().unwrap_or_default()))
        } else if 2 * resumable.len() > self.voters {
            self.check_seats_are_known()?;
            Err(unavailable!(
                "seats {resumable:?} may be parked, and could resume as a majority. Start a recovery \
                 node on each, which ends a parked member. Leave a seat out only if you know that \
                 its keeper has died, and after it any node"
            ))
        } else {
            self.check_seats_are_known()?;
            gateway_word::check_none_reaches(&self.cell)
        }
    }

    /// What a halt that passes [`Self::check`] has shown, and what it has not.
    pub fn describe_success(&self) -> String {
        let refusing = match self.those(|it| matches!(it, Halting::NoNode)) {
            seats if seats.is_empty() => String::new(),
            seats => format!(", and no firewall hides a node of seats {seats:?}"),
        };
        format!(
            "This halt covers seats {:?}. The cell has stopped only if it has no others{refusing}. \
             No tool can find a seat that these nodes never heard of, so check that your config \
             is the latest.",
            self.those(|_| true)
        )
    }

    /// Having heard of no further seat counts only if the nodes that would know have spoken.
    fn check_seats_are_known(&self) -> Result<()> {
        let Witnesses { answered, with_state } = &self.witnesses;
        let mut unheard = self.those(|it| matches!(it, Halting::Done));
        unheard.retain(|seat| !answered.contains(seat));
        let lack = if !unheard.is_empty() {
            format!("seats {unheard:?} halted without showing which seats the cell has")
        } else if with_state.is_empty() {
            "no node showed which seats the cell has, since none that answered has its state".into()
        } else {
            return Ok(());
        };
        Err(unavailable!(
            "{lack}. Seats that the config lacks could serve or resume. Go on to a recovery only \
             once you know that it lists them all, and that their nodes have stopped"
        ))
    }
}
