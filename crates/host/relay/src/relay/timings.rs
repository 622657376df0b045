//! Telling the clients that ask where each request spent its time.

use super::routes::NO_CELL;
use super::{ClientId, LinkId, Relay, RelayLinks};
use std::time::Instant;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::timing::{RelayTiming, TIMINGS_WANTED};
use tallyguard_protocol::wire;

impl Relay {
    /// The relay asks its upstreams for timings while any client wants them, by the route of its probes.
    /// Returns whether that has changed.
    pub(super) fn set_timed(&mut self, client: ClientId, wanted: bool) -> bool {
        if wanted {
            self.timed_clients.insert(client);
        } else {
            self.timed_clients.remove(&client);
        }
        let route = if self.timed_clients.is_empty() { NO_CELL } else { TIMINGS_WANTED };
        std::mem::replace(&mut self.routes.probe_route, route) != route
    }

    /// Call this just before the reply that came on `from` is passed on.
    pub(super) fn send_timing(
        &mut self,
        slot: usize,
        from: LinkId,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let entry = self.table.get(slot);
        if !self.timed_clients.contains(&entry.client) {
            return;
        }
        let upstream = self.routes.links[from].timing.take_if(|it| it.0 == self.table.tag(slot));
        // An ejected link that wins with its trial has no attempt, and got the request at once.
        let attempt = entry.attempts().find(|attempt| attempt.link == from);
        let timing = upstream.unwrap_or_default().1.through(RelayTiming {
            total: (now - entry.arrived).into(),
            before_sending: attempt.map(|it| it.sent - entry.arrived).unwrap_or_default().into(),
        });
        let (route, tag, body) = (entry.route, entry.client_tag, &wire::ENVELOPE.encode(&timing));
        out.send_down(entry.client, Envelope { kind: Kind::Timing, route, tag, body });
    }
}
