//! An instance's conversation with whichever cell holds its volume.
//!
//! It numbers requests, drops what is not an answer to one, follows moves, and says when to resend.

use super::backoff::Backoff;
use super::{Output, Outputs};
use crate::{Error, Refusal, Stall};
use std::ops::Range;
use tallyguard_protocol::activation::NotFollowed;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::frame::{Answer, MAX_FRAME, Session};
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{AlarmReason, Command, Record, Sender, VolumeState};

/// More requests than this are not sent ahead of an answer. A later one says all they would have.
const MAX_UNANSWERED: u64 = 16;
/// After each pause, this many bad answers are each followed by a resend at once.
const PROMPT_RESENDS: u8 = 8;
const HELLO_TAG: u64 = 0;
/// It changes nothing, since no record has that epoch. The cell says from its log whether it is full.
const ASK_FOR_ROOM: Command = Command::Fence { epoch: u64::MAX };

/// What the volume's cell said.
pub(super) struct Heard {
    /// The request that it answers: the cell spoke after that request was made.
    pub serial: u64,
    /// A volume that its native cell has never seen is [`Record::UNBORN`].
    pub record: Result<Record, Error>,
}

/// The cell that has sent the instance on to one which has yet to welcome it. The volume may come back.
/// To return gives it no power, since a host could as well have dropped its redirect.
struct FormerCell {
    cell: CellRef,
    session: Session,
    /// It is asked only beside a hello that has to be repeated.
    is_asked: bool,
}

pub(super) struct MeshChannel {
    cell: CellRef,
    session: Option<Session>,
    former: Option<Box<FormerCell>>,
    /// The number of the last move that was followed.
    moves: u32,
    /// Serials start at a random number and never repeat, so each is its request's nonce.
    next_serial: u64,
    /// The serials from that one up to this have gone to checks of the owner, or to pulses.
    after_checks: u64,
    pub next_date: Option<MessageDate>,
    /// The last answer that was timed had queued somewhere. More requests would only lengthen that queue.
    pub is_late: bool,
    /// Every request before this one has been answered or overtaken.
    first_unanswered: u64,
    /// The serials that dates have jumped over, or checks have taken. No reply on the channel may name one.
    skipped: Vec<Range<u64>>,
    backoff: Backoff,
    resend_due: bool,
    /// A request has come to nothing, and none has been sent since.
    turned_away: bool,
    /// The last answer to a hello or a query was no good, and the relay has yet to be told.
    has_bad_welcome: bool,
    /// Likewise, the last answer speaks against the welcome before it.
    suspects_the_hello: bool,
    /// What was wrong with the last handshake. Any node's host can forge or replay that, so it only
    /// explains a timeout.
    doubt: Option<Stall>,
    /// The session may not create the volume, but the node that said so may be out of date.
    asks_for_room: bool,
    prompt_resends: u8,
    /// Some cell has told this instance of its volume.
    pub has_heard: bool,
}

impl MeshChannel {
    pub fn new(cell: CellRef, entropy: &Secret) -> Self {
        let drawn = entropy.derive("tallyguard first serial", &[]);
        let first = u64::from_le_bytes(std::array::from_fn(|at| drawn.expose()[at])) >> 8;
        Self {
            cell,
            session: None,
            former: None,
            moves: 0,
            next_serial: first,
            after_checks: first,
            next_date: None,
            is_late: false,
            first_unanswered: first,
            skipped: Vec::new(),
            backoff: Backoff::default(),
            resend_due: true,
            turned_away: false,
            has_bad_welcome: false,
            suspects_the_hello: false,
            doubt: None,
            asks_for_room: false,
            prompt_resends: 0,
            has_heard: false,
        }
    }

    pub fn route(&self) -> Route {
        self.cell.route
    }

    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    pub fn awaits_an_answer(&self) -> bool {
        self.session.is_none() || self.turned_away || self.first_unanswered < self.next_serial
    }

    /// Why a boot that has run out of time got no answer.
    pub fn stall(&self) -> Stall {
        self.doubt.unwrap_or(Stall::Timeout)
    }

    pub fn session(&self) -> Option<&Session> {
        self.session.as_ref()
    }

    pub fn sender(&self) -> Option<Sender> {
        self.session.as_ref().map(|session| session.caller().sender)
    }

    /// Whether `record` names this very launch as the owner.
    pub fn owns(&self, record: &Record) -> bool {
        self.sender().is_some_and(|me| record.owner == Some(me.owner))
    }

