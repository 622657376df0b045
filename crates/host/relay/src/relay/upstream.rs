//! One link to a node or gateway: what it offers, and whether it can be relied on.

use super::distance::Distance;
use std::time::{Duration, Instant};
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::timing::Timing;

/// A link that owes answers is probed after this much quiet.
pub(super) const QUIET_WHILE_OWING: Duration = Duration::from_millis(30);
/// Or after longer, up to this, while it is alive and its answers are slow. In a boot storm a whole
/// fleet waits, and its probes would cost the gateways more than its boots do.
const LONGEST_QUIET: Duration = Duration::from_millis(400);
/// A link is passed over while a probe is this late. Probes do not wait for the mesh, so a slow
/// disk or an election is no cause for alarm.
const SILENT_AFTER: Duration = Duration::from_millis(100);
/// A link that has lately been slow to speak gets twice that long, up to this. Otherwise overloaded
/// links would be passed over in turn, and each move would double their work.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);
const SILENCE_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A probe is overdue after two round trips and this much.
const PROBE_MARGIN: Duration = Duration::from_millis(3);
const HANG_UP_AFTER: Duration = Duration::from_secs(3);
/// A gateway that answers probes but no envelope for this long is a last resort until it does.
const USELESS_AFTER: Duration = Duration::from_millis(400);
/// In a boot storm a hello waits for up to a second at a node, through no fault of the gateway.
const USELESS_IN_A_STORM_AFTER: Duration = Duration::from_millis(1200);
const SHUN_FOR: Duration = Duration::from_secs(10);
/// A gateway that has not reached a cell for longer than an election may be the one that is cut off.
const ASTRAY_AFTER: Duration = Duration::from_millis(250);
const FIRST_REDIAL: Duration = Duration::from_millis(10);
const SLOWEST_REDIAL: Duration = Duration::from_millis(500);

/// What is at the far end of an upstream link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UpstreamRole {
    /// A node of the cell that has this number in the relay.
    Node {
        cell: usize,
    },
    Gateway,
    /// Nothing, since the settings no longer list it.
    Vacant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum UpstreamState {
    Unused,
    BackingOff { until: Instant },
    Open { quiet_since: Instant },
    Probed { at: Instant },
    Silent { probed_at: Instant },
}

/// What a link needs when its deadline has come.
pub(super) enum Due {
    Dial,
    Probe,
    PassOver,
    HangUp,
}

#[derive(Debug)]
pub(super) struct Upstream {
    pub role: UpstreamRole,
    /// How many envelopes of the table were last sent here.
    pub owed: u32,
    /// How many of those are hellos.
    pub hellos_owed: u32,
    pub distance: Distance,
    pub duty: Duty,
    /// How many envelopes wait for its next packet.
    pub gathered: u32,
    /// That packet must not wait, since it holds a probe or a hedge.
    pub is_hurried: bool,
    /// The last that it sent, with the tag of the reply that it is for.
    pub timing: Option<(u64, Timing)>,
    state: UpstreamState,
    hints: Vec<(Route, RoutingHint)>,
    /// Dials that have failed since it last spoke.
    failures: u32,
    /// The longest that it has lately taken to speak after a probe, and when that was.
    longest_silence: Option<(Duration, Instant)>,
    /// While it owes some request, and while it owes only hellos. A host in a storm gets prompt
    /// answers to its writes all along.
    allowed_quiet: [Duration; 2],
    last_welcome_was_slow: bool,
    astray_since: Option<Instant>,
    useless_at: Option<Instant>,
    shunned_until: Option<Instant>,
}

impl Upstream {
    pub fn new(role: UpstreamRole) -> Self {
        Self {
            role,
            owed: 0,
            hellos_owed: 0,
            distance: Distance::default(),
            duty: Duty::UNKNOWN,
            gathered: 0,
            is_hurried: false,
            timing: None,
            state: UpstreamState::Unused,
            hints: Vec::new(),
            failures: 0,
            longest_silence: None,
            allowed_quiet: [QUIET_WHILE_OWING; 2],
            last_welcome_was_slow: false,
            astray_since: None,
            useless_at: None,
            shunned_until: None,
        }
    }

