//! Adding to a mesh directory what another copy of it knows. Nothing that it holds is lost.
//!
//! The copy may be a hostile host's. So from it come only charters that the roots signed, and the
//! word of a cell that it was activated. The rest is taken only from a copy that the operator trusts.
//! Holders' refusals, notes of unanswered orders and half-signed documents are never taken.

mod copies;
mod floors;
mod hosts;

use crate::asking::gaps;
use crate::cell::Cell;
use crate::error::unreadable;
use crate::files::config::{CellConfig, Config, Name};
use crate::files::document::{Document, create_dir, exists, list, parent, read_text};
use crate::files::document::{create_file, replace_file, version_of};
use crate::files::file_lock::FileLock;
use crate::records::enrolment::{self, EnrolledHolder, HoldersWord};
use crate::records::exported::EXPORTED;
use crate::records::mesh_dir::{AUTHORITY, CELLS, CONFIG, MACHINES, cells_on_file};
use crate::records::receipts::Receipts;
use crate::records::register::Register;
use crate::records::{directory, floor_notes, floor_records, main_key};
use crate::stores::plan::{STORES, StorePlan};
use crate::volumes::redirects;
use crate::{MeshDir, checkup, invalid};
use anyhow::Result;
use copies::RivalGroups;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};
use tallyguard_protocol::ids::{CellId, PublicKey};
use tallyguard_protocol::order::{Action, Receipt};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::DirectoryChange;

/// A merge that has been checked, and of which nothing has been written yet.
#[derive(Default)]
pub struct Merge {
    /// A line for each thing that it adds.
    pub taken: Vec<String>,
    /// A line for each thing that the copy has, and that it leaves out.
    pub left_out: Vec<String>,
    /// The new floors and revocations that no signature stands behind, as the orders that set them.
    pub unsigned_floors: Vec<String>,
    steps: Vec<Box<dyn FnOnce() -> Result<()>>>,
    is_trusted: bool,
    /// What the copy calls the cells that have been given up here.
    given_up: Vec<Name>,
    /// The floors that it has gone through cell by cell.
    floors_of_cells: Vec<Action>,
}

/// Works out what `copy` adds. It `is_trusted` if no host can have written to it.
///
/// It asks the mesh only about a volume that the two have signed for unrelated groups of stores, or that has
/// copies in only one of them.
pub fn plan(mesh: &MeshDir, copy: &Path, is_trusted: bool, timeout: Duration) -> Result<Merge> {
    let floors = [floor_records::DIR, floor_records::EVERY_CELL, floor_notes::DIR];
    for part in [CONFIG, AUTHORITY, MACHINES, CELLS, STORES]
        .into_iter()
        .chain(floors)
        .chain(Register::PARTS)
    {
        check_is_plain(&copy.join(part))?;
    }
    if Authority::load(&copy.join(AUTHORITY))? != mesh.authority {
        return Err(invalid!("{copy:?} is the directory of another mesh"));
    }
    if is_trusted && exists(&copy.join(EXPORTED))? {
        return Err(invalid!("{copy:?} is a machine's copy, so leave --trust out"));
    }
    let mut merge = Merge { is_trusted, ..Merge::default() };
    merge.machines(mesh, copy)?;
    let copied = cells_on_file(copy, &mesh.authority)?;
    merge.floor_notes(mesh, copy)?;
    merge.widen_older_revocations(mesh, &copied)?;
    for theirs in &copied {
        let config = CellConfig { name: theirs.name.clone(), seats: Vec::new() };
        merge.cell(mesh, copy, &Cell::new(&mesh.path, &mesh.authority, &config), theirs)?;
    }
    merge.floors_of_former_cells(mesh, copy, &copied)?;
    merge.redirects(mesh, copy)?;
    merge.gone_files(mesh, copy)?;
    let stores = merge.plan_of_stores(mesh, copy)?;
    merge.config(mesh, copy, &stores)?;
    merge.store_manifest(mesh, copy)?;
    merge.register(mesh, copy, RivalGroups::new(stores), timeout)?;
    merge.retirements(mesh, copy, timeout)?;
    Ok(merge)
}

