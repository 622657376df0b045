//! What an admitted node holds of its cell's identity.

use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::keys::{CellSecret, SigningKey};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::transfer::FromCell;

pub(crate) struct CellIdentity {
    pub charter: VerifiedCharter,
    pub secret: CellSecret,
    key: SigningKey,
}

impl CellIdentity {
    /// None unless `secret` is the one that `charter` names.
    pub fn new(charter: &VerifiedCharter, secret: CellSecret) -> Option<Self> {
        let key = secret.signing();
        (key.public() == charter.certificate().key).then(|| Self {
            charter: charter.clone(),
            secret,
            key,
        })
    }

    pub fn certificate(&self) -> &CellCertificate {
        self.charter.certificate()
    }

    pub fn authority(&self) -> &Authority {
        &self.charter.body.rules.authority
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Box<FromCell<T>> {
        Box::new(FromCell {
            certificate: self.charter.certificate.clone(),
            statement: Signed::by(statement, &self.key),
        })
    }
}
