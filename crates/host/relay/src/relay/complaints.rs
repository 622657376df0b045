//! A client's word that an answer was no good.

use super::distrust::Offence;
use super::recent_answers::GivenAnswer;
use super::{ClientId, Relay, RelayLinks, UpstreamRole};
use std::time::Instant;
use tallyguard_protocol::envelope::Envelope;

impl Relay {
    /// A gateway is told too, since it knows which node the answer came from.
    pub(super) fn take_complaint(
        &mut self,
        client: ClientId,
        client_tag: u64,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let Some(answer) = self.table.take_recent_answer(client, client_tag) else { return };
        let GivenAnswer { link, sent, .. } = answer;
        let upstream = &mut self.routes.links[link];
        let is_gateway = upstream.role == UpstreamRole::Gateway;
        if is_gateway && upstream.is_responsive() {
            upstream.is_hurried = true;
            out.send_up(link, Envelope::complaint(answer.upstream_tag));
        }
        // That is no forgery, but a liar could say it for ever, so the client still turns away.
        self.counts.complaints += u64::from(!answer.shows_no_activation);
        let offence = if is_gateway { Offence::RelayedForgery } else { Offence::Forgery };
        self.distrust.of_mut(client).blame(link, offence, sent, now);
    }
}