impl Merge {
    /// If it is cut off, the same merge finishes it.
    pub fn apply(&mut self) -> Result<()> {
        self.steps.drain(..).try_for_each(|step| step())
    }

    fn take(&mut self, what: String, step: impl FnOnce() -> Result<()> + 'static) {
        self.taken.push(what);
        self.steps.push(Box::new(step));
    }

    fn take_if_trusted(&mut self, what: String, step: impl FnOnce() -> Result<()> + 'static) {
        match self.is_trusted {
            true => self.take(what, step),
            false => self.left_out.push(format!("{what}, which only --trust takes")),
        }
    }

    /// For a file that the directory may lack. One that it has stays as it is.
    fn take_file(&mut self, what: String, from: &Path, to: PathBuf) -> Result<()> {
        if exists(from)? && !exists(&to)? {
            let text = read_text(from)?;
            self.take_if_trusted(what, move || {
                create_dir(parent(&to))?;
                create_file(&to, text.as_bytes(), false)
            });
        }
        Ok(())
    }

    fn redirects(&mut self, mesh: &MeshDir, copy: &Path) -> Result<()> {
        let lacking = if self.is_trusted { redirects::only_in(copy, mesh)? } else { Vec::new() };
        for (path, content) in lacking {
            self.take(format!("{path:?}"), move || {
                create_dir(parent(&path)).and_then(|()| create_file(&path, &content, false))
            });
        }
        Ok(())
    }

    /// The register names groups by their numbers, so those must mean the same in both.
    fn plan_of_stores(&mut self, mesh: &MeshDir, copy: &Path) -> Result<StorePlan> {
        let (ours, path) = (StorePlan::read(&mesh.path)?, mesh.path.clone());
        if !self.is_trusted {
            return Ok(ours);
        }
        let theirs = StorePlan::read(copy)?;
        match (ours.extends(&theirs), theirs.extends(&ours)) {
            (true, _) => Ok(ours),
            (_, true) => {
                let later = theirs.clone();
                self.take("later groups of stores".into(), move || later.save(&path));
                Ok(theirs)
            }
            _ => Err(invalid!(
                "the two directories have planned different groups of stores under one number; \
                     run `tallyguard stores plan` in only one directory"
            )),
        }
    }