    /// Sends `command` if it is `news` and the cell is keeping up, or if a resend is due.
    /// Returns whether it went.
    pub fn ask(&mut self, command: Command, news: bool, out: &mut Outputs) -> bool {
        let resend = std::mem::take(&mut self.resend_due);
        let (route, session, command, news) = match (&self.session, &mut self.former) {
            (Some(session), _) => (self.cell.route, session, command, news),
            (None, _) if !resend => return false,
            (None, former) => {
                out.push_back(Output::Handshake(self.cell));
                self.turned_away = false;
                let Some(former) = former else { return false };
                if !std::mem::replace(&mut former.is_asked, true) {
                    return false;
                }
                (former.cell.route, &former.session, Command::Head, false)
            }
        };
        self.skipped.retain(|gap| self.first_unanswered <= gap.start);
        let skipped: u64 = self.skipped.iter().map(|gap| gap.end - gap.start).sum();
        let unanswered = self.next_serial - self.first_unanswered - skipped;
        let most = if self.is_late { 1 } else { MAX_UNANSWERED };
        if !(resend || news && unanswered < most) {
            return false;
        }
        let unused = self.next_serial.max(self.after_checks);
        let serial = self.next_date.take().map_or(unused, |date| date.put_in_serial(unused));
        self.skipped.extend((serial > self.next_serial).then_some(self.next_serial..serial));
        let mut frame = Vec::with_capacity(MAX_FRAME);
        let command = if self.asks_for_room { ASK_FOR_ROOM } else { command };
        session.seal_request(serial, command, &mut frame);
        out.push_back(Output::Request { route, serial, frame });
        self.next_serial = serial + 1;
        self.turned_away = false;
        if self.session.is_none() {
            // No call rests on the former cell's answer.
            self.first_unanswered = self.next_serial;
        }
        self.session.is_some()
    }

    /// Sends a request once, and returns the serial. The channel neither waits for that answer nor takes it.
    /// Nodes would ration a serial that is far below an earlier one, as a replay.
    pub fn send_beside(&mut self, command: Command, out: &mut Outputs) -> Option<u64> {
        let (serial, mut frame) =
            (self.next_serial.max(self.after_checks), Vec::with_capacity(MAX_FRAME));
        self.session.as_ref()?.seal_request(serial, command, &mut frame);
        out.push_back(Output::Request { route: self.cell.route, serial, frame });
        self.after_checks = serial + 1;
        Some(serial)
    }

    /// Whether that request was sent on the channel, and has been neither answered nor overtaken.
    fn awaits(&self, serial: u64) -> bool {
        let is_skipped = self.skipped.iter().any(|gap| gap.contains(&serial));
        (self.first_unanswered..self.next_serial).contains(&serial)
            && (!is_skipped || Bug::CheckConfirmsALaterRead.is_planted())
    }

    /// Tells the cell, once, if `error` is a sign of an attack that it may not have seen.
    pub fn raise_alarm(&mut self, error: &Error, out: &mut Outputs) {
        let why = match error {
            Error::Alarm { reason: Refusal::Missing, .. } => AlarmReason::Missing,
            Error::Alarm { reason: Refusal::Stale, .. } => AlarmReason::Stale,
            Error::Alarm { reason: Refusal::Forked, .. } => AlarmReason::Forked,
            Error::Alarm { reason: Refusal::Corrupt, .. } => AlarmReason::Corrupt,
            Error::Alarm { reason: Refusal::MeshBehind, .. } => AlarmReason::MeshBehind,
            Error::Alarm { reason: Refusal::WrongMesh, .. } if self.session.is_some() => {
                AlarmReason::WrongMesh
            }
            Error::Fenced => AlarmReason::Fenced,
            _ => return,
        };
        self.ask(Command::Alarm(why), true, out);
    }

    /// Takes the end of a handshake. After a failure it starts another, unless every node would say
    /// the same and this one has proved it.
    pub fn handshake_done(
        &mut self,
        cell: CellRef,
        result: Result<Session, HandshakeError>,
    ) -> Result<(), Error> {
        if cell != self.cell || self.session.is_some() {
            return Ok(());
        }
        let doubt = match result {
            Ok(session) => {
                // One more node that may be out of date is no reason to hurry.
                if !(session.lacks_room && self.doubt == Some(Stall::NoRoom)) {
                    (self.backoff, self.doubt) = (Backoff::default(), None);
                }
                (self.session, self.former) = (Some(session), None);
                self.start_over();
                return Ok(());
            }
            Err(HandshakeError::NeedsActivation) => {
                self.start_over();
                return Ok(());
            }
            Err(error @ HandshakeError::Refused(_)) => {
                return Err(Refusal::NotAttested.because(error));
            }
            Err(error @ HandshakeError::NotFollowed { pinned, found, why }) => {
                self.suspects_the_hello = true;
                Some(match why {
                    NotFollowed::NeedsNewManifest if self.moves > 0 => {
                        return Err(Refusal::Moved.because(format_args!(
                            "the volume moved to cell {pinned}, but cell {found} answers there; \
                             sign a manifest that pins the volume's present cell"
                        )));
                    }
                    NotFollowed::NeedsNewManifest => return Err(Refusal::WrongMesh.because(error)),
                    NotFollowed::NotASuccessor => Stall::OtherCell,
                    NotFollowed::OlderKey => Stall::OlderKey,
                })
            }
            Err(HandshakeError::OtherActivated) => {
                self.suspects_the_hello = true;
                None
            }
            Err(HandshakeError::Unreadable) => None,
            Err(HandshakeError::WrongCell { .. }) => Some(Stall::OtherCell),
            Err(HandshakeError::Malformed(_) | HandshakeError::NodeNotAttested(_)) => {
                Some(Stall::NodeNotAttested)
            }
        };
        self.doubt = doubt.or(self.doubt);
        self.has_bad_welcome = true;
        Ok(())
    }