    pub fn is_unused(&self) -> bool {
        self.state == UpstreamState::Unused
    }

    pub fn is_responsive(&self) -> bool {
        self.failures == 0
            && matches!(self.state, UpstreamState::Open { .. } | UpstreamState::Probed { .. })
    }

    pub fn is_shunned(&self) -> bool {
        self.shunned_until.is_some()
    }

    /// Whether an agent that holds this gateway need look no further.
    /// A cell that none of the `others` reaches either is most likely down, and is not held against it.
    pub fn is_sound(&self, others: &[Self], now: Instant) -> bool {
        let has_lost = |&(route, hint): &(Route, RoutingHint)| {
            hint.serves && !self.offer(route).serves && (self.hints.is_empty() || self.names(route))
        };
        let astray = self.astray_since.is_some_and(|since| since + ASTRAY_AFTER <= now)
            && others.iter().flat_map(Self::offers).any(has_lost);
        self.is_responsive() && !self.is_shunned() && !astray
    }

    /// What it can do now, for each cell.
    pub fn offers(&self) -> &[(Route, RoutingHint)] {
        if self.is_responsive() { &self.hints } else { &[] }
    }

    pub fn offer(&self, route: Route) -> RoutingHint {
        let found = self.offers().iter().find(|(offered, _)| *offered == route);
        found.map_or_else(RoutingHint::default, |&(_, hint)| hint)
    }

    /// Whether it has named the cell since it was dialled.
    pub fn names(&self, route: Route) -> bool {
        self.hints.iter().any(|(named, _)| *named == route)
    }

    /// Returns whether the hint is news.
    pub fn note(&mut self, route: Route, hint: RoutingHint, now: Instant) -> bool {
        if self.hints.contains(&(route, hint)) {
            return false;
        }
        self.hints.retain(|(known, _)| *known != route);
        self.hints.push((route, hint));
        let astray = self.hints.iter().any(|(_, hint)| !hint.serves);
        self.astray_since = self.astray_since.or(Some(now)).filter(|_| astray);
        true
    }

    /// Returns whether the link had been given up on.
    pub fn heard(&mut self, now: Instant) -> bool {
        let revived = !self.is_responsive();
        if let UpstreamState::Probed { at } | UpstreamState::Silent { probed_at: at } = self.state {
            let kept = self.longest_silence.filter(|it| now < it.1 + SILENCE_REMEMBERED_FOR);
            self.longest_silence = kept.max(Some((now - at, now)));
        }
        self.state = UpstreamState::Open { quiet_since: now };
        if self.hints.is_empty() {
            self.astray_since.get_or_insert(now);
        }
        self.failures = 0;
        revived
    }

    pub fn sent(&mut self, is_hello: bool, now: Instant) {
        let owed_no_request = self.owes_no_request();
        if let UpstreamState::Open { quiet_since } = &mut self.state
            && (self.owed == 0 || (owed_no_request && !is_hello))
        {
            *quiet_since = now;
        }
        self.gathered += 1;
        let is_in_a_storm = self.hellos_owed > 0 || self.last_welcome_was_slow;
        if is_hello && owed_no_request && is_in_a_storm {
            self.useless_at = Some(now + USELESS_IN_A_STORM_AFTER);
        } else {
            let at = now + USELESS_AFTER;
            self.useless_at = Some(self.useless_at.map_or(at, |earlier| earlier.min(at)));
        }
    }

    fn owes_no_request(&self) -> bool {
        self.owed == self.hellos_owed
    }

    /// Since it last spoke, or began to owe answers. It is as long as can be once it has been probed.
    pub fn quiet_for(&self, now: Instant) -> Duration {
        match self.state {
            UpstreamState::Open { quiet_since } => now - quiet_since,
            _ => Duration::MAX,
        }
    }