    fn machines(&mut self, mesh: &MeshDir, copy: &Path) -> Result<()> {
        for path in list(&copy.join(MACHINES))? {
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".pub"));
            let Some(name) = name else { continue };
            let (key, own) = (PublicKey::load(&path)?, mesh.machine_path(name)?);
            if PublicKey::load_if_there(&own)?.is_some_and(|own| own != key) {
                self.left_out.push(format!("machine {name}, which has another key here"));
            }
            self.take_file(format!("machine {name}"), &path, own)?;
        }
        Ok(())
    }

    fn cell(&mut self, mesh: &MeshDir, copy: &Path, ours: &Cell, theirs: &Cell) -> Result<()> {
        if !exists(&theirs.rules_path())? {
            return Ok(());
        }
        let (name, rules) = (&ours.name, theirs.rules()?);
        if self.is_trusted {
            checkup::check_signed_files(theirs)?;
        }
        let charter = theirs.is_founded().then(|| latest_charter(theirs)).transpose()?;
        let receipt = charter.as_ref().map(|it| Receipts::of(theirs).activation(it)).transpose()?;
        let receipt = receipt.flatten();
        if gaps::given_up(mesh)?.contains(&rules.lineage().route()) {
            return self.given_up_cell(mesh, ours, rules, receipt.is_some());
        }
        if !self.rules(mesh, ours, rules, receipt.is_some())? {
            return Ok(());
        }
        let own = ours.is_founded().then(|| ours.verified_charter()).transpose()?;
        let shared =
            own.as_ref().filter(|own| charter.as_ref().is_some_and(|it| it.id() == own.id()));
        if let Some(((own, charter), receipt)) =
            own.as_ref().zip(charter.clone()).zip(receipt.clone())
        {
            self.activation(ours, own, charter, receipt)?;
        }
        let successor = match charter {
            Some(charter) => self.successor(ours, own.as_ref(), charter, receipt.is_some())?,
            None => None,
        };
        // Floors come first, so that a merge which is cut off leaves no newer charter without them.
        self.floors(mesh, ours, theirs, successor.as_ref())?;
        for generation in theirs.generations()? {
            let path = ours.generation_path(generation);
            let sent = theirs.load_charter(&theirs.generation_path(generation))?;
            if sent.generation() == generation && !exists(&path)? {
                let what = format!("the charter of generation {generation} of cell {name}");
                let text = self.text_of(&sent, &theirs.generation_path(generation))?;
                self.take(what, move || create_file(&path, text.as_bytes(), false));
            }
        }
        if let Some(founding) = successor.as_ref().filter(|it| it.body.recovery.is_none()) {
            // A host could make any founding look like one of 0.3, which needs no enrolment.
            let cell = ours.clone();
            self.steps.push(Box::new(move || HoldersWord::Needed.keep(&cell)));
            self.enrolment(copy, ours, theirs, founding.id())?;
        } else if let Some(own) = shared
            && enrolment::lacking(&mesh.path, ours)? > 0
        {
            self.enrolment(copy, ours, theirs, own.id())?;
        }
        if shared.is_some() || successor.is_some() {
            self.unfinished_recovery(ours, theirs)?;
        }
        let current = successor.clone().or(own.clone());
        if let Some(charter) = successor {
            let (cell, what) = (ours.clone(), format!("cell {name} as {:.16}", charter.id()));
            let text = self.text_of(&charter, &theirs.charter_path())?;
            self.take(what, move || {
                make_current(&cell, own.as_ref(), (&charter, &text), receipt.as_ref())
            });
        }
        self.last_receipt(ours, theirs, current.as_ref())?;
        self.unsigned_files(ours, theirs)
    }

    /// This directory may have gone on to a successor that another one activated.
    fn activation(
        &mut self,
        ours: &Cell,
        own: &Charter,
        charter: VerifiedCharter,
        receipt: FromCell<Receipt>,
    ) -> Result<()> {
        let (cell, id) = (ours.clone(), charter.id());
        if charter.body.recovery.is_some()
            && (own.id() == id || own.predecessors().contains(&id))
            && !Receipts::of(ours).has_activation(&charter)?
        {
            self.take(format!("the activation of cell {} as {id:.16}", ours.name), move || {
                directory::write(&cell, DirectoryChange::Chosen(&charter))?;
                directory::write(&cell, DirectoryChange::Activated(&charter, &receipt))
            });
        }
        Ok(())
    }

    fn unfinished_recovery(&mut self, ours: &Cell, theirs: &Cell) -> Result<()> {
        if !self.is_trusted {
            return Ok(());
        }
        directory::check_evidence(theirs)?;
        directory::evidence(theirs)?.iter().try_for_each(|from| {
            let to = ours.dir.join(from.file_name().unwrap_or_default());
            self.take_file(format!("{to:?}"), from, to)
        })
    }

    /// What to write for `charter`. The tools know a cell of release 0.1 by its file's version, so
    /// such a file at `path` is kept as it is, unless a host may have chosen that.
    fn text_of(&self, charter: &Charter, path: &Path) -> Result<String> {
        let is_kept =
            self.is_trusted && version_of(path)? == 1 && Charter::load(path)?.id() == charter.id();
        Ok(if is_kept { read_text(path)? } else { charter.to_text() }.to_string())
    }

    /// Takes only its rules, which the manifests of the volumes that were created there need.
    fn given_up_cell(
        &mut self,
        mesh: &MeshDir,
        ours: &Cell,
        rules: GenesisRules,
        was_activated: bool,
    ) -> Result<()> {
        self.given_up.push(ours.name.clone());
        self.left_out.push(format!("the copy's cell {}, which has been given up", ours.name));
        let has_rules = mesh.birthplaces()?.contains_key(&rules.lineage());
        // Another cell may have its name by now.
        let is_taken = exists(&ours.rules_path())? || mesh.cell(Some(&ours.name)).is_ok();
        if !has_rules && !is_taken {
            self.rules(mesh, ours, rules, was_activated)?;
        }
        Ok(())
    }

    /// For the founding `id`, which is the copy's current charter, and is not in use here.
    fn enrolment(&mut self, copy: &Path, ours: &Cell, theirs: &Cell, id: CellId) -> Result<()> {
        let what = format!("the holders' enrolment with cell {}", ours.name);
        if !self.is_trusted || enrolment::lacking(copy, theirs)? == 0 {
            let cell = ours.clone();
            self.take_if_trusted(what, move || HoldersWord::Done(id).keep(&cell));
            return Ok(());
        }
        for &holder in enrolment::holders(theirs, id)?.difference(&enrolment::holders(ours, id)?) {
            let (cell, word) = (ours.clone(), EnrolledHolder { holder, cell: id });
            self.take(format!("{what}, by {holder:.16}"), move || word.keep(&cell));
        }
        Ok(())
    }

    /// Returns whether the directory will have these rules.
    fn rules(
        &mut self,
        mesh: &MeshDir,
        ours: &Cell,
        rules: GenesisRules,
        was_activated: bool,
    ) -> Result<bool> {
        let (name, path) = (&ours.name, ours.rules_path());
        if exists(&path)? {
            if ours.rules()? != rules {
                return Err(invalid!("the copy's cell {name} has other rules: it is another cell"));
            }
            return Ok(true);
        }
        if let Ok(own) = mesh.cell_on(rules.lineage().route()) {
            return Err(invalid!("the copy's cell {name} is called {} here", own.name));
        }
        let what = format!("the rules of cell {name}");
        let step = move || create_dir(parent(&path)).and_then(|()| rules.create(&path));
        match was_activated {
            true => self.take(what, step),
            false => self.take_if_trusted(what, step),
        }
        Ok(was_activated || self.is_trusted)
    }

    /// The copy's `charter`, if it is to become the current one.
    fn successor(
        &mut self,
        ours: &Cell,
        own: Option<&VerifiedCharter>,
        charter: VerifiedCharter,
        was_activated: bool,
    ) -> Result<Option<VerifiedCharter>> {
        let (name, id) = (&ours.name, charter.id());
        if own.is_some_and(|own| own.id() == id || own.predecessors().contains(&id)) {
            return Ok(None);
        }
        // The roots also sign charters that are then abandoned, and hosts keep those.
        let is_objected_to =
            own.is_some() && directory::objections(ours)?.iter().any(|it| it.plan == id);
        if !was_activated && (!self.is_trusted || is_objected_to) {
            self.left_out
                .push(format!("cell {name} as {id:.16}, with no receipt of its activation"));
            return Ok(None);
        }
        if let Some(own) = own {
            if own.is_twin_of(&charter) {
                return Err(invalid!(
                    "cell {name} has been founded twice, as {:.16} here and as {id:.16} in the \
                     copy; find out which of them the programs' manifests pin",
                    own.id()
                ));
            }
            let is_ruled_out = directory::read_identities(ours)?.check_is_latest(&charter).is_err();
            if is_ruled_out || charter.generation() <= own.generation() {
                self.left_out.push(format!("cell {name} as {id:.16}, which is not its latest"));
                return Ok(None);
            }
        }
        Ok(Some(charter))
    }

    /// A receipt's signature does not cover its order's number, so none comes from a host.
    fn last_receipt(
        &mut self,
        ours: &Cell,
        theirs: &Cell,
        current: Option<&VerifiedCharter>,
    ) -> Result<()> {
        let (name, own) = (&ours.name, Receipts::of(ours).last()?);
        let other = match Receipts::of(theirs).last() {
            Err(_) if !self.is_trusted => None,
            other => other?,
        };
        let believed = own.iter().chain(other.iter().filter(|_| self.is_trusted));
        let lost = believed.filter(|it| current.is_some_and(|charter| it.is_lost_by(charter)));
        if let Some(number) = lost.map(|it| it.order().sequence).max() {
            self.left_out.push(format!(
                "the effect of order {number} of cell {name}, which a recovery has LOST, perhaps \
                 with earlier ones; see `tallyguard order list`, and give them again"
            ));
        }
        if let Some(later) = other.filter(|it| own.is_none_or(|own| own.rank() < it.rank())) {
            let what = format!("the receipt for order {} of cell {name}", later.order().sequence);
            let cell = ours.clone();
            self.take_if_trusted(what, move || Receipts::of(&cell).add(&later));
        }
        Ok(())
    }

    fn unsigned_files(&mut self, ours: &Cell, theirs: &Cell) -> Result<()> {
        let (name, manifest) = (&ours.name, theirs.node_manifest_path());
        let what = format!("the node manifest of cell {name}");
        self.take_file(what, &manifest, ours.node_manifest_path())?;
        let what = format!("the note that cell {name} has shrunk");
        self.take_file(what, &theirs.shrunk_path(), ours.shrunk_path())?;
        if let Some(serial) = main_key::recorded(theirs)?
            && main_key::recorded(ours)? < Some(serial)
        {
            let (cell, what) = (ours.clone(), format!("the main key's serial in cell {name}"));
            self.take_if_trusted(what, move || main_key::raise(&cell, serial));
        }
        Ok(())
    }

    /// Each excuses a cell from revocations, so none comes from a host.
    fn gone_files(&mut self, mesh: &MeshDir, copy: &Path) -> Result<()> {
        let theirs = MeshDir { path: copy.into(), ..mesh.clone() };
        for gone in gaps::in_gone_files(&theirs)? {
            match mesh.cell_on(gone.route()).ok().filter(Cell::is_founded) {
                Some(cell) => self.left_out.push(format!(
                    "the giving up of cell {}, which is still in {CONFIG}; give it up here too",
                    cell.name
                )),
                None => {
                    let what = format!("the giving up of the cell {}", gaps::short(gone));
                    self.take_file(
                        what,
                        &gaps::gone_path(&theirs, gone),
                        gaps::gone_path(mesh, gone),
                    )?
                }
            }
        }
        Ok(())
    }

    /// Nothing shows which of two lists of seats is the newer, so only whole cells and hosts are added.
    fn config(&mut self, mesh: &MeshDir, copy: &Path, plan: &StorePlan) -> Result<()> {
        let (mut added, theirs) = (Vec::new(), Config::load(&copy.join(CONFIG))?);
        for cell in theirs.cells {
            match mesh.config.cells.iter().find(|own| own.name == cell.name) {
                _ if self.given_up.contains(&cell.name) => {}
                Some(own) if *own == cell => {}
                Some(own) => self.left_out.push(format!(
                    "the seats of cell {}, which differ; correct {CONFIG} yourself",
                    own.name
                )),
                None => added.push(cell),
            }
        }
        let hosts = self.hosts(mesh, (copy, &theirs.hosts), plan);
        let names = [
            ("cells", Vec::from_iter(added.iter().map(|cell| &*cell.name))),
            ("hosts", Vec::from_iter(hosts.iter().map(|host| &*host.machine))),
        ];
        let names = names.iter().filter(|it| !it.1.is_empty());
        let names = Vec::from_iter(names.map(|(kind, names)| format!("the {kind} {names:?}")));
        if names.is_empty() {
            return Ok(());
        }
        let (path, what) = (mesh.path.join(CONFIG), format!("{} in {CONFIG}", names.join(" and ")));
        let text = self.is_trusted.then(|| Config::text_with(&path, &added, &hosts)).transpose()?;
        self.take_if_trusted(what, move || {
            replace_file(&path, text.unwrap_or_default().as_bytes(), false)
        });
        Ok(())
    }

    fn register(
        &mut self,
        mesh: &MeshDir,
        copy: &Path,
        mut rivals: RivalGroups,
        timeout: Duration,
    ) -> Result<()> {
        let (theirs, path) = (Register::read(copy)?, mesh.path.clone());
        let unite = |rivals: &mut RivalGroups| {
            Register::read(&path)?.unite(&theirs, |own, theirs| rivals.choose(own, theirs))
        };
        let mut united = unite(&mut rivals)?;
        if let Some(name) = united.born_twice.first().filter(|_| self.is_trusted) {
            return Err(invalid!(
                "{} names, such as {name:?}, were created in one cell here and in another in the \
                 copy, so each may be two volumes. See with `tallyguard volume inspect` in both \
                 directories which of them serves, and go on in the directory that has that one",
                united.born_twice.len()
            ));
        }
        if self.is_trusted && rivals.ask_the_heads(mesh, timeout)? {
            united = unite(&mut rivals)?;
        }
        united.differing.sort();
        self.left_out.extend(united.differing.iter().map(|name| {
            format!(
                "the present cell or program of the volume {name:?}, which differs; `order move` and \
                 `order set-program` set it"
            )
        }));
        if united.changed > 0 {
            let (added, moved) = (listed("new", united.added), listed("moved", united.moved));
            self.take_if_trusted(
                format!("{} entries of the register{added}{moved}", united.changed),
                move || {
                    let choose = |own, theirs| rivals.choose(own, theirs);
                    Register::update(&path, |register| register.unite(&theirs, choose).map(drop))
                },
            );
        }
        Ok(())
    }
}

