//! Envelopes that come back with a "busy" or a redirect.
//!
//! Any node's host can forge those, so one link's word is not enough: the envelope is offered to others.

use super::distrust::Offence;
use super::table::PendingRequest;
use super::{GRACE, LinkId, Relay, RelayLinks};
use std::time::Instant;
use tallyguard_protocol::envelope::Kind;

impl Relay {
    pub(super) fn take_refusal(
        &mut self,
        slot: usize,
        from: LinkId,
        refusal: Kind,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let latest = self.table.get(slot).latest;
        if !self.withdraw(slot, from) {
            return;
        }
        let entry = self.table.entry(slot);
        // While the other links have no room, the backlog gives a request back to its refuser.
        let is_repeat = entry.refusals.iter().any(|attempt| attempt.link == from);
        entry.refusals.extend(latest);
        let PendingRequest { kind, route, client, .. } = *entry;
        // A copy that is shed must not fail an envelope that its first link may yet answer.
        if refusal == Kind::Busy
            && let Some(attempt) = entry.earlier.pop()
        {
            self.assign(slot, attempt);
            if kind == Kind::Request {
                self.copy_if_late(slot, now, out);
            }
            return;
        }
        let refusers = Vec::from_iter(entry.refusals.iter().map(|attempt| attempt.link));
        let has_another = self.routes.has_other_than(&refusers, kind, route);
        if refusal == Kind::Redirect {
            if has_another && !is_repeat {
                self.dispatch(slot, &refusers, now, out);
            } else {
                // Some hint is out of date, and an echo would only spin.
                self.table.entry(slot).refusals.clear();
                self.sweep_by(now + GRACE);
            }
            self.routes.path(route, from).into_iter().for_each(|path| path.suspect(now));
        } else if has_another
            && refusers.len() < self.routes.refusals_to_believe(route, from)
            && !self.distrust.of(client).busy(kind, route).is_some_and(|it| it.is_believed(now))
        {
            self.dispatch(slot, &refusers, now, out);
        } else {
            self.back_off(slot, now, out);
        }
    }

    /// The links that have `failed` an envelope, and those that have lately told its host "busy" if
    /// that leaves any.
    pub(super) fn with_refusers(&self, slot: usize, failed: &[LinkId]) -> Vec<LinkId> {
        let PendingRequest { kind, route, client, .. } = *self.table.get(slot);
        let mut links = failed.to_vec();
        if let Some(spell) = self.distrust.of(client).busy(kind, route) {
            links.extend(spell.refusers());
        }
        if links.len() > failed.len() && !self.routes.has_other_than(&links, kind, route) {
            links.truncate(failed.len());
        }
        links
    }

    /// An envelope has its answer `from` one link, so the others need not have turned it away, or
    /// kept it until it timed out. A sound node turns away many hellos, so those do not count.
    pub(super) fn blame_the_others(
        &mut self,
        answered: &PendingRequest,
        from: LinkId,
        now: Instant,
    ) {
        let PendingRequest { kind, route, client, .. } = *answered;
        let attempt = answered.attempts().find(|attempt| attempt.link == from);
        let earlier = match attempt.zip(self.distrust.of(client).busy(kind, route)) {
            Some((attempt, _)) => self.distrust.of_mut(client).busy_mut(kind, route).end(attempt),
            None => Vec::new(),
        };
        let refusers = answered.refusals.iter().chain(&earlier).filter(|_| kind == Kind::Request);
        let has_timed_out = answered.timeouts > 0 && answered.link() == Some(from);
        for attempt in refusers.chain(answered.earlier.iter().filter(|_| has_timed_out)) {
            let distrust = self.distrust.of_mut(client);
            distrust.blame(attempt.link, Offence::Refusal, attempt.sent, now);
        }
    }

    /// A request goes back to its client, and a hello keeps its place in the agent's queue.
    fn back_off(&mut self, slot: usize, now: Instant, out: &mut impl RelayLinks) {
        let refusals = std::mem::take(&mut self.table.entry(slot).refusals);
        let entry = self.table.get(slot);
        if self.routes.knows(entry.route) {
            let spell = self.distrust.of_mut(entry.client).busy_mut(entry.kind, entry.route);
            spell.believe(&refusals, now);
            let refusers = Vec::from_iter(spell.refusers());
            if !self.routes.has_other_than(&refusers, entry.kind, entry.route) {
                spell.confirm();
            }
        }
        let is_paced = self.is_paced(entry);
        match self.routes.cell_mut(entry.route).filter(|_| is_paced) {
            Some(cell) => {
                let again_at = cell.hellos.refused(now);
                self.sweep_by(again_at);
            }
            None => self.shed(slot, out),
        }
    }
}
