//! Asking a cell's seats without waiting for those that are dark. A dead machine refuses no
//! connection, so each request has a thread, which is left behind once the answer is known.

use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};

/// How long a seat has a request to itself, while no seat is known to answer.
const FIRST_HEAD_START: Duration = Duration::from_millis(50);
/// The same once one has. Each further seat that is asked costs the leader the same work again.
const HEAD_START: Duration = Duration::from_millis(500);
/// The least wait before a silent seat is asked again, since its connection may have died.
const REPEAT_AFTER: Duration = Duration::from_secs(2);
/// Between a seat's useless reply and the next request to it.
const PAUSE: Duration = Duration::from_millis(25);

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
    cell.seats.iter().zip(replies.into_iter().map(or_late)).collect()
}

fn or_late(reply: Option<Hearsay>) -> Hearsay {
    reply.unwrap_or_else(Hearsay::late)
}
