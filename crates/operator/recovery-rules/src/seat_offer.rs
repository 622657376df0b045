//! What one seat's recovery node has signed of its logs.

use crate::proposal::is_whole;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{
    Cargo, Charter, DraftError, LogPart, LogReport, Offer, ReportedOffer, VerifiedCharter,
    check_offer,
};
use tallyguard_protocol::ids::{Hash, MachineTag, SeatId};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;

/// A fresh offer to recover an identity, made on a seat's own machine.
#[derive(Debug, Clone)]
pub struct SeatOffer {
    pub(crate) seat: SeatId,
    pub(crate) quote: EnclaveSigned<Offer>,
    pub(crate) report: Signed<LogReport>,
    /// All its logs, if they have been fetched.
    pub(crate) parts: Vec<Signed<LogPart>>,
}

/// Why an answer at a seat's address is not that seat's offer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadOffer {
    #[error("an old offer was replayed")]
    Replayed,
    #[error(transparent)]
    Draft(#[from] DraftError),
}

impl SeatOffer {
    pub fn verify(
        old: &VerifiedCharter,
        seat: &Seat,
        nonce: Hash,
        quote: EnclaveSigned<Offer>,
        mut report: Signed<LogReport>,
    ) -> Result<Self, BadOffer> {
        if quote.statement.unverified().nonce != nonce {
            return Err(BadOffer::Replayed);
        }
        let quote = check_offer(&old.body.rules, Some(old.id()), seat, quote)?;
        let key = quote.token.unverified().key.signing;
        report.trim(&[key]);
        report.verify(key).map_err(DraftError::from)?;
        Ok(Self { seat: seat.id, quote, report, parts: Vec::new() })
    }

    /// Fetches its logs, so that a plan which leaves its seat out can still use them. `ask` gives one
    /// numbered part of a cargo. If any is withheld or false, none is kept.
    pub fn fetch_logs(
        &mut self,
        mut ask: impl FnMut(Cargo, u32) -> Result<Signed<LogPart>, String>,
    ) -> Result<(), String> {
        let (key, mut parts) = (self.quote.token.unverified().key.signing, Vec::new());
        for cargo in [Cargo::Tips, Cargo::State] {
            let (mut number, mut count) = (0, 1);
            while number < count {
                let mut signed = ask(cargo, number)?;
                signed.trim(&[key]);
                let part = signed.verify(key).map_err(|why| why.to_string())?;
                if (part.cargo, part.number) != (cargo, number) {
                    return Err("it gave another part than was asked for".into());
                }
                (number, count) = (number + 1, part.count);
                parts.push(signed);
            }
        }
        self.parts = parts;
        Ok(())
    }

    pub fn reported(&self) -> ReportedOffer<'_> {
        ReportedOffer { offer: &self.quote, report: self.report.unverified() }
    }

    pub fn seat(&self) -> SeatId {
        self.seat
    }

    pub fn offer(&self) -> &Offer {
        self.quote.statement.unverified()
    }

    pub(crate) fn has_handed_over(&self) -> bool {
        is_whole(&self.parts, &self.quote, Cargo::State)
    }

    pub(crate) fn shows_logs_of(&self, successor: &Charter) -> bool {
        self.offer().later.iter().any(|later| later.is(successor.id()))
    }

    pub(crate) fn machine(&self) -> MachineTag {
        MachineTag::new(self.quote.token.unverified().machine)
    }
}
