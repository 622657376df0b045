//! The disk over stores as a state machine: no socket, clock or randomness.

use super::appends::{AppendQuorums, NewAppend};
use super::blocks::BlockReads;
use super::boot_files::CheckedFiles;
use super::links::{BlockTicket, CopiesOutput, GroupLinks, LinkUse, StoreLinkId};
use super::presence::OwnerPresence;
use super::search::HeadSearch;
use super::space::SignedSpace;
use super::takeover_rule::TakeoverRule;
use crate::disk::{DiskOp, DiskReply, Ends, FileName, Lane, News};
use crate::instance::StoresWord;
use crate::{Error, Stall};
use tallyguard_copies::{FromStore, LinkRefusal, ToStore};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Hash, PublicKey};

/// One launch's side of its volume's stores.
///
/// After [`Self::new`], and any call that takes `&mut self`, carry out what [`Self::next_output`] yields.
pub struct CopiesCore {
    links: GroupLinks,
    role: LaunchRole,
    appends: AppendQuorums,
    blocks: BlockReads,
    space: SignedSpace,
}

enum LaunchRole {
    Booting(Box<BootAmongStores>),
    Owning(OwnerPresence),
    Ended,
}

#[derive(Default)]
struct BootAmongStores {
    files: CheckedFiles,
    /// The listing that is outstanding.
    search: Option<HeadSearch>,
    /// Only a standby has one.
    takeover: Option<TakeoverRule>,
    /// It is an owner that a recovery has left with no claim.
    is_renewing: bool,
}

impl CopiesCore {
    /// Starts to dial the volume's group, from a launch on `own_machine`.
    pub fn new(volume: &CopiedVolume, own_machine: PublicKey) -> Self {
        Self {
            links: GroupLinks::new(volume, own_machine),
            role: LaunchRole::Booting(Box::default()),
            appends: AppendQuorums::default(),
            blocks: BlockReads::default(),
            space: SignedSpace::new(volume.space()),
        }
    }

    /// The next thing for the driver to do, if there is one.
    pub fn next_output(&mut self) -> Option<CopiesOutput> {
        self.links.outputs.pop_front()
    }

    /// The next output, if that is a message for `link`.
    pub(super) fn next_message_on(&mut self, link: StoreLinkId) -> Option<ToStore> {
        match self.links.outputs.pop_front()? {
            CopiesOutput::Send(to, message) if to == link => return Some(message),
            other => self.links.outputs.push_front(other),
        }
        None
    }

    /// See [`Disk::room`](crate::Disk::room).
    pub fn room(&self) -> u64 {
        self.space.room()
    }

    /// See [`Disk::submit`](crate::Disk::submit).
    pub fn submit(&mut self, lane: Lane, op: DiskOp) {
        let links = &mut self.links;
        let result = match (op, &mut self.role) {
            (_, LaunchRole::Ended) => return,
            (DiskOp::List { head, is_recovered }, LaunchRole::Booting(boot)) => {
                boot.takeover.iter_mut().for_each(TakeoverRule::begin_search);
                boot.search = Some(HeadSearch::start(head, is_recovered, &mut boot.files, links));
                return self.drive();
            }
            // No other volume shares a store's directory.
            (DiskOp::List { .. }, _) => Ok(DiskReply::Files(Vec::new())),
            (DiskOp::Read { file, offset, length }, LaunchRole::Booting(boot)) => {
                Ok(DiskReply::Bytes(boot.files.read(file, offset, length)))
            }
            (DiskOp::Append { file, offset, bytes, ends }, LaunchRole::Owning(presence)) => {
                match self.space.grow(file, bytes.len() as u64) {
                    Ok(reply) => {
                        if let Ends::State(digest) = ends {
                            presence.stand_ins.note_record(digest);
                        }
                        links.set_fit(presence.is_fit(links));
                        let bytes = bytes.into();
                        let append = NewAppend { lane, file, offset, bytes, ends, reply };
                        return self.appends.submit(append, links);
                    }
                    full => full,
                }
            }
            (DiskOp::Append { .. }, LaunchRole::Booting(boot)) if boot.is_renewing => {
                Ok(DiskReply::Damaged)
            }
            (op @ (DiskOp::Read { .. } | DiskOp::Append { .. }), _) => {
                unreachable!("only a boot reads, and only an owner appends: {op:?}")
            }
            (DiskOp::Remove(files), _) => {
                self.space.release(&files);
                self.appends.forget(&files, links);
                Ok(DiskReply::Done)
            }
            // The stores sync, check, mend and delete by themselves.
            _ => Ok(DiskReply::Done),
        };
        links.outputs.push_back(CopiesOutput::Done(lane, result));
    }