    /// What a reply frame says of the volume, if it is genuine and the volume is in that cell.
    pub fn hear(&mut self, frame: &[u8]) -> Option<Heard> {
        if self.former.is_some() {
            self.hear_former_cell(frame);
            return None;
        }
        let session = self.session.as_ref()?;
        let born_here = session.caller().sender.native && self.moves == 0;
        let needs_an_entry = session.needs_an_entry && self.moves == 0;
        let lacks_room = session.lacks_room && self.moves == 0;
        let reply = session.open_reply(frame).ok()?;
        let latest = self.next_serial.checked_sub(1)?;
        let serial = if Bug::ReplayedReplyAccepted.is_planted() { latest } else { reply.serial };
        if !self.awaits(serial) {
            return None;
        }
        let asked_for_room = std::mem::take(&mut self.asks_for_room);
        let not_entered = || {
            Refusal::NotAttested.because(
                "the volume is new to its cell, and its name may be in use in another; have the \
                 operator create a volume under a name from `tallyguard volume name`",
            )
        };
        let record = match reply.answer {
            // The answer to a fence is no head.
            Answer::VolumeState(VolumeState::Live(_)) if asked_for_room => {
                self.start_over();
                return None;
            }
            Answer::VolumeState(VolumeState::Live(record)) => Ok(record),
            Answer::VolumeState(VolumeState::Unknown) if born_here => Ok(Record::UNBORN),
            Answer::VolumeState(VolumeState::Unknown) if needs_an_entry => Err(not_entered()),
            Answer::VolumeState(VolumeState::Unknown) if lacks_room && !asked_for_room => {
                self.asks_for_room = true;
                self.start_over();
                return None;
            }
            Answer::VolumeState(VolumeState::Unknown) if lacks_room => {
                (self.session, self.doubt) = (None, Some(Stall::NoRoom));
                self.first_unanswered = self.next_serial;
                self.suspects_the_hello = true;
                return None;
            }
            Answer::CellFull if asked_for_room => Err(Refusal::CellFull.because(
                "the volume is new, and its cell keeps its last records for signing keys with no \
                 limits; have the operator sign it with one, or run `tallyguard order volume-limit`",
            )),
            Answer::VolumeState(VolumeState::Moved { to, moves }) if moves > self.moves => {
                let cell = std::mem::replace(&mut self.cell, to);
                let former = |session| Box::new(FormerCell { cell, session, is_asked: false });
                self.former = self.session.take().map(former);
                self.moves = moves;
                self.backoff = Backoff::default();
                self.start_over();
                return None;
            }
            // The record is still on its way here. To start afresh would fork the volume.
            Answer::VolumeState(VolumeState::Unknown | VolumeState::Moved { .. }) => {
                self.resend_soon();
                return None;
            }
            Answer::VolumeState(VolumeState::Destroyed) => Err(Error::destroyed()),
            Answer::VersionTooLow { floor } => Err(too_low(floor)),
            Answer::SignerRetired => Err(Refusal::NotAttested
                .because("the key that signed this program's manifest is retired; sign it anew")),
            Answer::MachineRevoked => Err(Refusal::Revoked
                .because("the operator has revoked this machine; launch the program on another")),
            Answer::CellFull => Err(Refusal::CellFull.because(
                "the volume is new, and its cell holds as many records as it may; have the \
                 operator move the volume to another cell, or run `tallyguard order volume-limit`",
            )),
            Answer::NotEntered => Err(not_entered()),
            Answer::Revocations(_) => return None,
            Answer::WrongProgram => Err(Refusal::WrongProgram.because(
                "the volume belongs to another program; launch that one, or have the operator \
                 run `tallyguard order set-program`",
            )),
        };
        self.first_unanswered = serial + 1;
        self.prompt_resends = 0;
        self.backoff.answered(serial == latest);
        self.doubt = None;
        // The timer has just been reset, but no answer will come for what was turned away.
        self.resend_due |= self.turned_away && serial < latest;
        self.has_heard = true;
        Some(Heard { serial, record })
    }

