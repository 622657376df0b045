//! The documents that root keys sign, and what each signature vouches for.

pub mod bundle;
mod charters;
mod digest;
mod statements;

pub use charters::{NO_OTHER_FOUNDING, describe_proposal};
pub use digest::describe_bundle;

use crate::error::unreadable;
use crate::files::document::{Document, create_file, format_of};
use crate::files::keys::ForRoots;
use crate::invalid;
use crate::succession::holder::RootHolder;
use crate::succession::local_holders;
use anyhow::Result;
use statements::{describe_delegation, describe_halt};
use std::fs::File;
use std::io::Read;
use std::path::Path;
use tallyguard_protocol::authority::{Authority, Delegation};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{Hash, PublicKey, Signature};
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::order::RootHalt;
use tallyguard_protocol::signed::Statement;
use tallyguard_recovery_rules::{ConfirmationRequest, HolderRecords, Proposal, SuccessionError};

pub enum RootDocument {
    Delegation(ForRoots<Delegation>),
    Halt(ForRoots<RootHalt>),
    Proposal(Box<Proposal>),
    Confirmation(Box<ConfirmationRequest>),
}

/// Evaluates `$work` with `$signed` bound to the statement that the roots sign, whatever its type.
macro_rules! with_statement {
    ($document:expr, $($borrow:ident)? |$signed:ident| $work:expr) => {
        match $document {
            RootDocument::Delegation(ForRoots { statement: $signed, .. }) => $work,
            RootDocument::Halt(ForRoots { statement: $signed, .. }) => $work,
            RootDocument::Proposal(it) => {
                let $signed = &$($borrow)? it.charter.certificate;
                $work
            }
            RootDocument::Confirmation(it) => {
                let $signed = &$($borrow)? it.confirmation;
                $work
            }
        }
    };
}