    /// When it should have answered its probe, on a calm network.
    pub fn overdue_at(&self) -> Option<Instant> {
        let UpstreamState::Probed { at } = self.state else { return None };
        Some(at + 2 * self.distance.get()? + PROBE_MARGIN)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.overdue_at().is_some_and(|at| at <= now)
    }

    /// It was probed for no other reason than its quiet. Returns whether that is out of the ordinary.
    pub fn lengthen_quiet(&mut self) -> bool {
        let allowed = &mut self.allowed_quiet[usize::from(self.owes_no_request())];
        std::mem::replace(allowed, LONGEST_QUIET.min(2 * *allowed)) == QUIET_WHILE_OWING
    }

    pub fn expect_answers_in(&mut self, took: Duration, is_hello: bool) {
        self.allowed_quiet[usize::from(is_hello)] = took.clamp(QUIET_WHILE_OWING, LONGEST_QUIET);
        if is_hello {
            self.last_welcome_was_slow = took > QUIET_WHILE_OWING;
        }
    }

    pub fn served(&mut self) {
        self.useless_at = None;
        self.shunned_until = None;
    }

    /// Returns the probe's tag.
    pub fn probed(&mut self, now: Instant) -> u64 {
        self.state = UpstreamState::Probed { at: now };
        self.is_hurried = true;
        self.distance.probe(now)
    }

    pub fn can_be_probed(&self) -> bool {
        matches!(self.state, UpstreamState::Open { .. })
    }

    pub fn lost(&mut self, now: Instant) {
        let backoff = FIRST_REDIAL.saturating_mul(2u32.saturating_pow(self.failures));
        *self = Self {
            owed: self.owed,
            hellos_owed: self.hellos_owed,
            state: UpstreamState::BackingOff { until: now + backoff.min(SLOWEST_REDIAL) },
            failures: self.failures.saturating_add(1),
            shunned_until: self.shunned_until,
            ..self.closed()
        };
    }

    /// The relay has hung up, since it has no use for the link.
    pub fn release(&mut self) {
        *self = self.closed();
    }

    fn closed(&mut self) -> Self {
        self.distance.reset_probes();
        Self { distance: std::mem::take(&mut self.distance), ..Self::new(self.role) }
    }

    /// Cuts short the wait before the next dial.
    pub fn hurry(&mut self, now: Instant) {
        if let UpstreamState::BackingOff { until } = &mut self.state {
            *until = (*until).min(now + FIRST_REDIAL);
        }
    }

    /// Starts or ends the shunning of a gateway.
    pub fn review(&mut self, now: Instant) {
        self.shunned_until.take_if(|until| *until <= now);
        let useless = self.useless_at.take_if(|at| *at <= now).is_some();
        if useless && self.role == UpstreamRole::Gateway {
            self.shunned_until = Some(now + SHUN_FOR);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        Some(match self.state {
            UpstreamState::Unused => return None,
            UpstreamState::BackingOff { until } => until,
            UpstreamState::Open { quiet_since } if self.owed > 0 => {
                let [usual, for_hellos] = self.allowed_quiet;
                let allowed = if self.owes_no_request() { usual.max(for_hellos) } else { usual };
                self.distance.next_probe()?.min(quiet_since + allowed)
            }
            UpstreamState::Open { .. } => self.distance.next_probe()?,
            UpstreamState::Probed { at } => {
                let longest = self.longest_silence.map_or(Duration::ZERO, |it| it.0);
                at + (2 * longest).clamp(SILENT_AFTER, LONGEST_SILENCE)
            }
            UpstreamState::Silent { probed_at } => probed_at + HANG_UP_AFTER,
        })
    }

    pub fn due(&mut self, now: Instant) -> Option<Due> {
        self.deadline().filter(|deadline| *deadline <= now)?;
        Some(match self.state {
            UpstreamState::Unused | UpstreamState::BackingOff { .. } => Due::Dial,
            UpstreamState::Open { .. } => Due::Probe,
            UpstreamState::Probed { at } => {
                self.state = UpstreamState::Silent { probed_at: at };
                Due::PassOver
            }
            UpstreamState::Silent { .. } => Due::HangUp,
        })
    }
}
