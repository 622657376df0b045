//! Asking a cell's seats without waiting for those that are dark. A dead machine refuses no
//! connection, so each request has a thread, which is left behind once the answer is known.

use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::VOTER_COUNTS;
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::status::SeatState;

/// How long a seat has a request to itself, while no seat is known to answer.
const FIRST_HEAD_START: Duration = Duration::from_millis(50);
/// The same once one has. Each further seat that is asked costs the leader the same work again.
const HEAD_START: Duration = Duration::from_millis(500);
/// The least wait before a silent seat is asked again, since its connection may have died.
const REPEAT_AFTER: Duration = Duration::from_secs(2);
/// Between a seat's useless reply and the next request to it.
const PAUSE: Duration = Duration::from_millis(25);

/// A seat that its peers call down may run and be cut off from them. It has this long to show that.
const SIGN_OF_LIFE: Duration = Duration::from_millis(250);
/// And then this long for its status, of which it may spend half a second on a roll call.
const CUT_OFF_SEATS: Duration = Duration::from_millis(900);

/// Each seat's latest reply, in the config's order.
pub(crate) type Replies = [Option<Hearsay>];

/// For requests that any one seat can answer, with the cell's signature.
pub(crate) struct AnySeat {
    lines: Vec<SeatLine>,
    /// The index of the seat to ask first.
    likely: usize,
    head_start: Duration,
    /// The indexes of the seats that another has overtaken.
    late: BTreeSet<usize>,
}

impl AnySeat {
    pub fn new(lines: Vec<SeatLine>) -> Self {
        Self { lines, likely: 0, head_start: FIRST_HEAD_START, late: BTreeSet::new() }
    }

    /// Has the next request go first to another seat, and if possible to none that was late.
    pub fn turn(&mut self) {
        let seats = self.lines.len();
        let mut others = (1..seats).map(|step| (self.likely + step) % seats);
        let prompt = others.clone().find(|seat| !self.late.contains(seat));
        self.likely = prompt.or(others.next()).unwrap_or(self.likely);
    }

    pub fn turn_to(&mut self, seat: usize) {
        self.likely = seat;
    }

    /// Asks one seat after another, and goes on listening to them all. It ends once `accept`
    /// believes a reply, a majority refuses, `patience` runs out or the answer is no longer wanted.
    /// The error has each seat's reply.
    pub fn ask<T>(
        &mut self,
        request: &AdminRequest,
        patience: Duration,
        is_wanted: impl Fn() -> bool,
        accept: impl Fn(&AdminReply) -> Option<T>,
    ) -> Result<T, Vec<Hearsay>> {
        if self.lines.is_empty() {
            return Err(Vec::new());
        }
        while !self.lines.iter().any(SeatLine::is_looked_up) && is_wanted() {
            thread::sleep(Duration::from_millis(1));
        }
        let (seats, started, request) =
            (self.lines.len(), Instant::now(), Arc::new(request.clone()));
        let head_start = self.head_start.min(patience / (2 * seats as u32));
        let (sender, arrivals) = mpsc::channel();
        let mut replies = Vec::from_iter((0..seats).map(|_| None));
        // When each seat may be asked again, and when the next one's turn comes.
        let (mut due, mut next_turn) = (vec![Duration::ZERO; seats], Duration::ZERO);
        let (mut last_asked, mut awaited) = (self.likely + seats - 1, BTreeSet::new());
        while let now = started.elapsed()
            && now < patience
            && is_wanted()
        {
            if now >= next_turn {
                let is_refusal = |reply: &AdminReply| matches!(reply, AdminReply::Refused(_));
                if !due.contains(&Duration::ZERO)
                    && Hearsay::majority(replies.iter().flatten(), seats, is_refusal)
                {
                    break;
                }
                let mut in_turn = (1..=seats).map(|step| (last_asked + step) % seats);
                if let Some(seat) = in_turn.find(|&seat| due[seat] <= now) {
                    let (line, request) = (self.lines[seat].clone(), request.clone());
                    let sender = sender.clone();
                    thread::spawn(move || {
                        _ = sender.send((seat, line.ask(&request, patience - now)))
                    });
                    awaited.insert(seat);
                    (last_asked, next_turn) = (seat, now + head_start);
                    due[seat] = now + REPEAT_AFTER.max(now);
                }
            }
            let Ok((seat, reply)) = arrivals.recv_timeout(PAUSE) else { continue };
            awaited.remove(&seat);
            if let Some(believed) = reply.signed().and_then(&accept) {
                self.late.remove(&seat);
                self.late.extend(awaited);
                (self.likely, self.head_start) = (seat, HEAD_START);
                return Ok(believed);
            }
            due[seat] = started.elapsed() + PAUSE;
            if seat == last_asked {
                next_turn = Duration::ZERO;
            }
            // An attempt that the deadline cut short says less than the one before it.
            if replies[seat].is_none() || !reply.timed_out() {
                replies[seat] = Some(reply);
            }
        }
        Err(replies.into_iter().map(or_late).collect())
    }
}

