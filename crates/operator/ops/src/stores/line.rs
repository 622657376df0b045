//! Asking the stores of one *line*: a current group, and all that it has replaced.

use super::counting::{CopyCount, CopyLack, CountedHead, CountedStore, NamedGroup, OldReceipts};
use super::hosts::StoreHosts;
use super::plan::StorePlan;
use super::receipts::{self, MemberWord, TimedReport};
use super::visit::StoreVisit;
use crate::records::floor_records;
use crate::records::register::RegisteredCopies;
use crate::{MeshDir, in_parallel, unavailable};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tallyguard_copies::{CopyStatus, HeadPosition, Shortfall};
use tallyguard_protocol::group::{GroupId, StoreGroup};
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};
use tallyguard_protocol::record::Record;

/// A store that takes longer counts as down.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct LineVisits<'a> {
    plan: &'a StorePlan,
    /// The current one first.
    pub groups: Vec<&'a StoreGroup>,
    members: BTreeMap<PublicKey, LineMember>,
}

struct LineMember {
    listed_zone: Option<String>,
    is_leaving: bool,
    visit: Result<StoreVisit>,
    /// A store of release 0.7 does not.
    has_history: bool,
}

/// What one store has said of one volume.
#[derive(Clone)]
struct StoreWord {
    lacks: Option<CopyLack>,
    status: Option<CopyStatus>,
    receipts: Option<TimedReport>,
}

impl<'a> LineVisits<'a> {
    pub fn open(
        mesh: &MeshDir,
        plan: &'a StorePlan,
        current: &'a StoreGroup,
        timeout: Duration,
    ) -> Result<Self> {
        let (hosts, staying) = (StoreHosts::of(mesh)?, StoreHosts::staying(mesh)?);
        let (floors, timeout) =
            (floor_records::all_on_file(&mesh.path)?, timeout.min(STORE_TIMEOUT));
        let groups = Vec::from_iter(plan.line(current));
        let machines =
            BTreeSet::from_iter(groups.iter().flat_map(|it| it.machines()).map(|it| it.1));
        let members = in_parallel(machines, |machine| {
            let host = hosts.with_key(machine);
            let open = || {
                let host = host.ok_or_else(|| unavailable!("the config does not list it"))?;
                StoreVisit::open_if_believed(&mesh.authority, &floors, host, timeout)
            };
            let (visit, has_history) = open_and_probe(open);
            let listed_zone = host.map(|it| it.zone.clone());
            let is_leaving = staying.with_key(machine).is_none();
            (machine, LineMember { listed_zone, is_leaving, visit, has_history })
        });
        Ok(Self { plan, groups, members: members.into_iter().collect() })
    }

    /// What each store that answers believes of each of its volumes.
    pub fn list(&mut self) -> Vec<CopyStatus> {
        let lists = in_parallel(self.members.values_mut(), |it| it.ask(StoreVisit::volumes));
        lists.into_iter().flatten().flatten().collect()
    }

    /// Whether the config lists hosts of this group, and none of their stores has answered.
    pub fn is_silent(&self, group: &StoreGroup) -> bool {
        let members = || group.machines().map(|it| &self.members[&it.1]);
        members().any(|it| it.listed_zone.is_some()) && members().all(|it| it.visit.is_err())
    }

    pub fn count(
        &mut self,
        volumes: Vec<(RegisteredCopies, CountedHead)>,
    ) -> Result<Vec<CopyCount>> {
        let record = |head: &CountedHead| match *head {
            CountedHead::Live { record, .. } => Some(record),
            // A recovery may have lost its record.
            CountedHead::Unknown => Some(Record::UNBORN),
            _ => None,
        };
        let heads = volumes.iter().filter_map(|(it, head)| Some((it.id(), record(head)?)));
        let heads = Vec::from_iter(heads);
        let words = in_parallel(&mut self.members, |(machine, it)| (*machine, it.words_on(&heads)));
        let mut asked = 0..;
        let count = |(volume, head): (RegisteredCopies, CountedHead)| {
            let (group, named, stores) = (volume.copies.group, NamedGroup::Unknown, Vec::new());
            let (record, mut count) =
                (record(&head), CopyCount { volume, head, named, group, stores });
            if let Some(record) = record {
                let at = asked.next().expect("it is endless");
                let words = words.iter().map(|(machine, words)| (*machine, &words[at])).collect();
                self.fill_in(&mut count, record, &words)?;
            }
            Ok(count)
        };
        volumes.into_iter().map(count).collect()
    }

