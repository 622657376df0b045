//! Which requests an I/O thread lets through to the core. It has no socket, so the
//! simulator runs it too.

use super::links::LINK_NUMBERS;
use super::machine_rates::{ALARM_PRICE, LOG_PRICE, MachineRates, RateAccount};
use super::repeats::{Repeats, Sighting};
use super::shares::Shares;
use super::{MACHINE_NUMBERS, machine_number};
use std::time::{Duration, Instant};
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::frame::{Answer, AuthenticatedRequest, BadFrame, ReplyTo, SessionRoot};
use tallyguard_protocol::ids::OwnerId;
use tallyguard_protocol::record::{Command, VolumeState};

/// What one I/O thread may have in hand. No limit bears on safety.
#[derive(Debug, Clone, Copy)]
pub struct QuotaLimits {
    /// Unanswered requests. Half of this room is open to anyone, and the rest is shared fairly.
    pub requests: usize,
    pub requests_of_a_machine: usize,
    /// Launches whose recent serials are remembered. Of two in one slot, the later is kept.
    pub launches: usize,
}

impl Default for QuotaLimits {
    /// The open half takes all that relays resend when another node fails, since a shed write waits
    /// 100 ms more. That room is for a gateway's many machines, and one alone has no use for it.
    fn default() -> Self {
        Self { requests: 128 << 10, requests_of_a_machine: 16 << 10, launches: 1 << 17 }
    }
}

/// A request that holds a place until [`Quotas::release`].
#[derive(Debug)]
pub struct Admitted {
    pub request: AuthenticatedRequest,
    pub reply_to: ReplyTo,
    /// No copy of it has come before.
    pub is_new: bool,
    link: usize,
    /// It is a write or a read, and its launch was known to be an owner.
    is_routine: bool,
    account: RateAccount,
    charged: bool,
}

#[derive(Debug)]
pub enum Rejection {
    NoRoom,
    TooManyRepeats,
    /// Its machine has asked for too much costly work.
    OverRate,
    Bad(BadFrame),
}

pub struct Quotas {
    limits: QuotaLimits,
    by_link: Shares,
    by_machine: Shares,
    repeats: Repeats,
    pub(super) rates: MachineRates,
}

impl Quotas {
    pub fn new(limits: QuotaLimits, now: Instant) -> Self {
        Self {
            limits,
            by_link: Shares::new(limits.requests, LINK_NUMBERS),
            by_machine: Shares::new(limits.requests, MACHINE_NUMBERS),
            repeats: Repeats::new(limits.launches, now),
            rates: MachineRates::new(now),
        }
    }

    pub(super) fn sharing(self, rates: MachineRates) -> Self {
        Self { rates, ..self }
    }

    pub fn prefetch(&self, launches: impl Iterator<Item = OwnerId>) {
        self.repeats.prefetch(launches);
    }

    /// Checks a frame that came on the link with this number.
    pub fn admit(
        &mut self,
        frame: &[u8],
        link: usize,
        sessions: &SessionRoot,
        now: Instant,
    ) -> Result<Admitted, Rejection> {
        let link = link % LINK_NUMBERS;
        // Shedding comes before the MAC where it can, so that overload is cheap.
        if !self.by_link.has_room_for(link) {
            return Err(Rejection::NoRoom);
        }
        let (request, reply_to) = sessions.open_request(frame).map_err(Rejection::Bad)?;
        let machine = machine_number(request.caller.machine);
        if !self.by_machine.has_room_for(machine)
            || self.by_machine.held_by(machine) >= self.limits.requests_of_a_machine
        {
            return Err(Rejection::NoRoom);
        }
        let sighting = self.repeats.note(&request);
        if sighting == Sighting::Later
            && !self.repeats.allow(&request, now)
            && !self.repeats.allow_link(link)
        {
            return Err(Rejection::TooManyRepeats);
        }
        let is_routine = may_be_routine(request.command) && self.repeats.is_from_an_owner(&request);
        let first_account = match sighting {
            Sighting::First if self.repeats.is_from_a_straggler(&request) => {
                RateAccount::Stragglers
            }
            Sighting::First => RateAccount::Boots,
            Sighting::Second | Sighting::Later => RateAccount::Repeats,
        };
        let account = (first_account.then_for(MessageDate::of_serial(request.serial)))
            .find(|&it| is_routine || self.rates.allows_request(request.caller.machine, it, now))
            .ok_or(Rejection::OverRate)?;
        if first_account == RateAccount::Boots {
            self.repeats.note_try(&request);
        }
        // Nearly every write is an owner's, so it is charged only once it has been refused.
        let charged = !is_routine && !matches!(request.command, Command::Advance { .. });
        if charged {
            self.rates.charge(request.caller.machine, account, price(request.command), now);
        }
        self.by_link.take(link);
        self.by_machine.take(machine);
        Ok(Admitted {
            request,
            reply_to,
            is_new: sighting == Sighting::First,
            link,
            is_routine,
            account,
            charged,
        })
    }

    /// Learns from the core's answer whether the request was an owner's, and what it has cost.
    pub fn note_answer(&mut self, admitted: &Admitted, answer: &Answer, now: Instant) {
        let &Admitted { ref request, is_routine, account, charged, .. } = admitted;
        let (machine, sender) = (request.caller.machine, Some(request.caller.sender.owner));
        let is_owner =
            matches!(answer, Answer::VolumeState(VolumeState::Live(it)) if it.owner == sender);
        if is_owner != is_routine {
            self.repeats.note_ownership(request, is_owner);
        }
        let is_in_a_move = match answer {
            Answer::VolumeState(VolumeState::Unknown) => !request.caller.sender.native,
            answer => matches!(answer, Answer::VolumeState(VolumeState::Moved { .. })),
        };
        if is_in_a_move {
            self.repeats.note_straggler(request);
        }
        if is_owner && may_be_routine(request.command) {
            self.rates.note_served(machine, now);
            if charged {
                self.rates.refund(machine, account, LOG_PRICE);
            }
        } else if !charged {
            let account = match account {
                RateAccount::Boots => RateAccount::Stragglers,
                RateAccount::DatedBoots => RateAccount::DatedStragglers,
                other => other,
            };
            self.rates.charge(machine, account, LOG_PRICE, now);
        }
    }

    pub fn release(&mut self, admitted: &Admitted) {
        self.by_link.give_back(admitted.link);
        self.by_machine.give_back(machine_number(admitted.request.caller.machine));
    }
}

/// Whether it takes only a round when an owner sends it.
fn may_be_routine(command: Command) -> bool {
    matches!(command, Command::Advance { .. } | Command::Head)
}

fn price(command: Command) -> Duration {
    if matches!(command, Command::Alarm(_)) { ALARM_PRICE } else { LOG_PRICE }
}
