//! Carries the records of moving volumes to their new cell, and brings back its receipt.

use crate::input::Input;
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_serve::contain;

/// For each signing key, since its orders choose the addresses. The core repeats a batch until it
/// has the receipt, so one that finds no room is dropped.
const MAX_UNDER_WAY: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(1);

pub struct MigrationSender {
    core: Arc<Mailbox<Input>>,
    /// Each of a key's threads holds a clone.
    under_way: HashMap<PublicKey, Arc<()>>,
}

impl MigrationSender {
    pub fn new(core: Arc<Mailbox<Input>>) -> Self {
        Self { core, under_way: HashMap::new() }
    }

    /// Each batch has its own thread, so that a cell that is down holds up no other's.
    pub fn send_migration(
        &mut self,
        addresses: Vec<String>,
        request: AdminRequest,
        signer: PublicKey,
    ) {
        self.under_way.retain(|_, threads| Arc::strong_count(threads) > 1);
        let threads = self.under_way.entry(signer).or_default();
        if Arc::strong_count(threads) > MAX_UNDER_WAY {
            return;
        }
        let (core, counted) = (self.core.clone(), threads.clone());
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
            drop(counted);
        });
        if let Err(why) = started {
            tracing::warn!(%why, "cannot deliver a move yet");
        }
    }
}