    fn fill_in(
        &self,
        count: &mut CopyCount,
        head: Record,
        words: &BTreeMap<PublicKey, &StoreWord>,
    ) -> Result<()> {
        if head.digest != Digest::EMPTY {
            count.named = self.named_group(words);
        }
        let group = match count.named {
            NamedGroup::Planned(id) => self.plan.group(id.number)?,
            NamedGroup::Unplanned(_) => return Ok(()),
            // A volume of another line is counted here only to see what its head names.
            _ => *self.groups.iter().find(|it| it.number == count.group).unwrap_or(&self.groups[0]),
        };
        let member_word = |(zone, machine)| MemberWord {
            zone,
            is_leaving: self.members[&machine].is_leaving,
            is_down: matches!(words[&machine].lacks, Some(CopyLack::Down(_))),
            report: words[&machine].receipts,
        };
        let verdicts = receipts::judge(&Vec::from_iter(group.machines().map(member_word)));
        let is_live = count.record().is_some();
        let store = |((zone, machine), receipts)| {
            let StoreWord { lacks, status, .. } = words[&machine].clone();
            CountedStore {
                machine,
                zone,
                listed_zone: self.members[&machine].listed_zone.clone(),
                lacks: lacks.or((!is_live).then_some(CopyLack::Says(Shortfall::Nothing))),
                status,
                // With no owner, no advance can land.
                receipts: if head.owner.is_some() { receipts } else { OldReceipts::Harmless },
            }
        };
        let stores = group.machines().zip(verdicts).map(store).collect();
        (count.group, count.stores) = (group.number, stores);
        Ok(())
    }

    /// The highest on which holders in two zones agree.
    fn named_group(&self, words: &BTreeMap<PublicKey, &StoreWord>) -> NamedGroup {
        let holders = words.iter().filter(|it| it.1.lacks.is_none());
        let reports =
            holders.filter_map(|(machine, it)| Some((*machine, it.status.as_ref()?.group)));
        let reports = Vec::from_iter(reports);
        let planned = |id: GroupId| {
            self.groups.iter().find(|it| it.number == id.number && it.hash() == id.hash)
        };
        let is_believed = |named: &Option<GroupId>| {
            let group = named.and_then(planned).unwrap_or(&self.groups[0]);
            let agreeing =
                reports.iter().filter(|it| it.1.map(|id| id.hash) == named.map(|id| id.hash));
            BTreeSet::from_iter(agreeing.filter_map(|it| group.zone_of(it.0))).len() >= 2
        };
        let believed = reports.iter().map(|it| it.1).filter(is_believed);
        match believed.max_by_key(|it| it.map(|id| (id.number, id.signer_serial))) {
            None => NamedGroup::Unknown,
            Some(None) => NamedGroup::None,
            Some(Some(id)) if planned(id).is_some() => NamedGroup::Planned(id),
            Some(Some(id)) => NamedGroup::Unplanned(id),
        }
    }
}

/// A link negotiates no version, and a store of 0.7 hangs up on the question about receipts. One that only
/// lost its link must not pass for such a store, so it is asked twice.
fn open_and_probe(open: impl Fn() -> Result<StoreVisit>) -> (Result<StoreVisit>, bool) {
    for _ in 0..2 {
        match open().map(|mut visit| (visit.receipts(Vec::new()), visit)) {
            Ok((Ok(_), visit)) => return (Ok(visit), true),
            Ok((Err(_), _)) => {}
            Err(why) => return (Err(why), false),
        }
    }
    (open(), false)
}

impl LineMember {
    /// After one failure, the store counts as down.
    fn ask<T>(&mut self, question: impl FnOnce(&mut StoreVisit) -> Result<T>) -> Option<T> {
        question(self.visit.as_mut().ok()?).map_err(|why| self.visit = Err(why)).ok()
    }

    /// In the order of `heads`.
    fn words_on(&mut self, heads: &[(VolumeId, Record)]) -> Vec<StoreWord> {
        let has_history = self.has_history;
        let words = self.ask(|visit| {
            let counts =
                visit.count(&Vec::from_iter(heads.iter().map(|it| (it.0, it.1.digest))))?;
            let position = |&(volume, Record { epoch, counter, .. }): &_| HeadPosition {
                volume,
                epoch,
                counter,
            };
            let asked = Instant::now();
            let reports = has_history.then(|| visit.receipts(heads.iter().map(position).collect()));
            let (mut reports, answered) =
                (reports.transpose()?.into_iter().flatten(), Instant::now());
            let word = |(lacks, status): (Option<Shortfall>, _)| StoreWord {
                lacks: lacks.map(CopyLack::Says),
                status,
                receipts: reports.next().map(|report| TimedReport { report, asked, answered }),
            };
            Ok(counts.into_iter().map(word).collect())
        });
        words.unwrap_or_else(|| {
            let lacks = self.visit.as_ref().err().map(|why| CopyLack::Down(format!("{why:#}")));
            vec![StoreWord { lacks, status: None, receipts: None }; heads.len()]
        })
    }
}
