//! Programs and stores that follow release 0.7's rule for takeovers, as in the middle of an upgrade.
//!
//! They run today's cores, with what is new kept from them or from their peers.

use super::world::CopiesWorld;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_sdk::copies::{FromStore, ToStore};

#[derive(Default)]
pub struct OldRelease {
    /// By host.
    pub programs: [bool; 6],
    pub stores: [bool; 6],
    /// The epoch that is called vacant on each link of such a program.
    votes: BTreeMap<usize, u64>,
}

impl CopiesWorld {
    pub fn is_old(&self, program: usize) -> bool {
        self.old.programs[self.programs[program].host]
    }

    /// Such an owner beats to every store.
    pub fn note_request(&mut self, link: usize, message: &ToStore) {
        let (program, id) = (self.links[link].program, self.links[link].id);
        if self.is_old(program) && matches!(message, ToStore::Claimed { .. }) {
            self.at(self.now, move |world| {
                world.drive(program, move |it| it.copies.receive(id, FromStore::Missed));
            });
        }
    }

    /// Returns whether the program's core is to hear the message.
    pub fn passes_between_releases(&mut self, link: usize, message: &FromStore) -> bool {
        let (program, store) = (self.links[link].program, self.links[link].store);
        match *message {
            FromStore::Keeps { .. } if self.old.stores[store] || self.is_old(program) => {
                self.programs[program].has_booted
            }
            FromStore::Vacancy(word) if self.is_old(program) => {
                self.old.votes.remove(&link);
                if word.is_vacant {
                    self.old.votes.insert(link, word.epoch);
                    self.count_votes(program, word.epoch);
                }
                false
            }
            _ => true,
        }
    }

    /// Such a standby takes the word of most stores, or of all outside one zone, as it would an operator's.
    fn count_votes(&mut self, program: usize, epoch: u64) {
        let votes = self.old.votes.iter().filter(|it| *it.1 == epoch).map(|it| &self.links[*it.0]);
        let voters = votes.filter(|it| it.program == program && it.is_open).map(|it| it.store);
        let (voters, hosts) = (BTreeSet::from_iter(voters), self.hosts.len());
        let other_zones = (0..hosts).filter(|it| !voters.contains(it)).map(|it| it % 3);
        if 2 * voters.len() > hosts || BTreeSet::from_iter(other_zones).len() < 2 {
            self.drive(program, move |it| it.instance.promote(epoch));
        }
    }
}
