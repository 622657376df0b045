//! Admin requests. Anyone can send them and some are costly to check, so they get a small share
//! of the core's time while programs want it.

use crate::door::Doors;
use crate::input::{AdminCall, Sender, Ticket};
use slab::Slab;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;
use tallyguard_mesh::Node;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::wire;

/// Each request is followed by this many times its cost of rest.
const REST_FACTOR: u32 = 20;
/// The same if no program has asked for anything since the last, as in a new cell that is filling.
const IDLE_REST_FACTOR: u32 = 2;
/// For what a request costs later, such as a log entry and a signed reply.
const LATER_COST: Duration = Duration::from_micros(25);
/// Requests go on until this much rest is owed, so that a few in a row do not wait.
const CREDIT: Duration = Duration::from_millis(5);
/// A cost that seems higher was the thread being descheduled.
const MAX_COST: Duration = Duration::from_millis(20);

/// The doors' budgets bound what is held here.
pub struct Clerk {
    queue: VecDeque<AdminCall>,
    awaiting_reply: Slab<(u16, Sender)>,
    limit: RateLimit,
    /// A program's request has come since the last admin request was served.
    pub programs_are_active: bool,
}

impl Clerk {
    pub fn new() -> Self {
        let limit = RateLimit::new(CREDIT, Instant::now());
        Self {
            queue: VecDeque::new(),
            awaiting_reply: Slab::new(),
            limit,
            programs_are_active: false,
        }
    }

    pub fn enqueue(&mut self, call: AdminCall) {
        self.queue.push_back(call);
    }

    pub fn serve(&mut self, node: &mut Node<Ticket>, doors: &mut Doors) {
        while !self.queue.is_empty() {
            let started = Instant::now();
            let Some(call) = self.queue.pop_front_if(|_| !self.limit.is_exceeded(started)) else {
                return;
            };
            let ticket = self.awaiting_reply.insert((call.door, call.from)) as u64;
            match wire::ADMIN.decode(&call.body) {
                Ok(request) => node.admin(request, ticket),
                Err(why) => self.reply(ticket, AdminReply::Refused(why.to_string()), doors),
            }
            let cost = started.elapsed().min(MAX_COST) + LATER_COST;
            let is_shared = std::mem::take(&mut self.programs_are_active);
            let factor = if is_shared { REST_FACTOR } else { IDLE_REST_FACTOR };
            self.limit.charge(cost * factor, started);
        }
    }

    pub fn reply(&mut self, ticket: u64, reply: AdminReply, doors: &mut Doors) {
        let (door, to) = self.awaiting_reply.remove(ticket as usize);
        doors.reply_to_admin(door, to, reply);
    }
}
