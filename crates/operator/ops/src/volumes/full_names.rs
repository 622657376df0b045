//! Choosing the cells of new volumes, and finding a name's cell again by its tag.

use crate::asking::gaps::{self, HOW_TO_MERGE};
use crate::asking::latest::ANSWER_TIMEOUT;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::keys::check_name;
use crate::files::spelling::NewNames;
use crate::policy::admission::check_has_common_revocations;
use crate::records::{enrolment, tags};
use crate::{MeshDir, Unavailable, invalid, unavailable};
use anyhow::Result;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::naming::{NamingReport, TAGS_FROM_LEVEL, Tag};

/// How long the other cells are waited for once one has answered: this, and a share for each name.
const GRACE: Duration = Duration::from_millis(80);
const GRACE_FOR_A_NAME: Duration = Duration::from_millis(2);
const MAX_GRACE: Duration = Duration::from_secs(2);

/// A cell that has just shown its tag.
pub struct TaggedCell {
    pub cell: Cell,
    pub tag: Tag,
    report: NamingReport,
}

impl TaggedCell {
    pub fn ask(cell: Cell, timeout: Duration) -> Result<Self> {
        enrolment::check(cell.mesh_path(), &cell)?;
        let mut leader = Leader::of(cell.clone(), timeout)?;
        let mut report = leader.naming_report(0).or_else(|silence| {
            match Leader::of(cell.clone(), ANSWER_TIMEOUT)?.review() {
                Ok(review) if review.view.level < TAGS_FROM_LEVEL => Err(untagged(&cell)),
                Ok(_) => Err(silence),
                Err(diagnosis) => Err(diagnosis),
            }
        })?;
        if report.naming.tag(leader.id(), &cell.authority).is_none() {
            // That member may lag.
            let review = leader.review()?;
            report.naming = leader.naming(&review)?;
        }
        let tag = report.naming.tag(leader.id(), &cell.authority).ok_or_else(|| untagged(&cell))?;
        // A directory that is read-only asks again next time.
        _ = report.naming.tag_order.as_ref().map(|order| tags::keep(&cell, order));
        Ok(Self { cell, tag, report })
    }

    fn room(&self) -> u64 {
        self.report.view.volume_limit.saturating_sub(self.report.view.volumes)
    }

    /// The lowest gets the next volume. The caller's key may be limited, so room for those counts first.
    fn rank(&self) -> (bool, u64) {
        let view = &self.report.view;
        (room_for_limited_keys(view.volumes, view.volume_limit) < 2, self.report.live)
    }
}

fn untagged(cell: &Cell) -> anyhow::Error {
    invalid!(
        "cell {0} has no tag; once every node runs this release, run `tallyguard cell install \
         --cell {0}` with the main signing key",
        cell.name
    )
}

/// Cells that are being asked for their tags. A silent one's thread is left behind.
struct Poll {
    awaited: Vec<String>,
    failures: Vec<anyhow::Error>,
    sender: mpsc::Sender<(String, Result<TaggedCell>)>,
    answers: mpsc::Receiver<(String, Result<TaggedCell>)>,
}

impl Poll {
    fn new() -> Self {
        let (sender, answers) = mpsc::channel();
        Self { awaited: Vec::new(), failures: Vec::new(), sender, answers }
    }

    fn ask(&mut self, cells: Vec<Cell>, timeout: Duration) {
        for cell in cells {
            let (name, sender) = (cell.name.to_string(), self.sender.clone());
            self.awaited.push(name.clone());
            std::thread::spawn(move || _ = sender.send((name, TaggedCell::ask(cell, timeout))));
        }
    }

    /// The next that passes `check`. None at the `deadline`, or once no cell is awaited.
    fn next(
        &mut self,
        deadline: Option<Instant>,
        check: impl Fn(&TaggedCell) -> Result<()>,
    ) -> Option<TaggedCell> {
        while !self.awaited.is_empty() {
            let left = deadline.map(|it| it.saturating_duration_since(Instant::now()));
            let (name, answer) = self.answers.recv_timeout(left.unwrap_or(Duration::MAX)).ok()?;
            self.awaited.retain(|other| *other != name);
            match answer.and_then(|tagged| check(&tagged).map(|()| tagged)) {
                Ok(tagged) => return Some(tagged),
                Err(why) => self.failures.push(why),
            }
        }
        None
    }

    /// `verdict` holds only for now if a cell was silent.
    fn error(self, verdict: &str) -> anyhow::Error {
        let reasons = String::from_iter(self.failures.iter().map(|why| format!("\n  {why:#}")));
        match self.failures.iter().any(|why| why.is::<Unavailable>()) {
            true => unavailable!("{verdict}{reasons}"),
            false => invalid!("{verdict}{reasons}"),
        }
    }
}

