//! Carries the records of moving volumes to their new cell, and brings back its receipt.

use crate::input::Input;
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_serve::contain;

/// The core repeats a batch until it has the receipt, so one that finds no room is dropped.
const MAX_UNDER_WAY: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(1);

pub struct MigrationSender {
    core: Arc<Mailbox<Input>>,
    under_way: Arc<AtomicUsize>,
}

impl MigrationSender {
    pub fn new(core: Arc<Mailbox<Input>>) -> Self {
        Self { core, under_way: Arc::default() }
    }

    /// Each batch has its own thread, so that a cell that is down holds up no other's.
    pub fn send_migration(&self, addresses: Vec<String>, request: AdminRequest) {
        if self.under_way.load(Ordering::Relaxed) >= MAX_UNDER_WAY {
            return;
        }
        self.under_way.fetch_add(1, Ordering::Relaxed);
        let (core, under_way) = (self.core.clone(), self.under_way.clone());
        let started = spawn("migration", move || {
            for address in &addresses {
                let Some(reply) = contain(|| ask(address, &request, TIMEOUT)) else { continue };
                match reply {
                    Ok(AdminReply::Receipt(receipt)) => {
                        core.post(Input::Delivered(receipt));
                        break;
                    }
                    Ok(AdminReply::Refused(why)) => {
                        tracing::warn!(address, why, "the other cell refused a move")
                    }
                    Ok(_) => {}
                    Err(why) => tracing::warn!(address, %why, "cannot deliver a move there"),
                }
            }
            under_way.fetch_sub(1, Ordering::Relaxed);
        });
        if let Err(why) = started {
            tracing::warn!(%why, "cannot deliver a move yet");
            self.under_way.fetch_sub(1, Ordering::Relaxed);
        }
    }
}