/// Asks every seat at once, and waits until all have replied or timed out, or what has come by then
/// `is_enough`. That is also told how long it has taken.
pub(crate) fn ask_all_until<'a>(
    cell: &'a Cell,
    request: &AdminRequest,
    timeout: Duration,
    is_enough: impl Fn(&Replies, Duration) -> bool,
) -> Vec<(&'a SeatConfig, Hearsay)> {
    let lines = Vec::from_iter(cell.seats.iter().map(SeatLine::open));
    cell.seats.iter().zip(ask_lines_until(&lines, request, timeout, is_enough)).collect()
}

/// The same, for a caller that asks again and again.
pub(crate) fn ask_lines_until(
    lines: &[SeatLine],
    request: &AdminRequest,
    timeout: Duration,
    is_enough: impl Fn(&Replies, Duration) -> bool,
) -> Vec<Hearsay> {
    let (request, (sender, arrivals)) = (Arc::new(request.clone()), mpsc::channel());
    for (seat, line) in lines.iter().cloned().enumerate() {
        let (request, sender) = (request.clone(), sender.clone());
        thread::spawn(move || _ = sender.send((seat, line.ask(&request, timeout))));
    }
    let (mut replies, mut started) = (Vec::from_iter(lines.iter().map(|_| None)), Instant::now());
    while replies.iter().any(Option::is_none) && !is_enough(&replies, started.elapsed()) {
        if !lines.iter().any(SeatLine::is_looked_up) {
            started = Instant::now();
        }
        if let Ok((seat, reply)) = arrivals.recv_timeout(PAUSE) {
            replies[seat] = Some(reply);
        }
    }
    replies.into_iter().map(or_late).collect()
}

/// Asks every seat for its status. Seats that are excused, or down in most voters' views, are waited
/// for only if they answer a question that needs no roll call.
pub(crate) fn ask_for_statuses(
    cell: &Cell,
    lines: &[SeatLine],
    timeout: Duration,
    is_excused: impl Fn(SeatId) -> bool,
) -> Vec<Hearsay> {
    let would_do = |replies: &Replies| only_dark_seats_are_silent(cell, replies, &is_excused);
    let [had_time_for_a_sign, had_time_for_a_status] =
        [SIGN_OF_LIFE, CUT_OFF_SEATS].map(|grace| with_grace(grace, would_do));
    let knocks = Vec::from_iter(lines.iter().map(|_| OnceCell::new()));
    let shows_life = |seat: usize| {
        let line = lines[seat].clone();
        let knock = || thread::spawn(move || drop(line.ask(&AdminRequest::Parking, timeout)));
        knocks[seat].get_or_init(knock).is_finished()
    };
    ask_lines_until(lines, &AdminRequest::Status, timeout, |replies, waited| {
        if !would_do(replies) {
            return false;
        }
        let alive = (0..lines.len()).filter(|&it| replies[it].is_none() && shows_life(it)).count();
        had_time_for_a_status(replies, waited) || had_time_for_a_sign(replies, waited) && alive == 0
    })
}

/// Once the replies `would_do`, gives the other seats as long again as those took, and `grace`.
pub(crate) fn with_grace(
    grace: Duration,
    would_do: impl Fn(&Replies) -> bool,
) -> impl Fn(&Replies, Duration) -> bool {
    let took = OnceCell::new();
    move |replies, waited| would_do(replies) && waited >= 2 * *took.get_or_init(|| waited) + grace
}

/// Whether each seat that has given no status `is_excused`, or is down in every view, of which most
/// voters have given theirs.
fn only_dark_seats_are_silent(
    cell: &Cell,
    statuses: &Replies,
    is_excused: impl Fn(SeatId) -> bool,
) -> bool {
    let views = Vec::from_iter(statuses.iter().flatten().filter_map(|reply| {
        match reply.believe_because("it takes a majority to end the wait") {
            Ok(AdminReply::Status(node)) => node.view.as_ref(),
            _ => None,
        }
    }));
    let voters = views.iter().map(|view| view.voters).fold(VOTER_COUNTS[0], u8::max);
    let is_down = |seat: SeatId| {
        let mut seen = views.iter().flat_map(|view| &view.seats).filter(|it| it.seat.id == seat);
        2 * views.len() > voters.into() && seen.all(|it| it.state == SeatState::Down)
    };
    let mut silent = cell.seats.iter().zip(statuses).filter(|(_, reply)| reply.is_none());
    silent.all(|(seat, _)| is_excused(seat.id) || is_down(seat.id))
}

fn or_late(reply: Option<Hearsay>) -> Hearsay {
    reply.unwrap_or_else(Hearsay::late)
}