fn listed(kind: &str, mut names: Vec<String>) -> String {
    const SHOWN: usize = 20;
    names.sort();
    match names.len() {
        0 => String::new(),
        count @ ..=SHOWN => format!("; {count} {kind} volumes: {names:?}"),
        count => format!("; {count} {kind} volumes: {:?} and more", &names[..SHOWN]),
    }
}

/// An older directory may have been published over the copy, which replaces only its current charter.
fn latest_charter(copy: &Cell) -> Result<VerifiedCharter> {
    let current = copy.verified_charter()?;
    for generation in copy.generations()?.into_iter().filter(|&it| it > current.generation()) {
        let sent = copy.load_charter(&copy.generation_path(generation))?;
        if sent.generation() == generation && Receipts::of(copy).has_activation(&sent)? {
            return Ok(sent);
        }
    }
    Ok(current)
}

/// The charter that it replaces stays, under the name of its generation.
fn make_current(
    cell: &Cell,
    own: Option<&VerifiedCharter>,
    (charter, text): (&VerifiedCharter, &str),
    receipt: Option<&FromCell<Receipt>>,
) -> Result<()> {
    let _lock = FileLock::wait_for(&cell.dir)?;
    if Charter::load_if_there(&cell.charter_path())?.map(|it| it.id()) != own.map(|it| it.id()) {
        return Err(invalid!("cell {} has changed here meanwhile; merge again", cell.name));
    }
    if let Some(own) = own
        && !exists(&cell.generation_path(own.generation()))?
    {
        directory::write(cell, DirectoryChange::Sent(own))?;
    }
    if let Some(receipt) = receipt {
        directory::write(cell, DirectoryChange::Activated(charter, receipt))?;
        directory::write(cell, DirectoryChange::Chosen(charter))?;
    }
    replace_file(&cell.charter_path(), text.as_bytes(), false)
}

/// A link could lead to any file of the workstation's, and a pipe or a device may never end.
fn check_is_plain(path: &Path) -> Result<()> {
    if !exists(path)? {
        return Ok(());
    }
    match path.symlink_metadata().map_err(|error| unreadable(path, error))?.file_type() {
        kind if kind.is_dir() => list(path)?.iter().try_for_each(|it| check_is_plain(it)),
        kind if kind.is_file() => Ok(()),
        _ => Err(invalid!("{path:?} is neither a plain file nor a directory")),
    }
}