impl RootDocument {
    /// Needs nothing but the file, so it works offline. A proposal is checked against its offers,
    /// and a confirmation against its proof.
    pub fn load(path: &Path) -> Result<Self> {
        let document = match format_of(path)?.as_str() {
            ForRoots::<Delegation>::FORMAT => Self::Delegation(Document::load(path)?),
            ForRoots::<RootHalt>::FORMAT => Self::Halt(Document::load(path)?),
            Proposal::FORMAT => Self::Proposal(Box::new(Document::load(path)?)),
            ConfirmationRequest::FORMAT => Self::Confirmation(Box::new(Document::load(path)?)),
            other => {
                return Err(invalid!("{path:?} holds a {other:?}, which root keys do not sign"));
            }
        };
        match &document {
            Self::Proposal(proposal) => _ = proposal.check()?,
            Self::Confirmation(request) => _ = request.check()?,
            Self::Delegation(_) | Self::Halt(_) => {}
        }
        Ok(document)
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Delegation(_) => ForRoots::<Delegation>::FORMAT,
            Self::Halt(_) => ForRoots::<RootHalt>::FORMAT,
            Self::Proposal(_) => Proposal::FORMAT,
            Self::Confirmation(_) => ConfirmationRequest::FORMAT,
        }
    }

    /// Adds those of `copy`'s signatures that hold for this document. True if any was new.
    pub(crate) fn take_signatures(&mut self, copy: &Self) -> bool {
        let (before, roots) = (self.signatures(), self.authority().roots.clone());
        for &root in &roots {
            if let Some(signature) = with_statement!(copy, |signed| signed.signature_by(root)) {
                with_statement!(self, mut |signed| signed.attach(signature, &roots));
            }
        }
        self.signatures() > before
    }

    /// The charter that it proposes or confirms.
    pub fn charter(&self) -> Option<&Charter> {
        match self {
            Self::Proposal(proposal) => Some(&proposal.charter),
            Self::Confirmation(request) => Some(&request.charter),
            Self::Delegation(_) | Self::Halt(_) => None,
        }
    }

    pub fn authority(&self) -> &Authority {
        match self {
            Self::Delegation(document) => &document.authority,
            Self::Halt(document) => &document.authority,
            Self::Proposal(proposal) => &proposal.charter.body.rules.authority,
            Self::Confirmation(request) => &request.charter.body.rules.authority,
        }
    }

    /// How many of the roots have signed.
    pub fn signatures(&self) -> usize {
        with_statement!(self, |signed| signed.count_signers(&self.authority().roots))
    }

    pub fn signatures_needed(&self) -> usize {
        self.charter().map_or(self.authority().threshold.into(), Charter::signatures_needed)
    }

    /// Refuses what `holder` must not sign, and changes nothing in its records.
    pub fn check_for(&self, holder: &RootHolder, path: &Path) -> Result<()> {
        self.check_is_signable()?;
        if !self.authority().roots.contains(&holder.key()) {
            return Err(invalid!("key {:.16} is not one of this document's roots", holder.key()));
        }
        let Some(charter) = self.charter() else { return Ok(()) };
        let mut records = holder.records()?;
        if matches!(self, Self::Proposal(_)) {
            holder.check_is_alone_or_restricted(&records, charter)?;
        }
        self.enter_in(&mut records).map_err(|why| holder.report_refusal(why, charter, path))
    }

    /// Notes the signature in `holder`'s records, durably. It must come before any signature does.
    fn record(&self, holder: &RootHolder) -> Result<()> {
        match self.charter() {
            Some(_) => holder.change(|records| Ok(self.enter_in(records)?)),
            None => Ok(()),
        }
    }

    fn enter_in(&self, records: &mut HolderRecords) -> Result<(), SuccessionError> {
        match self {
            Self::Proposal(proposal) => records.sign_proposal(&proposal.check()?),
            Self::Confirmation(request) => records.confirm(&request.check()?),
            Self::Delegation(_) | Self::Halt(_) => Ok(()),
        }
    }

    /// Adds a signature, in memory.
    pub fn sign(&mut self, holder: &RootHolder, key: &SigningKey) -> Result<()> {
        self.record(holder)?;
        with_statement!(self, mut |signed| signed.sign(key));
        Ok(())
    }

    /// Refuses to ask for an outside signature that no holder's record would know of.
    pub fn check_needs_no_record(&self) -> Result<()> {
        self.check_is_signable()?;
        match self.charter().is_some() {
            true => Err(invalid!(
                "a founding or a recovery is signed only with the holder's record; name the \
                 holder's public key file with --key"
            )),
            false => Ok(()),
        }
    }

    /// Writes the 32 bytes that an outside signer signs, with plain Ed25519, to a new file.
    pub fn write_message(&self, holder: Option<&RootHolder>, path: &Path) -> Result<Hash> {
        holder.map_or_else(|| self.check_needs_no_record(), |holder| self.record(holder))?;
        let message = with_statement!(self, |signed| signed.unverified().hash());
        create_file(path, &message.0, false).map(|()| message)
    }

    /// Adds the outside signer's signature at `path`, in memory, and says which root made it.
    ///
    /// An outside signer signs any bytes, such as those that another holder's request left. So a
    /// signature of a charter counts only if its own `holder`'s record shows the request.
    pub fn attach(&mut self, path: &Path, holder: Option<&RootHolder>) -> Result<PublicKey> {
        holder.map_or_else(|| self.check_needs_no_record(), |it| self.check_was_requested(it))?;
        let (signature, roots) = (read_signature(path)?, self.authority().roots.clone());
        let signer = with_statement!(self, mut |signed| signed.attach(signature, &roots));
        match (signer, holder.map(RootHolder::key)) {
            (None, _) => Err(invalid!(
                "{path:?} is no root's signature of this document. Sign the file that `root \
                 request` wrote for it, with plain Ed25519 and no hash before it"
            )),
            (Some(signer), Some(named)) if signer != named => {
                Err(invalid!("{path:?} is a signature by {signer:.16}, and --key is {named:.16}"))
            }
            (Some(signer), _) => Ok(signer),
        }
    }

    fn check_was_requested(&self, holder: &RootHolder) -> Result<()> {
        self.check_is_signable()?;
        let records = holder.records()?;
        let mut entered = records.clone();
        self.enter_in(&mut entered)?;
        if entered != records {
            return Err(invalid!(
                "this holder's record does not show this document; delete the signature, and begin \
                 with `tallyguard root request --key`"
            ));
        }
        Ok(())
    }

    /// What [`Self::describe`] says, and what only this holder's records show.
    pub fn describe_for(&self, holder: Option<&RootHolder>) -> Result<String> {
        let (mut meaning, records) =
            (self.describe(), holder.map(RootHolder::records).transpose()?);
        if let Some((founding, records)) = self.charter().zip(records)
            && founding.body.recovery.is_none()
            && records.has_signed_another(founding)
        {
            meaning += "\nWARNING: this holder has signed another charter of this cell. Sign only if \
                that was never installed, and delete every copy of its proposal.json.";
        }
        Ok(meaning)
    }

    fn check_is_signable(&self) -> Result<()> {
        match self {
            Self::Delegation(document) => document.check_names_its_mesh(),
            _ if self.charter().is_some_and(Charter::is_plan_without_safeguards) => {
                Err(SuccessionError::EarlierRelease.into())
            }
            _ => Ok(()),
        }
    }

    /// Saves it, once `holder` has added its signature.
    pub fn save_signed_by(&self, holder: Option<&RootHolder>, path: &Path) -> Result<()> {
        if let Some((holder, charter)) = holder.zip(self.charter()) {
            local_holders::note(holder, charter, path)?;
        }
        self.replace(path)
    }

    pub fn replace(&self, path: &Path) -> Result<()> {
        match self {
            Self::Delegation(document) => document.replace(path),
            Self::Halt(document) => document.replace(path),
            Self::Proposal(proposal) => proposal.replace(path),
            Self::Confirmation(request) => request.replace(path),
        }
    }

    /// All that a holder of a root key should read before signing.
    pub fn describe(&self) -> String {
        match self {
            Self::Delegation(document) => describe_delegation(document.statement.unverified()),
            Self::Halt(document) => describe_halt(document.statement.unverified()),
            Self::Proposal(proposal) => describe_proposal(proposal),
            Self::Confirmation(request) => charters::describe_confirmation(request),
        }
    }
}

fn read_signature(path: &Path) -> Result<Signature> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(65).read_to_end(&mut bytes));
    read.map_err(|error| unreadable(path, error))?;
    bytes.try_into().map(Signature).map_err(|_| {
        invalid!("{path:?} is not a raw Ed25519 signature of 64 bytes; decode any hex or base64")
    })
}
