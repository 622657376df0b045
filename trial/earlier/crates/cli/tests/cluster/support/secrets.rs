//! What a node's host has, once it has broken its machine.

use super::Local;
use tallyguard_ops::files::document::Document;
use tallyguard_platform::MachineSecrets;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::token::Credentials;

impl Local {
    /// With them, any log of the first cell's first identity opens.
    pub fn first_nodes_secrets(&self) -> (Credentials, &CellCertificate) {
        let machine = self.dir.join("throwaway/main-0.machine");
        let machine = MachineSecrets::load(&machine).unwrap().into_machine();
        let manifest = SignedManifest::load(&self.local.nodes()[0].job().manifest).unwrap();
        let credentials = machine.issue(manifest, Secret::random()).unwrap();
        (credentials, self.local.charters()[0].certificate.unverified())
    }
}
