//! Counting a volume's copies. It starts from the register and the cell's head, so a volume that every
//! store has forgotten shows none.
//!
//! The head names the volume's group. The register says only whom to ask first.

use super::hosts::{StoreHost, StoreHosts};
use super::plan::StorePlan;
use super::visit::StoreVisit;
use crate::records::exported::check_is_whole;
use crate::records::floor_records;
use crate::records::register::{Register, RegisteredCopies};
use crate::volumes::follow_all;
use crate::{MeshDir, in_parallel, invalid, unavailable};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_copies::{CopyStatus, FromStore, Shortfall, ToStore};
use tallyguard_protocol::group::{GroupId, StoreGroup, ZoneIndex};
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};
use tallyguard_protocol::order::MovingVolume;
use tallyguard_protocol::record::VolumeState;

/// A store that takes longer counts as down.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// Few enough that their heads are still fresh when the stores are asked.
const VOLUMES_AT_ONCE: usize = 64;

pub struct CopyCount {
    pub volume: RegisteredCopies,
    pub state: VolumeState,
    /// The number of the group that was asked.
    pub group: u32,
    /// The head names that group. Otherwise it names none or no store has it, and this is the one last signed.
    pub is_named: bool,
    /// Each member of that group. None is asked about a volume that is destroyed.
    pub stores: Vec<CountedStore>,
}

pub struct CountedStore {
    pub machine: PublicKey,
    pub zone: ZoneIndex,
    /// Why it does not hold the head, if it does not.
    pub lacks: Option<String>,
    /// Its files prove a later ack than the mesh has.
    pub is_frozen: bool,
    pub status: Option<CopyStatus>,
}

impl CopyCount {
    pub fn is_live(&self) -> bool {
        matches!(self.state, VolumeState::Live(_))
    }

    /// Whether a recovery has lost its whole record.
    pub fn is_lost(&self) -> bool {
        self.state == VolumeState::Unknown && self.stores.iter().any(|store| store.is_frozen)
    }

    /// The group that the head names, as a store that has checked the head's record says.
    fn named_group(&self) -> Option<GroupId> {
        self.holders().filter_map(|store| store.status.as_ref()?.group).max()
    }

    pub fn holders(&self) -> impl Iterator<Item = &CountedStore> {
        self.stores.iter().filter(|store| store.lacks.is_none())
    }

    /// In how many zones the head is held, by other machines than these.
    pub fn zones_without(&self, machines: &[PublicKey]) -> usize {
        let others = self.holders().filter(|store| !machines.contains(&store.machine));
        BTreeSet::from_iter(others.map(|store| store.zone)).len()
    }

    /// The machine of the owner that is linked to its stores.
    pub fn owner(&self) -> Option<PublicKey> {
        self.holders().find_map(|store| store.status.as_ref()?.owner)
    }
}

/// The register's entry for a volume that must have copies.
pub fn registered_with_copies(mesh: &MeshDir, name: &str) -> Result<RegisteredCopies> {
    let (_, entry) = crate::volumes::registered(mesh, &[name.into()])?.remove(0);
    let copies = entry.copies.ok_or_else(|| {
        invalid!(
            "volume {name:?} has one copy, which is wherever its --disk is, or has been retired"
        )
    })?;
    Ok(RegisteredCopies { name: name.into(), home: entry.home, copies })
}

/// The volumes that any of these machines may keep, by their present group or by one that it replaced.
pub fn kept_by(mesh: &MeshDir, machines: &[PublicKey]) -> Result<Vec<RegisteredCopies>> {
    check_is_whole(&mesh.path)?;
    let plan = StorePlan::read(&mesh.path)?;
    let has_one = |group: &&StoreGroup| machines.iter().any(|&it| group.zone_of(it).is_some());
    let latest = plan.all().filter(has_one).map(|group| Ok(plan.latest(group.number)?.number));
    let latest = latest.collect::<Result<BTreeSet<_>>>()?;
    let mut kept = Vec::new();
    for volume in Register::read(&mesh.path)?.with_copies()? {
        let is_kept = latest.contains(&plan.latest(volume.copies.group)?.number);
        kept.extend(is_kept.then_some(volume));
    }
    Ok(kept)
}

/// In the order of their names.
pub fn count(
    mesh: &MeshDir,
    volumes: Vec<RegisteredCopies>,
    timeout: Duration,
) -> Result<Vec<CopyCount>> {
    count_by(mesh, &StorePlan::read(&mesh.path)?, volumes, timeout)
}

pub(crate) fn count_by(
    mesh: &MeshDir,
    plan: &StorePlan,
    volumes: Vec<RegisteredCopies>,
    timeout: Duration,
) -> Result<Vec<CopyCount>> {
    let signed = volumes.into_iter().map(|it| (it.copies.group, it)).collect();
    let mut counts = count_in(mesh, plan, signed, timeout)?;
    let elsewhere = counts.extract_if(.., |it| !it.is_named && it.named_group().is_some());
    let elsewhere = elsewhere.filter_map(|it| Some((it.named_group()?, it.volume)));
    let planned = |(id, volume): (GroupId, RegisteredCopies)| match plan.group(id.number) {
        Ok(group) if group.hash() == id.hash => Ok((id.number, volume)),
        _ => Err(invalid!(
            "volume {:?} is kept by a group {} that this mesh directory has not planned; merge in \
             the one that has",
            volume.name,
            id.number
        )),
    };
    let elsewhere = elsewhere.map(planned).collect::<Result<_>>()?;
    counts.extend(count_in(mesh, plan, elsewhere, timeout)?);
    counts.sort_by(|one, other| one.volume.name.cmp(&other.volume.name));
    Ok(counts)
}

