//! The three documents that root keys sign, and what each signature vouches for.

use crate::document::{Document, create_file, format_of};
use crate::founding::Proposal;
use crate::invalid;
use crate::keys::ForRoots;
use anyhow::Result;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use tallyguard_protocol::authority::{Authority, Delegation};
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::founding::{LastOrder, PlanDetail, Recovery};
use tallyguard_protocol::ids::{Hash, PublicKey, Signature};
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::order::Halt;
use tallyguard_protocol::signed::Statement;

pub enum RootDocument {
    Delegation(ForRoots<Delegation>),
    Halt(ForRoots<Halt>),
    Proposal(Box<Proposal>),
}

impl RootDocument {
    /// Needs nothing but the file, so it works offline. A proposal is checked against its offers.
    pub fn load(path: &Path) -> Result<Self> {
        match format_of(path)?.as_str() {
            ForRoots::<Delegation>::FORMAT => Document::load(path).map(Self::Delegation),
            ForRoots::<Halt>::FORMAT => Document::load(path).map(Self::Halt),
            Proposal::FORMAT => {
                let proposal = Proposal::load(path)?;
                proposal.check().map(|()| Self::Proposal(Box::new(proposal)))
            }
            other => Err(invalid!("{path:?} holds a {other:?}, which root keys do not sign")),
        }
    }

    pub fn authority(&self) -> &Authority {
        match self {
            Self::Delegation(document) => &document.authority,
            Self::Halt(document) => &document.authority,
            Self::Proposal(proposal) => &proposal.charter.body.rules.authority,
        }
    }

    /// How many of the roots have signed.
    pub fn signatures(&self) -> usize {
        let roots = &self.authority().roots;
        match self {
            Self::Delegation(document) => document.statement.count_signers(roots),
            Self::Halt(document) => document.statement.count_signers(roots),
            Self::Proposal(proposal) => proposal.charter.certificate.count_signers(roots),
        }
    }

    /// Adds a signature, in memory.
    pub fn sign(&mut self, key: &SigningKey) -> Result<()> {
        self.check_is_signable()?;
        if !self.authority().roots.contains(&key.public()) {
            return Err(invalid!("key {:.16} is not one of this document's roots", key.public()));
        }
        match self {
            Self::Delegation(document) => document.statement.sign(key),
            Self::Halt(document) => document.statement.sign(key),
            Self::Proposal(proposal) => proposal.charter.certificate.sign(key),
        }
        Ok(())
    }

    /// The 32 bytes that a root signs, with plain Ed25519.
    pub fn message(&self) -> Result<Hash> {
        self.check_is_signable()?;
        Ok(match self {
            Self::Delegation(document) => document.statement.unverified().hash(),
            Self::Halt(document) => document.statement.unverified().hash(),
            Self::Proposal(proposal) => proposal.charter.certificate.unverified().hash(),
        })
    }

    /// Writes [`Self::message`] to a new file, for an outside signer.
    pub fn write_message(&self, path: &Path) -> Result<()> {
        create_file(path, &self.message()?.0, false)
    }

    /// Adds the outside signer's signature at `path`, in memory, and says which root made it.
    pub fn attach(&mut self, path: &Path) -> Result<PublicKey> {
        self.check_is_signable()?;
        let (signature, roots) = (read_signature(path)?, self.authority().roots.clone());
        let root = match self {
            Self::Delegation(document) => document.statement.attach(signature, &roots),
            Self::Halt(document) => document.statement.attach(signature, &roots),
            Self::Proposal(proposal) => proposal.charter.certificate.attach(signature, &roots),
        };
        root.ok_or_else(|| {
            invalid!(
                "{path:?} is no root's signature of this document. Sign the file that `root \
                 request` wrote for it, with plain Ed25519 and no hash before it"
            )
        })
    }

    fn check_is_signable(&self) -> Result<()> {
        match self {
            Self::Proposal(proposal) => proposal.check_release(),
            Self::Delegation(document) => document.check_names_its_mesh(),
            Self::Halt(_) => Ok(()),
        }
    }

