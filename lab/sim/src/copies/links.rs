//! The links between launches and stores, as TCP would carry them: in order, late during a cut, and broken by a long one.

use super::mesh::owner_id;
use super::world::CopiesWorld;
use crate::rng::ms;
use crate::world::log;
use std::time::Duration;
use tallyguard_protocol::store_link::{LinkPeer, ProgramPeer};
use tallyguard_sdk::copies::{FromStore, LinkUse, StoreLinkId, ToStore};
use tallyguard_store_core::LinkNumber;
use tallyguard_store_core::testbed::FleetOutput;

/// The SDK's socket gives up after this long with no word from the far machine.
const SILENCE_LIMIT: Duration = ms(3000);

pub struct LaunchLink {
    pub program: usize,
    pub id: StoreLinkId,
    pub store: usize,
    /// The store's name for it, until either end has closed it there.
    pub number: Option<LinkNumber>,
    /// The program still counts on it.
    pub is_open: bool,
    /// When the last message arrives at the store, and at the program.
    last: [Duration; 2],
}

impl LaunchLink {
    /// What the program sends from now on reaches the store no sooner.
    pub fn hold_up(&mut self, until: Duration) {
        let last = &mut self.last[LinkWay::ToTheStore as usize];
        *last = until.max(*last);
    }
}

enum LinkWay {
    ToTheStore,
    ToTheProgram,
}

impl CopiesWorld {
    fn cut_ends_at(&self, link: usize) -> Duration {
        self.cuts[self.programs[self.links[link].program].host][self.links[link].store]
    }

    fn carry(&mut self, link: usize, way: LinkWay, arrive: impl FnOnce(&mut Self) + 'static) {
        let LaunchLink { program, store, .. } = self.links[link];
        let hop = self.hop() / if self.programs[program].host == store { 20 } else { 1 };
        let due = self.cut_ends_at(link).max(self.now) + hop;
        let last = &mut self.links[link].last[way as usize];
        *last = due.max(*last);
        let time = *last;
        self.at(time, arrive);
    }

    fn find_link(&self, program: usize, id: StoreLinkId) -> Option<usize> {
        self.links.iter().rposition(|it| (it.program, it.id) == (program, id))
    }

    pub fn dial(&mut self, program: usize, id: StoreLinkId, store: usize) {
        let (link, last) = (self.links.len(), Default::default());
        self.links.push(LaunchLink { program, id, store, number: None, is_open: true, last });
        if id.purpose == LinkUse::Bulk {
            self.reach("An owner dialled a bulk link");
        }
        self.time_out_if_cut(link);
        let machine = self.hosts[self.programs[program].host].machine;
        let volume = self.programs[program].volume.clone();
        let peer = LinkPeer::Program(Box::new(ProgramPeer {
            machine,
            zone: volume.group().zone_of(machine).expect("it is of the group"),
            launch: owner_id(program),
            security_version: 1,
            volume,
        }));
        self.carry(link, LinkWay::ToTheStore, move |world| {
            world.links[link].number = world.stores.connect(world.now, store, peer);
            match world.links[link].number {
                Some(_) => world.carry(link, LinkWay::ToTheProgram, move |world| {
                    world.drive(program, move |it| it.copies.link_up(id));
                }),
                None => world.carry(link, LinkWay::ToTheProgram, move |it| it.report_down(link)),
            }
        });
    }

    pub fn time_out_if_cut(&mut self, link: usize) {
        if self.links[link].is_open && self.cut_ends_at(link) > self.now + SILENCE_LIMIT {
            self.after(SILENCE_LIMIT, move |world| world.report_down(link));
        }
    }

    /// The program finds that the link has ended.
    pub fn report_down(&mut self, link: usize) {
        let LaunchLink { program, id, .. } = self.links[link];
        self.on_program(program, move |world| {
            world.close(link);
            world.drive(program, move |it| it.copies.link_down(id));
        });
    }

    fn close(&mut self, link: usize) {
        if std::mem::take(&mut self.links[link].is_open) {
            self.carry(link, LinkWay::ToTheStore, move |world| {
                let LaunchLink { store, number, .. } = &mut world.links[link];
                if let Some(number) = number.take() {
                    world.stores.disconnect(world.now, *store, number);
                }
            });
        }
    }

    pub fn hang_up(&mut self, program: usize, id: StoreLinkId) {
        self.find_link(program, id).into_iter().for_each(|link| self.close(link));
    }

    pub fn hang_up_all(&mut self, program: usize) {
        for link in 0..self.links.len() {
            if self.links[link].program == program {
                self.close(link);
            }
        }
    }

    pub fn send_to_store(&mut self, program: usize, id: StoreLinkId, message: ToStore) {
        let link = self.find_link(program, id).expect("it was dialled");
        self.note_request(link, &message);
        if let (ToStore::Append(piece), Some(rate)) = (&message, self.link_bytes_per_s)
            && self.programs[program].host != self.links[link].store
        {
            let start = self.now.max(self.links[link].last[LinkWay::ToTheStore as usize]);
            self.links[link].hold_up(start + ms(1000) * piece.bytes.len() as u32 / rate);
        }
        self.carry(link, LinkWay::ToTheStore, move |world| {
            let LaunchLink { store, number: Some(number), .. } = world.links[link] else { return };
            log!(world, "program {program} to store {store}: {}", brief(&message));
            if let Some(forged) = world.forge_answer(store, &message) {
                world.answer(link, forged);
            }
            world.stores.request(world.now, store, number, message);
        });
    }

    fn answer(&mut self, link: usize, message: FromStore) {
        let LaunchLink { program, id, store, .. } = self.links[link];
        log!(self, "store {store} to program {program}: {}", brief(&message));
        self.note_answer(&message);
        self.carry(link, LinkWay::ToTheProgram, move |world| {
            if world.passes_between_releases(link, &message) {
                world.drive(program, move |it| it.copies.receive(id, message));
            }
        });
    }

    /// Carries all that the stores have sent.
    pub fn hear_stores(&mut self) {
        while let Some(output) = self.stores.next_output() {
            let find =
                |world: &Self, number| world.links.iter().rposition(|it| it.number == Some(number));
            match output {
                FleetOutput::Answer { store, link, message } => {
                    if let Some((link, message)) = find(self, link).zip(self.spoil(store, message))
                    {
                        self.answer(link, message);
                    }
                }
                FleetOutput::Closed { link, .. } => {
                    if let Some(link) = find(self, link) {
                        self.links[link].number = None;
                        self.carry(link, LinkWay::ToTheProgram, move |it| it.report_down(link));
                    }
                }
                FleetOutput::ReadHead { store, ticket, .. } => self.read_head(store, ticket),
            }
        }
    }
}

/// A message without its bytes.
fn brief(message: &impl std::fmt::Debug) -> String {
    format!("{message:?}").split(", bytes: b\"").next().unwrap_or_default().into()
}
