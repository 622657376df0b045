//! One cell of a mesh directory: its documents, and how to reach its nodes.

use crate::files::config::{CellConfig, Name, SeatConfig};
use crate::files::document::{Document, exists, list_documents, version_of};
use crate::hearsay::Hearsay;
use crate::invalid;
use crate::waiting::in_parallel;
use anyhow::Result;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};
use tallyguard_protocol::ids::SeatId;

pub(crate) const RULES: &str = "rules.json";
const CHARTER: &str = "charter.json";
/// How long one node may take over an offer or a charter.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

impl Document for GenesisRules {
    const FORMAT: &'static str = "genesis rules";
}

impl Document for Charter {
    const FORMAT: &'static str = "charter";
    const VERSION: u32 = 3;

    fn version(&self) -> u32 {
        if self.body.safeguards.is_some() { 3 } else { 2 }
    }
}

#[derive(Debug, Clone)]
pub struct Cell {
    pub name: Name,
    pub seats: Vec<SeatConfig>,
    pub authority: Authority,
    pub dir: PathBuf,
}

impl Cell {
    pub(crate) fn new(mesh: &Path, authority: &Authority, config: &CellConfig) -> Self {
        let CellConfig { name, seats } = config.clone();
        let dir = mesh.join("cells").join(&*name);
        Self { name, seats, authority: authority.clone(), dir }
    }

    pub(crate) fn mesh_path(&self) -> &Path {
        self.dir.ancestors().nth(2).expect("`new` puts it two levels down")
    }

    pub fn rules_path(&self) -> PathBuf {
        self.dir.join(RULES)
    }

    pub fn charter_path(&self) -> PathBuf {
        self.dir.join(CHARTER)
    }

    /// Where the charter of each generation is kept, from before it is sent to any node.
    pub fn generation_path(&self, generation: u16) -> PathBuf {
        self.dir.join(format!("charter-{generation}.json"))
    }

    /// The generations that have been sent to nodes, whether they opened or not, the newest first.
    pub fn generations(&self) -> Result<Vec<u16>> {
        let number =
            |name: &str| name.strip_prefix("charter-")?.strip_suffix(".json")?.parse::<u16>().ok();
        let mut found = Vec::new();
        for file in std::fs::read_dir(&self.dir)? {
            found.extend(file?.file_name().to_str().and_then(number));
        }
        found.sort_by(|a: &u16, b| b.cmp(a));
        Ok(found)
    }

    /// The documents in its directory whose names start with `prefix`.
    pub(crate) fn documents(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let is_one = |path: &PathBuf| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
        };
        Ok(list_documents(&self.dir)?.into_iter().filter(is_one).collect())
    }

    pub fn proposal_path(&self) -> PathBuf {
        self.dir.join("proposal.json")
    }

    /// Where an installed founding's proposal stays, for holders who must sign it before they enrol.
    pub fn founding_path(&self) -> PathBuf {
        self.dir.join("founding.json")
    }

    pub fn confirmation_path(&self) -> PathBuf {
        self.dir.join("confirmation.json")
    }

    /// An empty file, once an order may have left the cell fewer voters than it was defined with.
    pub(crate) fn shrunk_path(&self) -> PathBuf {
        self.dir.join("shrunk")
    }

    pub fn node_manifest_path(&self) -> PathBuf {
        self.dir.join("node.manifest")
    }

    /// A charter that cannot be looked at may be there, and loading it says what is wrong.
    pub fn is_founded(&self) -> bool {
        Self::is_founded_in(&self.dir)
    }

    pub fn is_founded_in(dir: &Path) -> bool {
        exists(&dir.join(CHARTER)).unwrap_or(true)
    }

    /// Only release 0.1 wrote such a charter.
    pub(crate) fn is_of_release_0_1(&self) -> Result<bool> {
        Ok(version_of(&self.charter_path())? == 1)
    }

    pub fn rules(&self) -> Result<GenesisRules> {
        let path = self.rules_path();
        if !exists(&path)? {
            return Err(invalid!(
                "cell {} has no rules in {path:?}; copy them there, or run `tallyguard cell define` \
                 if the cell is new",
                self.name
            ));
        }
        let rules = GenesisRules::load(&path)?;
        if rules.authority != self.authority {
            return Err(invalid!("{path:?} answers to other root keys than this mesh"));
        }
        Ok(rules)
    }

    /// The cell's current charter, with its signatures checked.
    pub fn charter(&self) -> Result<Charter> {
        Ok(Charter::clone(&*self.verified_charter()?))
    }

    pub fn verified_charter(&self) -> Result<VerifiedCharter> {
        let path = self.charter_path();
        if !self.is_founded() {
            return Err(invalid!(
                "cell {} has no charter in {path:?}; copy it there, or found the cell if it is new",
                self.name
            ));
        }
        self.load_charter(&path)
    }

    pub(crate) fn load_charter(&self, path: &Path) -> Result<VerifiedCharter> {
        let verified = Charter::load(path)?.into_verified(&self.rules()?.origin());
        verified.map_err(|error| invalid!("{path:?}: {error}"))
    }

    pub fn seat(&self, id: SeatId) -> Result<&SeatConfig> {
        let seat = self.seats.iter().find(|seat| seat.id == id);
        seat.ok_or_else(|| invalid!("the config lists no seat {id} in cell {}", self.name))
    }

    pub fn client_addresses(&self) -> Vec<String> {
        self.seats.iter().map(|seat| seat.client.to_string()).collect()
    }

    /// Every seat's reply, in the config's order.
    pub(crate) fn ask_all(
        &self,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Vec<(&SeatConfig, Hearsay)> {
        in_parallel(&self.seats, |seat| (seat, Hearsay::ask(&seat.client, request, timeout)))
    }
}