    pub fn replace(&self, path: &Path) -> Result<()> {
        match self {
            Self::Delegation(document) => document.replace(path),
            Self::Halt(document) => document.replace(path),
            Self::Proposal(proposal) => proposal.replace(path),
        }
    }

    /// All that a holder of a root key should read before signing.
    pub fn describe(&self) -> String {
        match self {
            Self::Delegation(document) => describe_delegation(document.statement.unverified()),
            Self::Halt(document) => format!(
                "An order to halt the cell {}.\n\
                 Every node of it that still runs writes out its memory and stops. The order never \
                 expires, and only a recovery opens the cell again.",
                document.statement.unverified().cell
            ),
            Self::Proposal(proposal) => describe_proposal(proposal),
        }
    }
}

fn read_signature(path: &Path) -> Result<Signature> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(65).read_to_end(&mut bytes));
    read.map_err(|error| invalid!("cannot read {path:?}: {error}"))?;
    bytes.try_into().map(Signature).map_err(|_| {
        invalid!("{path:?} is not a raw Ed25519 signature of 64 bytes; decode any hex or base64")
    })
}

fn describe_delegation(Delegation { key, serial, limits, mesh }: &Delegation) -> String {
    let mut lines = vec![format!("A delegation to the signing key {key}, with serial {serial}.")];
    lines.push(match mesh {
        Some(mesh) => format!("It holds only in the mesh with the fingerprint {mesh}."),
        None => {
            "It names no mesh, so it holds in every mesh of 0.1 or 0.2 with these roots.".into()
        }
    });
    match limits {
        None => lines.push(
            "Whoever holds that key can sign any program or node for any volume, and give any order."
                .into(),
        ),
        Some(limits) => {
            lines.push(format!("It is limited to {limits}."));
            lines.push(
                "Whoever holds that key can read and change those volumes. It signs no node and \
                 activates no cell."
                    .into(),
            );
            let wide = limits.orders.iter().filter(|kind| kind.affects_the_whole_cell());
            lines.extend(wide.map(|kind| {
                format!("Its {} orders can affect other volumes too.", kind.as_str())
            }));
        }
    }
    lines.push(format!("That lasts until a cell's signer floor is raised above {serial}."));
    lines.join("\n")
}

pub fn describe_proposal(proposal: &Proposal) -> String {
    let (certificate, body) = (proposal.charter.certificate.unverified(), &proposal.charter.body);
    let Authority { roots, threshold, platform_root, .. } = &body.rules.authority;
    let occasion = if body.recovery.is_some() { "The recovery of a cell" } else { "A new cell" };
    let recoverable = match body.rules.recovery {
        RecoveryRule::Forbidden => "forbidden for ever",
        RecoveryRule::Allowed => "allowed; programs follow a successor once it is activated",
        RecoveryRule::WithNewManifests => "allowed; programs need new manifests for a successor",
    };
    let mut lines = vec![
        format!("{occasion}."),
        format!("  mesh           {}", body.rules.authority.fingerprint()),
        format!("  identity       {}", certificate.id()),
        format!("  lineage        {}", certificate.lineage),
        format!("  generation     {}", certificate.generation),
        format!("  platform root  {platform_root}"),
        format!("  roots          {threshold} of these must sign"),
    ];
    lines.extend(roots.iter().map(|root| format!("                 {root}")));
    lines.push(format!("  recovery       {recoverable}"));
    if body.recovery.is_none() {
        lines.push(format!("Its seats, of which the first {} vote:", body.rules.voters));
        lines.extend(body.rules.seats.iter().map(|seat| {
            format!("  seat {} in zone {:?}, on machine {}", seat.id, seat.zone, seat.machine)
        }));
    }
    lines.push("The attested nodes that will start it:".into());
    lines.extend(proposal.offers.iter().map(|offer| {
        let node = offer.token.unverified();
        format!(
            "  member {} on machine {:.16}: image {}, security version {}, signer serial {}",
            node.key.member_id(),
            node.machine,
            node.manifest.image,
            node.manifest.security_version,
            node.signer_serial,
        )
    }));
    lines.extend(body.recovery.iter().flat_map(describe_recovery));
    lines.join("\n")
}