    /// See [`Disk::note`](crate::Disk::note). It can end an append, but only after a recovery or if writes have begun to wait.
    pub fn note(&mut self, news: News) {
        let links = &mut self.links;
        match (news, &mut self.role) {
            (News::Acked(digest), role) => {
                links.acked = Some(digest);
                if let LaunchRole::Owning(presence) = role {
                    presence.note_ack();
                }
            }
            (News::StandsBy { epoch }, LaunchRole::Booting(boot)) => {
                boot.files = CheckedFiles::default();
                boot.takeover.get_or_insert_default().stand_by(epoch, links);
            }
            (News::Challenges(challenge), LaunchRole::Booting(boot)) => {
                boot.takeover.get_or_insert_default().challenge(challenge, links);
            }
            (News::Recovered, LaunchRole::Owning(_)) => {
                std::mem::take(&mut self.appends).give_up(links);
                let boot = BootAmongStores { is_renewing: true, ..Default::default() };
                self.role = LaunchRole::Booting(Box::new(boot));
                // A store answers questions only on a link that has told of no claim.
                self.links.each().into_iter().for_each(|link| self.hang_up(link));
            }
            (News::Claimed { epoch }, LaunchRole::Booting(boot)) => {
                if !boot.is_renewing {
                    self.space.inherit(boot.files.whole().expect("a claim follows a listing"));
                }
                links.each().into_iter().for_each(|it| links.send(it, ToStore::Claimed { epoch }));
                self.role = LaunchRole::Owning(OwnerPresence::new(epoch, links));
            }
            (News::WritesWait(writes_wait), _) => {
                self.appends.writes_wait = writes_wait;
                self.drive();
            }
            (News::MeshIsSilent(is_silent), LaunchRole::Owning(presence)) => {
                presence.note_silence(is_silent, links);
                links.set_fit(presence.is_fit(links));
            }
            (News::Ended, role) => {
                if matches!(role, LaunchRole::Owning(_)) {
                    links.tell(links.all(), &ToStore::Leaving { acked: links.acked });
                }
                links.hang_up_all();
                self.blocks.end_all(links);
                (self.role, self.appends) = (LaunchRole::Ended, AppendQuorums::default());
            }
            _ => {}
        }
    }

