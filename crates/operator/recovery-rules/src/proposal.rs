//! A charter on its way round the root holders.

use crate::error::SuccessionError;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Deref;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Cargo, Charter, LogDamage, LogPart, LogReport, LoggedFloors, Offer, ReadLog, ReportedOffer,
    damage_to, final_logs_suffice, floors_in_logs, is_final, redraft,
};
use tallyguard_protocol::ids::{MachineTag, MemberId, PublicKey, SeatId};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;

/// A charter for the roots to sign, with all that an offline signer needs to check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub charter: Charter,
    pub offers: Vec<EnclaveSigned<Offer>>,
    /// In a recovery, the charter that this one succeeds.
    pub succeeds: Option<Charter>,
    /// In a recovery, one for each offer, in the same order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reports: Vec<Signed<LogReport>>,
    /// What the successor needs of the logs on the seats that the plan leaves out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub carried: Vec<Signed<LogPart>>,
    /// The seats that it leaves out, and that offered logs which it could not get.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<SeatId>,
    /// The machines whose own logs are believed, which show that their revocations never committed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cleared: BTreeSet<MachineTag>,
    /// What release 0.3 had in place of the reports.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    logged_floors: Vec<Signed<LoggedFloors>>,
}

/// A proposal that has passed [`Proposal::check`]. It may lack signatures.
#[derive(Debug, Clone, Copy)]
pub struct CheckedProposal<'a>(&'a Proposal);

impl Proposal {
    /// It has no reports yet, and carries no logs.
    pub fn new(
        charter: Charter,
        offers: Vec<EnclaveSigned<Offer>>,
        succeeds: Option<Charter>,
    ) -> Self {
        let (reports, carried, withheld, cleared, logged_floors) = Default::default();
        Self { charter, offers, succeeds, reports, carried, withheld, cleared, logged_floors }
    }

    /// No holder signs such a plan, since the nodes of those releases gave every plan the same key.
    pub fn is_plan_of_earlier_release(&self) -> bool {
        self.charter.is_plan_without_safeguards()
            || (self.succeeds.is_some() && self.reports.is_empty())
    }

    /// Whether the successor gets that node's logs from here, and not over a peer link.
    pub fn carries_logs_of(&self, reader: MemberId) -> bool {
        self.carried.iter().any(|part| part.unverified().reader == reader)
    }

    /// Checks that the charter is the one that the attested offers lead to.
    pub fn check(&self) -> Result<CheckedProposal<'_>, SuccessionError> {
        self.check_offers()?;
        if self.succeeds.is_some() && !self.is_plan_of_earlier_release() {
            self.check_carried()?;
        }
        Ok(CheckedProposal(self))
    }

    pub(crate) fn check_offers(&self) -> Result<(), SuccessionError> {
        let id = self.charter.matching_certificate()?.id();
        if redraft(&self.charter, self.succeeds.as_ref(), &self.offers)?.id() != id {
            return Err(SuccessionError::NotAsOffered);
        }
        if self.succeeds.is_some() && !self.is_plan_of_earlier_release() {
            self.check_logged_floors()?;
        }
        Ok(())
    }

    /// The floors that a plan has from its logs, whatever the mesh directory added.
    pub fn floors_in_logs(&self) -> Result<FloorLevels, SuccessionError> {
        let mut reported = Vec::new();
        for (at, offer) in self.offers.iter().enumerate() {
            let report = self.reports.get(at).ok_or(SuccessionError::LacksLoggedFloors)?;
            let report = report.verify(offer.token.unverified().key.signing)?;
            reported.push(ReportedOffer { offer, report });
        }
        Ok(floors_in_logs(&reported, &self.cleared))
    }

    pub(crate) fn read_logs(&self) -> Vec<ReadLog<'_>> {
        let reported = self.offers.iter().zip(&self.reports);
        Vec::from_iter(reported.flat_map(|(offer, report)| {
            ReportedOffer { offer, report: report.unverified() }.read_logs()
        }))
    }

    /// The members that are proven to have stopped for good, and whose whole logs were read.
    pub fn final_members(&self) -> BTreeSet<MemberId> {
        let all = self.read_logs();
        let proven = all.iter().filter(|&&log| is_final(log, &all));
        proven.map(|(it, _)| it.log.position.member).collect()
    }

    /// Whether those members alone show that no ack is missing, and that the old cell cannot serve.
    pub fn is_proven(&self) -> bool {
        let suffice = |old: &Charter| final_logs_suffice(&self.read_logs(), &old.vacant_members());
        !self.is_plan_of_earlier_release() && self.succeeds.as_ref().is_some_and(suffice)
    }

    /// The logs that are only a first part, each as its member and the machine that read it.
    pub fn damaged_logs(&self) -> Vec<(MemberId, PublicKey, LogDamage)> {
        let all = self.read_logs();
        let damage = |&it: &_| Some((it, damage_to(it, &all)?));
        let name = |((it, _), damage): (ReadLog, _)| (it.log.position.member, it.machine, damage);
        all.iter().filter_map(damage).map(name).collect()
    }

    fn check_logged_floors(&self) -> Result<(), SuccessionError> {
        match self.charter.floors().cover(&self.floors_in_logs()?) {
            true => Ok(()),
            false => Err(SuccessionError::LacksLoggedFloors),
        }
    }

    fn check_carried(&self) -> Result<(), SuccessionError> {
        let mut cargoes = self.charter.cargoes(&self.offers).into_iter();
        match cargoes.all(|(offer, cargo)| is_whole(&self.carried, offer, cargo)) {
            true => Ok(()),
            false => Err(SuccessionError::LacksCarriedLogs),
        }
    }
}

/// Whether `parts` has all of one cargo from the node that made `offer`, signed and in order.
pub(crate) fn is_whole(
    parts: &[Signed<LogPart>],
    offer: &EnclaveSigned<Offer>,
    cargo: Cargo,
) -> bool {
    let key = offer.token.unverified().key.signing;
    let parts = Vec::from_iter(parts_of(parts, offer, cargo));
    let fits = |(number, part): (u32, &&Signed<LogPart>)| {
        part.verify(key).is_ok_and(|it| it.number == number && it.count as usize == parts.len())
    };
    !parts.is_empty() && (0..).zip(&parts).all(fits)
}

pub(crate) fn parts_of<'a>(
    parts: &'a [Signed<LogPart>],
    offer: &EnclaveSigned<Offer>,
    cargo: Cargo,
) -> impl Iterator<Item = &'a Signed<LogPart>> + use<'a> {
    let name = (offer.token.unverified().key.member_id(), cargo);
    parts.iter().filter(move |it| (it.unverified().reader, it.unverified().cargo) == name)
}

impl Deref for CheckedProposal<'_> {
    type Target = Proposal;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}
