//! Admin requests. Anyone can send them and some are costly to check, so they get a small share
//! of the core's time while programs want it.

use crate::client_io::IoThreads;
use crate::input::{AdminCall, ReturnAddress, Ticket};
use slab::Slab;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;
use tallyguard_node_core::Node;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::wire;

/// Each request is followed by a pause of this many times its cost.
const PAUSE_FACTOR: u32 = 20;
/// The same if no program has asked for anything since the last, as in a new cell that is filling.
const IDLE_PAUSE_FACTOR: u32 = 2;
/// For what a request costs later, such as a log entry and a signed reply.
const LATER_COST: Duration = Duration::from_micros(25);
/// Requests go on until a pause this long is owed, so that a few in a row do not wait.
const CREDIT: Duration = Duration::from_millis(5);
/// A cost that seems higher was the thread being descheduled.
const MAX_COST: Duration = Duration::from_millis(20);

/// A request that the core has held this long gives up its place, since its sender may have gone.
/// Only proposals wait so long, and the core bounds those.
const LONGEST_IN_A_PLACE: Duration = Duration::from_secs(1);

struct AdminCaller {
    io_thread: u16,
    from: ReturnAddress,
    has_place_since: Option<Instant>,
}

/// The I/O threads' budgets bound what is held here.
pub struct AdminQueue {
    queue: VecDeque<AdminCall>,
    awaiting_reply: Slab<AdminCaller>,
    limit: RateLimit,
    /// A program's request has come since the last admin request was served.
    pub programs_are_active: bool,
}

impl AdminQueue {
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

    pub fn serve(&mut self, node: &mut Node<Ticket>, io_threads: &mut IoThreads) {
        for (_, caller) in &mut self.awaiting_reply {
            if caller.has_place_since.take_if(|at| at.elapsed() >= LONGEST_IN_A_PLACE).is_some() {
                io_threads.free_admin_place(caller.io_thread, caller.from);
            }
        }
        while !self.queue.is_empty() {
            let started = Instant::now();
            let Some(call) = self.queue.pop_front_if(|_| !self.limit.is_exceeded(started)) else {
                return;
            };
            let caller = AdminCaller {
                io_thread: call.io_thread,
                from: call.from,
                has_place_since: Some(started),
            };
            let ticket = self.awaiting_reply.insert(caller) as u64;
            match wire::ADMIN.decode(&call.body) {
                Ok(request) => node.admin(request, ticket),
                Err(why) => self.reply(ticket, AdminReply::Refused(why.to_string()), io_threads),
            }
            let cost = started.elapsed().min(MAX_COST) + LATER_COST;
            let is_shared = std::mem::take(&mut self.programs_are_active);
            let factor = if is_shared { PAUSE_FACTOR } else { IDLE_PAUSE_FACTOR };
            self.limit.charge(cost * factor, started);
        }
    }

    pub fn reply(&mut self, ticket: u64, reply: AdminReply, io_threads: &mut IoThreads) {
        let AdminCaller { io_thread, from, has_place_since } =
            self.awaiting_reply.remove(ticket as usize);
        if has_place_since.is_some() {
            io_threads.free_admin_place(io_thread, from);
        }
        io_threads.reply_to_admin(io_thread, from, reply);
    }
}
