//! A standby's count of the stores that call the owner's epoch vacant.
//!
//! It takes most of the group. An owner that can write reaches two zones, but those may be only two of six
//! stores, and then two other zones' word would have the volume change hands for ever. All the stores of two
//! zones will do too, since that owner cannot write. Otherwise a zone with half of the group could not be lost.

use super::links::{CopiesOutput, GroupLinks, StoreLinkId, StoreSet};
use crate::instance::StoresWord;
use tallyguard_copies::{ToStore, Vacancy};
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(super) struct VacancyCount {
    /// The latest that the standby has read from the mesh.
    epoch: u64,
    /// The epoch that each store calls vacant, on its present link.
    votes: [Option<u64>; 6],
    told: Option<u64>,
}

impl VacancyCount {
    pub fn watch(&mut self, epoch: u64, links: &mut GroupLinks) {
        self.epoch = epoch;
        links.tell(links.all(), &ToStore::Watch { volume: links.volume, epoch });
    }

    pub fn link_up(&self, link: StoreLinkId, links: &mut GroupLinks) {
        links.send(link, ToStore::Watch { volume: links.volume, epoch: self.epoch });
    }

    /// None if the store's link has ended.
    pub fn hear(&mut self, store: u8, word: Option<Vacancy>, links: &mut GroupLinks) {
        self.votes[usize::from(store)] = word.filter(|it| it.is_vacant).map(|it| it.epoch);
        let needed = match Bug::OneStoreCallsItVacant.is_planted() {
            false => links.members.len() / 2 + 1,
            true => 1,
        };
        let is_vacant = |epoch: &u64| {
            let has_voted = |store: &u8| self.votes[usize::from(*store)] == Some(*epoch);
            let voters: StoreSet = links.all().iter().filter(has_voted).collect();
            voters.iter().count() >= needed || !links.span_two_zones(links.all().without(voters))
        };
        let vacant = self.votes.iter().flatten().copied().find(is_vacant);
        if std::mem::replace(&mut self.told, vacant) != vacant {
            let word = vacant.map_or(StoresWord::Occupied, |epoch| StoresWord::Vacant { epoch });
            links.outputs.push_back(CopiesOutput::Word(word));
        }
    }
}
