//! A store's session with one cell, and with the successors that recoveries give it.

use crate::cell::CellRef;
use crate::dating::MessageDate;
use crate::envelope::{Envelope, RoutingHint};
use crate::frame::Session;
use crate::handshake::{HandshakeError, Initiator};
use crate::ids::{CellId, Lineage, Route};
use crate::token::Credentials;
use std::time::Duration;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A replaced identity says nothing, so this much silence brings a new handshake.
const SILENCE: Duration = Duration::from_secs(2);

/// What a volume's own program would believe: a cell's identity, or a successor that a key with
/// at least this serial has activated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BelievedCell {
    pub id: CellId,
    pub route: Route,
    pub signer_serial: u32,
}

impl BelievedCell {
    pub fn new(CellRef { id, route }: CellRef, signer_serial: u32) -> Self {
        Self { id, route, signer_serial }
    }
}

/// When to ask again. Each pause is twice the last.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct RetryPace {
    at: Duration,
    pause: Duration,
}

impl RetryPace {
    /// Whether it is time, in which case the next pause starts.
    pub fn take_turn(&mut self, now: Duration) -> bool {
        let is_due = self.at <= now;
        if is_due {
            self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
            self.at = now + self.pause;
        }
        is_due
    }
}

pub(super) struct WelcomingCell {
    pub session: Session,
    pub lineage: Lineage,
    pub id: CellId,
    pub generation: u16,
}

#[derive(Default)]
pub(super) struct CellSession {
    /// It stays in use until a new handshake has replaced it.
    pub welcomed: Option<WelcomingCell>,
    handshake: Option<Initiator>,
    pace: RetryPace,
    /// Since then, requests have been sent and none has been answered.
    silent_since: Option<Duration>,
    hinted_generation: u16,
}

impl CellSession {
    pub fn note_request(&mut self, now: Duration) {
        self.silent_since.get_or_insert(now);
    }

    pub fn note_reply(&mut self) {
        self.silent_since = None;
        if !self.may_be_replaced() {
            self.handshake = None;
        }
    }

    /// Anyone may have written a hint, and it costs only a handshake.
    pub fn take_hint(&mut self, hint: RoutingHint) {
        self.hinted_generation = hint.generation();
    }

    fn may_be_replaced(&self) -> bool {
        self.welcomed.as_ref().is_none_or(|it| it.generation < self.hinted_generation)
    }

    pub fn hurry(&mut self) {
        self.pace = RetryPace::default();
    }

    /// The hello to send now, if one is due.
    pub fn hello(
        &mut self,
        store: &Credentials,
        cell: BelievedCell,
        date: MessageDate,
        now: Duration,
    ) -> Option<&[u8]> {
        let is_silent = self.silent_since.is_some_and(|since| since + SILENCE <= now);
        if !((is_silent || self.may_be_replaced()) && self.pace.take_turn(now)) {
            return None;
        }
        if self.handshake.is_none() {
            let BelievedCell { id, route, signer_serial } = cell;
            let initiator = Initiator::dated(store, CellRef { id, route }, date).ok()?;
            self.handshake = Some(initiator.following_keys_from(signer_serial));
        }
        self.handshake.as_ref().map(Initiator::hello)
    }

    /// Returns whether there is a new session.
    pub fn take_welcome(&mut self, welcome: Envelope, out: &mut Vec<u8>) -> bool {
        let Some(handshake) = &mut self.handshake else { return false };
        let finished = handshake.finish(welcome.body);
        let least = self.welcomed.as_ref().map_or(0, |it| it.generation);
        match (finished, handshake.certificate()) {
            // A node may outlive its identity, and must not lead the store back.
            (Ok(session), Some(certificate)) if certificate.generation >= least => {
                let (lineage, generation) = (certificate.lineage, certificate.generation);
                let welcomed =
                    Some(WelcomingCell { session, lineage, id: certificate.id(), generation });
                *self = Self { welcomed, ..Self::default() };
                return true;
            }
            (Err(HandshakeError::NeedsActivation), _) => self.hurry(),
            (Err(HandshakeError::Unreadable), _) => Envelope::complaint(welcome.tag).write(out),
            _ => {
                self.handshake = None;
                Envelope::complaint(welcome.tag).write(out);
            }
        }
        false
    }
}