    /// Starts to read part of a segment. It goes on asking until it has the right bytes, or is given up.
    pub fn read_block(
        &mut self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> BlockTicket {
        let range = offset.into()..u64::from(offset) + u64::from(length);
        let ticket = self.blocks.start(file, range, hash, &mut self.links);
        if matches!(self.role, LaunchRole::Ended) {
            self.blocks.end_all(&mut self.links);
        }
        ticket
    }

    /// Asks one more store for a block that is slow to come.
    pub fn hedge(&mut self, ticket: BlockTicket) {
        self.blocks.hedge(ticket, &mut self.links);
    }

    /// Stops waiting for a block, and returns the error for its reader. That is `TimedOut`, unless every
    /// store has given wrong bytes or none.
    pub fn give_up(&mut self, ticket: BlockTicket) -> std::io::Error {
        self.blocks.give_up(ticket, &self.links)
    }

    /// The store at the far end of a link that was dialled has proved itself.
    pub fn link_up(&mut self, link: StoreLinkId) {
        let links = &mut self.links;
        if !links.note_up(link) {
            return;
        }
        match &self.role {
            LaunchRole::Booting(boot) if link.purpose == LinkUse::Main => {
                boot.search.iter().for_each(|search| search.link_up(link, links));
                boot.takeover.iter().for_each(|rule| rule.link_up(link, links));
            }
            LaunchRole::Owning(presence) => {
                links.send(link, ToStore::Claimed { epoch: presence.epoch });
                if links.member(link.store).is_holder {
                    self.appends.resend(link.store, link.purpose, links);
                }
            }
            _ => {}
        }
        self.drive();
    }

    /// A link has broken, or could not be made.
    pub fn link_down(&mut self, link: StoreLinkId) {
        self.forget_link(link);
        self.drive();
    }

    fn forget_link(&mut self, link: StoreLinkId) {
        if !self.links.note_down(link) {
            return;
        }
        self.appends.link_down(link);
        self.blocks.link_down(link);
        match &mut self.role {
            _ if link.purpose == LinkUse::Bulk => {}
            LaunchRole::Booting(boot) => {
                boot.search.iter_mut().for_each(|search| search.link_down(link));
                boot.takeover.iter_mut().for_each(|it| it.link_down(link.store, &mut self.links));
            }
            LaunchRole::Owning(presence) => {
                presence.stand_ins.link_down(link.store);
                presence.rounds.link_down(link.store);
                presence.defend(&mut self.links);
            }
            LaunchRole::Ended => {}
        }
    }

    fn hang_up(&mut self, link: StoreLinkId) {
        self.links.outputs.push_back(CopiesOutput::HangUp(link));
        self.forget_link(link);
    }

    /// Takes a message that came on `link`.
    pub fn receive(&mut self, link: StoreLinkId, message: FromStore) {
        let (links, store) = (&mut self.links, link.store);
        if !links.is_up(link) {
            return;
        }
        if let (LaunchRole::Owning(presence), LinkUse::Main) = (&mut self.role, link.purpose) {
            presence.stand_ins.hear(store, &message, self.space.used(), links);
            presence.rounds.hear(store);
        }
        match &mut self.role {
            LaunchRole::Booting(boot) => {
                boot.takeover.iter_mut().for_each(|it| it.note_answer(store))
            }
            LaunchRole::Owning(presence) => presence.silences.hear(link),
            LaunchRole::Ended => {}
        }
        match (message, &mut self.role) {
            (FromStore::Refused(why), _) => {
                if matches!(why, LinkRefusal::NotOwner | LinkRefusal::Destroyed) {
                    links.outputs.push_back(CopiesOutput::Word(StoresWord::AskTheMesh));
                }
                links.note_refusal(link, why);
                if links.span_two_zones(
                    links.those(|it| it.refusal == Some(LinkRefusal::GroupIsReplaced)),
                ) {
                    links.outputs.push_back(CopiesOutput::Word(StoresWord::GroupIsReplaced));
                }
                self.hang_up(link);
            }
            (FromStore::Bytes { id, mut bytes }, role) => {
                links.note_read_answered(link, id);
                if let LaunchRole::Booting(boot) = role
                    && let Some(search) = &mut boot.search
                {
                    search.hear_bytes(link, id, &mut bytes, links);
                }
                self.blocks.hear_bytes(link, id, &mut bytes, links);
            }
            (FromStore::Vacancy(word), LaunchRole::Booting(boot)) => {
                links.note_service(store);
                boot.takeover.iter_mut().for_each(|it| it.hear(store, word, links));
            }
            (FromStore::Keeps { is_holder: true }, LaunchRole::Booting(boot)) => {
                links.member_mut(store).is_holder |= link.purpose == LinkUse::Main;
                boot.takeover.iter_mut().for_each(|it| it.watch_the_holders(links));
            }
            (message, LaunchRole::Booting(boot)) => {
                boot.search.iter_mut().for_each(|search| search.hear(store, &message));
            }
            (FromStore::Keeps { is_holder: true }, LaunchRole::Owning(_)) => {
                if link.purpose == LinkUse::Main
                    && !std::mem::replace(&mut links.member_mut(store).is_holder, true)
                {
                    self.appends.resend(store, LinkUse::Main, links);
                    self.appends.resend(store, LinkUse::Bulk, links);
                }
            }
            (FromStore::Missed, LaunchRole::Owning(presence)) => presence.note_miss(store, links),
            (message, LaunchRole::Owning(_)) => {
                if matches!(message, FromStore::Receipt { .. }) {
                    links.note_service(store);
                }
                self.appends.hear(link, &message, links);
            }
            (_, LaunchRole::Ended) => {}
        }
        self.drive();
    }

    /// Lets one [`BEAT_INTERVAL`](super::BEAT_INTERVAL) pass.
    pub fn tick(&mut self) {
        let links = &mut self.links;
        match &mut self.role {
            LaunchRole::Booting(boot) => {
                if boot.search.as_mut().is_some_and(HeadSearch::tick) {
                    links.outputs.push_back(CopiesOutput::Word(StoresWord::Fetching));
                }
                let search = boot.search.as_ref();
                let is_in_vain = boot.takeover.as_mut().is_some_and(|it| it.tick(search, links));
                let contested = is_in_vain.then_some(Error::Unavailable(Stall::Contested));
                if let Some(failure) = search.and_then(|it| it.failure(links)).or(contested) {
                    boot.search = None;
                    let lacking = Ok(DiskReply::Lacking(failure));
                    links.outputs.push_back(CopiesOutput::Done(Lane::Main, lacking));
                }
            }
            LaunchRole::Owning(presence) => {
                presence.tick(links);
                presence.stand_ins.tick(self.space.used(), links);
                let deaf = presence.silences.tick(self.appends.awaited_links(links), links);
                deaf.into_iter().for_each(|link| self.hang_up(link));
            }
            LaunchRole::Ended => return,
        }
        self.links.tick();
        self.appends.tick(&mut self.links);
        self.blocks.tick();
        self.appends.links_to_restart(&mut self.links).into_iter().for_each(|it| self.hang_up(it));
        self.drive();
    }

    fn drive(&mut self) {
        if let LaunchRole::Owning(presence) = &self.role {
            self.links.set_fit(presence.is_fit(&self.links));
        }
        if let LaunchRole::Booting(boot) = &mut self.role
            && let (Some(search), Some(rule)) = (&mut boot.search, &mut boot.takeover)
        {
            search.is_held = !rule.permits(search, &mut self.links);
        }
        if let LaunchRole::Booting(boot) = &mut self.role
            && let Some(search) = &mut boot.search
            && let Some(reply) = search.drive(&mut boot.files, &mut self.links)
        {
            // One zone's word must not keep a full volume from the launch that would delete.
            let was_raised = self.links.span_two_zones(search.with_more_space);
            let word = StoresWord::Space { own: self.space.quota(), was_raised };
            self.links.outputs.push_back(CopiesOutput::Word(word));
            boot.search = None;
            let needs = boot.files.whole().filter(|_| !boot.is_renewing);
            let outgrown = needs.and_then(|it| self.space.check(it).err());
            let reply = outgrown.map_or(reply, DiskReply::Lacking);
            self.links.outputs.push_back(CopiesOutput::Done(Lane::Main, Ok(reply)));
        }
        if self.appends.settle(&mut self.links) {
            while let Some(link) = self.appends.lagging_link(&mut self.links) {
                self.hang_up(link);
            }
        }
        self.blocks.drive(&mut self.links);
    }
}