/// Each volume comes with the number of the group to ask.
fn count_in(
    mesh: &MeshDir,
    plan: &StorePlan,
    mut volumes: Vec<(u32, RegisteredCopies)>,
    timeout: Duration,
) -> Result<Vec<CopyCount>> {
    if volumes.is_empty() {
        return Ok(Vec::new());
    }
    volumes.sort_by_key(|it| it.0);
    let (hosts, mut counts) = (StoreHosts::of(mesh)?, Vec::new());
    let floors = floor_records::all_on_file(&mesh.path)?;
    for of_a_group in volumes.chunk_by(|one, other| one.0 == other.0) {
        let group = plan.group(of_a_group[0].0)?;
        let open = |(zone, machine)| {
            let unlisted = || unavailable!("the config does not list it");
            let open = |host: &StoreHost| {
                StoreVisit::open_if_believed(
                    &mesh.authority,
                    &floors,
                    host,
                    timeout.min(STORE_TIMEOUT),
                )
            };
            (zone, machine, hosts.with_key(machine).ok_or_else(unlisted).and_then(open))
        };
        let mut visits = in_parallel(group.machines(), open);
        for batch in of_a_group.chunks(VOLUMES_AT_ONCE) {
            counts.extend(count_batch(mesh, (group, batch), &mut visits, timeout)?);
        }
    }
    Ok(counts)
}

type MemberVisit = (ZoneIndex, PublicKey, Result<StoreVisit>);
type CountAnswers = BTreeMap<VolumeId, (Option<Shortfall>, Option<CopyStatus>)>;

fn count_batch(
    mesh: &MeshDir,
    (group, volumes): (&StoreGroup, &[(u32, RegisteredCopies)]),
    visits: &mut [MemberVisit],
    timeout: Duration,
) -> Result<Vec<CopyCount>> {
    let start = |(_, it): &(u32, RegisteredCopies)| {
        (MovingVolume { born_in: it.home.born_in, name: it.name.clone() }, it.home.kept_by)
    };
    let starts = Vec::from_iter(volumes.iter().map(start));
    let mut counts = Vec::new();
    for ((_, volume), (name, found)) in
        volumes.iter().zip(follow_all(mesh, &starts, None, timeout)?)
    {
        let state = found.unless_in_transit(name)?.volume_state;
        let (volume, group) = (volume.clone(), group.number);
        counts.push(CopyCount { volume, state, group, is_named: false, stores: Vec::new() });
    }
    let head = |count: &CopyCount| match count.state {
        VolumeState::Live(record) => Some((count.volume.id(), record.digest)),
        // A recovery may have lost its record.
        VolumeState::Unknown => Some((count.volume.id(), Digest::EMPTY)),
        _ => None,
    };
    let heads = Vec::from_iter(counts.iter().filter_map(head));
    let answers = in_parallel(&mut *visits, |(.., visit)| {
        let mut answers = CountAnswers::new();
        if let Ok(open) = visit
            && let Err(why) = ask(open, &heads, &mut answers)
        {
            *visit = Err(why);
        }
        answers
    });
    for (&mut (zone, machine, ref visit), mut answers) in visits.iter_mut().zip(answers) {
        for count in counts.iter_mut().filter(|count| head(count).is_some()) {
            let answer = answers.remove(&count.volume.id());
            let is_frozen = answer.as_ref().is_some_and(|it| it.0 == Some(Shortfall::Frozen));
            let (lacks, status) = match (answer, visit) {
                (Some((None, status)), _) if !count.is_live() => {
                    (Some(Shortfall::Nothing.to_string()), status)
                }
                (Some((lacks, status)), _) => (lacks.map(|why| why.to_string()), status),
                (None, Err(why)) => (Some(format!("it is down: {why:#}")), None),
                (None, Ok(_)) => (Some("it answered about another volume".into()), None),
            };
            count.stores.push(CountedStore { machine, zone, lacks, is_frozen, status });
        }
    }
    for count in &mut counts {
        count.is_named = count.named_group().is_some_and(|id| id.hash == group.hash());
    }
    Ok(counts)
}

fn ask(
    visit: &mut StoreVisit,
    heads: &[(VolumeId, Digest)],
    answers: &mut CountAnswers,
) -> Result<()> {
    heads.iter().for_each(|&(volume, head)| visit.send(&ToStore::Count { volume, head }));
    for _ in heads {
        match visit.receive()? {
            FromStore::Counted { volume, lacks, status } => answers.insert(volume, (lacks, status)),
            _ => return Err(unavailable!("it answered another question")),
        };
    }
    Ok(())
}