    /// Goes back to it, and asks afresh, if it knows of a later move than the one that was followed.
    fn hear_former_cell(&mut self, frame: &[u8]) {
        let knows_more = |former: &mut Box<FormerCell>| {
            former.session.open_reply(frame).is_ok_and(|reply| match reply.answer {
                Answer::VolumeState(
                    VolumeState::Live(Record { moves, .. }) | VolumeState::Moved { moves, .. },
                ) => moves > self.moves,
                answer => answer == Answer::VolumeState(VolumeState::Destroyed),
            })
        };
        if let Some(former) = self.former.take_if(knows_more) {
            (self.cell, self.session) = (former.cell, Some(former.session));
            (self.backoff, self.doubt) = (Backoff::default(), None);
            self.start_over();
        }
    }

    /// The relay has given its one answer to the envelope with this tag, and will not send it again.
    /// If that answer was no good, the relay is told, so that it takes the resend another way.
    pub fn close_exchange(&mut self, tag: u64, out: &mut Outputs) {
        let is_bad_welcome = std::mem::take(&mut self.has_bad_welcome);
        let is_bad_reply = !self.turned_away && self.awaits(tag);
        let suspects_the_hello = std::mem::take(&mut self.suspects_the_hello);
        if !(is_bad_welcome || is_bad_reply || suspects_the_hello) {
            return;
        }
        out.extend((is_bad_welcome || is_bad_reply).then_some(Output::Complaint { tag }));
        out.extend(suspects_the_hello.then_some(Output::Complaint { tag: HELLO_TAG }));
        // A later request says all that this one did.
        if is_bad_reply && tag + 1 < self.next_serial {
            return;
        }
        if self.prompt_resends < PROMPT_RESENDS {
            self.prompt_resends += 1;
            self.resend_due = true;
        } else {
            self.resend_soon();
        }
    }

    /// The session is with an identity that a recovery has replaced. Another handshake can lead to the successor.
    pub fn leave_identity(&mut self, out: &mut Outputs) {
        self.former = None;
        if self.session.take().is_some() {
            // One of its nodes has outlived it, and has only just welcomed this launch.
            out.extend((!self.has_heard).then_some(Output::Complaint { tag: HELLO_TAG }));
            self.backoff = Backoff::default();
            self.start_over();
        }
    }

    /// Forgets what is unanswered, and sends at the next chance.
    fn start_over(&mut self) {
        self.first_unanswered = self.next_serial;
        self.resend_due = true;
    }

    /// Resends after a short pause, or when an earlier request is answered.
    pub fn resend_soon(&mut self) {
        self.turned_away = true;
    }

    /// Resends at once, since the cell is said to answer again.
    pub fn resend_now(&mut self) {
        (self.backoff, self.resend_due) = (Backoff::default(), true);
    }

    /// Resends at the next tick. An agent that has restarted says nothing of the cell's load.
    pub fn envelopes_lost(&mut self) {
        self.backoff = Backoff::default();
        self.resend_soon();
    }

    pub fn tick(&mut self) {
        let is_waiting = self.session.is_none() || self.first_unanswered < self.next_serial;
        if !is_waiting {
            self.backoff.rest();
        } else if self.backoff.tick(self.turned_away, self.next_serial) {
            self.prompt_resends = 0;
            self.resend_due = true;
        }
    }

    pub fn wipe(&mut self) {
        (self.session, self.former) = (None, None);
    }
}

pub(super) fn too_low(floor: u32) -> Error {
    Refusal::VersionTooLow.because(format_args!(
        "this program's security version is retired; launch a release of version {floor} or later"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::frame::{Caller, SessionRoot};
    use tallyguard_protocol::testbed::Testbed;

    #[test]
    fn a_shed_request_goes_again_at_the_next_tick_though_an_earlier_one_is_answered_first() {
        let testbed = Testbed::new(1);
        let paper = testbed.paper_cell();
        let (cell, node) = (paper.charter.reference(), SessionRoot::new(&paper.secret));
        let program = testbed.launch_program(&paper.charter, "volume");
        let caller = Caller::new(&program.attested(), paper.charter.body.rules.lineage()).unwrap();
        let (mut channel, mut out) = (MeshChannel::new(cell, &testbed.secret()), Outputs::new());
        channel.handshake_done(cell, Ok(node.session(caller))).unwrap();
        assert!(
            channel.ask(Command::Head, true, &mut out)
                && channel.ask(Command::Head, true, &mut out)
        );

        channel.resend_soon();
        let Some(Output::Request { frame, .. }) = out.pop_front() else { panic!("no request") };
        let mut reply = Vec::new();
        node.open_request(&frame)
            .unwrap()
            .1
            .seal(Answer::VolumeState(VolumeState::Unknown), &mut reply);
        assert!(channel.hear(&reply).is_some());
        channel.tick();
        assert!(channel.ask(Command::Head, false, &mut out));
    }
}