fn describe_recovery(plan: &Recovery) -> Vec<String> {
    let mut lines = vec![format!("It succeeds {}, whose voters' logs are:", plan.from)];
    lines.extend(plan.found.iter().map(|(seat, log)| {
        format!(
            "  seat {seat}, member {}: to entry {} of term {}{}{}{}",
            log.member,
            log.last_index,
            log.last_term,
            if log.halted { ", from memory on a halt" } else { "" },
            if plan.copied.contains(seat) { ", a COPY from another machine" } else { "" },
            if *log == plan.chosen { " (chosen)" } else { "" },
        )
    }));
    let missing = plan.missing.iter();
    lines.extend(
        missing.map(|voter| format!("  seat {}, member {}: MISSING", voter.seat, voter.member)),
    );
    lines.extend(plan.detail.iter().flat_map(describe_records));
    lines
        .push(format!("The new cell starts with {} volumes. A signer vouches that:", plan.volumes));
    lines.extend(assumptions(plan).iter().map(|assumption| format!("  - {assumption}")));
    lines
}

fn describe_records(PlanDetail { operator, last_order, .. }: &PlanDetail) -> Vec<String> {
    let mut lines =
        vec!["It was checked against the owner's list of seats, spares too:".to_owned()];
    lines.extend(operator.seats.iter().map(|seat| {
        let part = match operator.without.contains(&seat.id) {
            true => "LEFT OUT; it may have voted, and may hold later writes",
            false => "made an offer",
        };
        format!("  seat {}, on machine {:.16}: {part}", seat.id, seat.machine)
    }));
    let unlisted =
        operator.without.iter().filter(|&&id| operator.seats.iter().all(|it| it.id != id));
    lines.extend(unlisted.map(|id| {
        format!("  seat {id}, which only the logs list: LEFT OUT; it may hold later writes")
    }));
    let number = |order: &Option<LastOrder>| {
        order.map_or("none".to_owned(), |order| match order.is_carried_out {
            true => format!("number {}", order.sequence),
            false => format!("number {}, which was refused or not finished", order.sequence),
        })
    };
    lines.push(format!(
        "The last order in the chosen log is {}. The last that the operator has a receipt for is {}.",
        number(last_order),
        number(&operator.last_order),
    ));
    lines
}

/// What no enclave could check, and the plan rests on.
fn assumptions(plan: &Recovery) -> Vec<String> {
    let operator = plan.detail.iter().map(|detail| &detail.operator);
    let listed = operator.clone().flat_map(|operator| &operator.seats).map(|seat| seat.id);
    let left_out: Vec<_> = operator.flat_map(|operator| operator.without.iter().copied()).collect();
    let is_halted = |seat: &_| plan.found.iter().any(|(at, log)| at == seat && log.halted);
    let unhalted = plan.found.iter().filter(|(_, log)| !log.halted).map(|&(seat, _)| seat);
    let unproven: BTreeSet<_> = unhalted
        .chain(plan.missing.iter().map(|voter| voter.seat))
        .chain(listed.filter(|seat| !is_halted(seat)))
        .chain(left_out.iter().copied())
        .collect();

    let mut assumptions = vec![
        "that identity is the cell's latest, and the seats above are all that it has;".to_owned(),
    ];
    // A halted log shows that one member stopped. A later member on that seat may still run.
    assumptions.push(match Vec::from_iter(unproven) {
        seats if seats.is_empty() => "no node of it still runs, beside those that halted;".into(),
        seats => format!(
            "no node of it still runs, above all on seats {seats:?}, where no log proves a halt;"
        ),
    });
    // An honest host helps only if its own disk was read.
    let unread = match left_out.is_empty() {
        true => "Not every voter's own disk was read".into(),
        false => format!("Seats {left_out:?} were left out"),
    };
    assumptions.push(match plan.is_complete() {
        true => {
            "each write was on a majority of the nodes, and one of those hosts kept its log intact."
                .into()
        }
        false => format!(
            "no log above is an old or cut copy. {unread}, so one such copy can lose acked writes."
        ),
    });
    assumptions
}