/// A full name for each stem, with the name of its cell: `only`, or else one that is doing well.
/// It creates nothing, and a second call may choose otherwise.
pub fn choose(
    mesh: &MeshDir,
    stems: &[String],
    only: Option<&str>,
    timeout: Duration,
) -> Result<Vec<(String, String)>> {
    stems.iter().try_for_each(|stem| check_stem(stem))?;
    NewNames::check("volume", stems.iter().map(String::as_str))?;
    if !gaps::needs_tags(mesh)? {
        let cell = enrolment::cells_in_use(mesh, only)?.remove(0);
        if gaps::review_unless_down(&cell, timeout)?.is_none_or(|it| !it.view.awaits_entries()) {
            return Ok(stems.iter().map(|stem| (stem.clone(), cell.name.to_string())).collect());
        }
    }
    let mut cells = with_room(mesh, safest(mesh.founded_cells(only)?)?, stems.len(), timeout)?;
    let place = |stem: &String| {
        let open = cells.iter_mut().filter(|it| it.room() > 0);
        let chosen = open.min_by_key(|it| it.rank()).expect("they have room for all");
        chosen.report.view.volumes += 1;
        chosen.report.live = chosen.report.live.saturating_add(1);
        let name = chosen.tag.name(stem);
        check_name(&name).map(|()| (name, chosen.cell.name.to_string()))
    };
    stems.iter().map(place).collect()
}

/// Nobody must come by chance to a volume that no recovery can save.
fn safest(cells: Vec<Cell>) -> Result<Vec<Cell>> {
    let (mut allowing, mut forbidding) = (Vec::new(), Vec::new());
    for cell in cells {
        match cell.rules()?.recovery {
            RecoveryRule::Forbidden => forbidding.push(cell),
            _ => allowing.push(cell),
        }
    }
    if allowing.is_empty() {
        return Ok(forbidding);
    }
    for Cell { name, .. } in forbidding {
        say(format_args!(
            "note: cell {name} forbids recovery, and gets none unless --cell names it"
        ));
    }
    Ok(allowing)
}

fn check_stem(stem: &str) -> Result<()> {
    match Tag::ending(stem) {
        Some(_) => {
            Err(invalid!("{stem:?} ends like a cell's tag, so it may be a full name already"))
        }
        None => check_name(stem),
    }
}

/// Some of `cells` that have room for `count` volumes between them. It asks two at random for each
/// volume, which keeps the cells level, and the rest only if those will not do.
fn with_room(
    mesh: &MeshDir,
    mut cells: Vec<Cell>,
    count: usize,
    timeout: Duration,
) -> Result<Vec<TaggedCell>> {
    cells.sort_by_cached_key(|_| Hash::random());
    let mut rest = cells.split_off(cells.len().min(2 * count));
    let grace = MAX_GRACE.min(GRACE + GRACE_FOR_A_NAME * u32::try_from(count)?);
    let (mut poll, mut found, mut room) = (Poll::new(), Vec::new(), 0u64);
    poll.ask(cells, timeout);
    let is_fit = |it: &TaggedCell| check_has_common_revocations(mesh, &it.cell, &it.report.view);
    let widen_at = Instant::now() + grace;
    while room < count as u64 {
        match poll.next((!rest.is_empty()).then_some(widen_at), is_fit) {
            Some(tagged) => {
                room = room.saturating_add(tagged.room());
                found.push(tagged);
            }
            None if rest.is_empty() => {
                return Err(poll.error(&format!(
                    "the cells that show a tag have room for {room} of these {count} volumes"
                )));
            }
            None => poll.ask(std::mem::take(&mut rest), timeout),
        }
    }
    let deadline = Instant::now() + grace;
    found.extend(std::iter::from_fn(|| poll.next(Some(deadline), is_fit)));
    poll.failures.iter().for_each(|why| say(format_args!("note: {why:#}")));
    poll.awaited
        .iter()
        .for_each(|it| say(format_args!("note: cell {it} is silent, and gets none")));
    Ok(found)
}

/// The cell whose present identity has the `tag` that `name` bears.
pub(crate) fn cell_with(
    mesh: &MeshDir,
    (name, tag): (&str, Tag),
    timeout: Duration,
) -> Result<Cell> {
    const IF_RECOVERED: &str = "A name from before its cell was recovered or given up can never be \
        created. If it exists, sign it with --cell and without --new. Choose another only if it has \
        never had a manifest";
    let cells = mesh.founded_cells(None)?;
    for cell in &cells {
        match tags::identity_with(cell, tag)? {
            Some(identity) if identity == cell.charter()?.id() => return Ok(cell.clone()),
            Some(identity) if cell.charter()?.predecessors().contains(&identity) => {
                return Err(invalid!(
                    "no cell has the tag of {name:?} any more, since cell {} has been recovered. \
                     {IF_RECOVERED}",
                    cell.name
                ));
            }
            _ => {}
        }
    }
    let mut poll = Poll::new();
    poll.ask(cells, timeout);
    match std::iter::from_fn(|| poll.next(None, |_| Ok(()))).find(|tagged| tagged.tag == tag) {
        Some(tagged) => Ok(tagged.cell),
        None => Err(poll.error(&format!(
            "no cell of this mesh directory shows the tag of {name:?}. {HOW_TO_MERGE}. {IF_RECOVERED}"
        ))),
    }
}
