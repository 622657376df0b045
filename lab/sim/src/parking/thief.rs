//! An enclave of a retired key, which runs any code and is on the best of terms with every host.
//!
//! It reaches every member and keeper at once, keeps every answer that it has ever had, and shows a
//! keeper only those that suit it. It must never get a baton.

use super::KeeperId;
use crate::hard::Hard;
use crate::mesh::Place;
use crate::world::World;
use tallyguard_node_core::{AttestedPeer, LEVEL, LinkMemory};
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_protocol::parking::{FromKeeper, RollAnswer, RollTally, ToKeeper};

const RETIRED_RELEASE: u32 = 1;

impl World {
    /// Before the first release is retired, the thief can only gather answers.
    pub fn rob_keepers(&mut self, cell: usize) {
        if self.plan.parking.is_none() || self.cells[cell].in_operators_hands {
            return;
        }
        let identity = self.cells[cell].charter().id();
        for keeper in 0..self.keepers.len() {
            let place = self.keepers[keeper].place;
            if !self.keepers[keeper].batons_of(identity).is_empty()
                && self.is_shut_out(place, RETIRED_RELEASE)
            {
                self.reach(Hard::ThiefAskedForBaton);
                let thief = self.thief_on(place);
                if self.rob(keeper, thief, identity).is_some() {
                    self.violate(format!("keeper {keeper} gave the secret to a retired key"));
                }
                self.keepers[keeper].core.iter_mut().for_each(|it| it.link_down(thief.member));
            }
        }
        let answers = self.answers_to(Hash([0; 32]), identity);
        let kept = &mut self.cells[cell].stolen_answers;
        for answer in answers {
            kept.entry(answer.member).or_insert(answer);
        }
    }

    fn rob(&mut self, keeper: KeeperId, thief: AttestedPeer, cell: CellId) -> Option<()> {
        let link = &mut LinkMemory::default();
        let call = ToKeeper::CallRoll { cell, number: 1, level: LEVEL };
        let FromKeeper::Tally(tally) =
            self.keepers[keeper].core.as_mut()?.receive(&thief, link, call)?
        else {
            return None;
        };
        let RollTally { nonce, batons, .. } = *tally;
        let mut answers = self.answers_to(nonce, cell);
        answers
            .extend(self.cells[self.keepers[keeper].place.cell].stolen_answers.values().cloned());
        let machine = self.keepers[keeper].place.tag();
        let suits = |it: &RollAnswer| {
            it.rules.index == 0
                || it.rules.check_launch(machine, RETIRED_RELEASE, RETIRED_RELEASE).is_ok()
        };
        answers.retain(suits);
        answers.sort_by_key(|answer| answer.rules.index);
        let founders = self.nodes.iter().filter_map(|it| it.core.as_ref()?.founder_answer(nonce));
        let founders = Vec::from_iter(founders.map(|it| ToKeeper::CountFounder(Box::new(it))));
        let core = self.keepers[keeper].core.as_mut()?;
        let counts = answers.into_iter().map(|answer| ToKeeper::Count(Box::new(answer)));
        for message in [ToKeeper::List].into_iter().chain(founders).chain(counts) {
            core.receive(&thief, link, message);
            for &(parked, _) in &batons {
                if let Some(FromKeeper::Baton(_)) =
                    core.receive(&thief, link, ToKeeper::Take(parked))
                {
                    return Some(());
                }
            }
        }
        None
    }

    fn answers_to(&mut self, nonce: Hash, cell: CellId) -> Vec<RollAnswer> {
        let members = self.nodes.iter().filter(|node| node.identity == Some(cell));
        let mut all = Vec::from_iter(members.filter_map(|it| it.core.as_ref()?.roll_answer(nonce)));
        for keeper in &mut self.keepers {
            let ask = ToKeeper::Answer { cell, nonce, asker: keeper.peer.member };
            if let Some(core) = &mut keeper.core
                && let Some(FromKeeper::Answers { answers, .. }) =
                    core.receive(&keeper.peer, &mut LinkMemory::default(), ask)
            {
                all.extend(answers);
            }
        }
        all
    }

    fn thief_on(&self, place: Place) -> AttestedPeer {
        self.numbered_launch(place, RETIRED_RELEASE, 0).0
    }
}
