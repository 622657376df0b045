//! What each verb would order, and what the operator is asked first. Nothing here sends an order.

use super::{LostCellsArg, Setting};
use crate::args::VolumesArg;
use crate::failure::Failure;
use anyhow::Result;
use tallyguard_ops::asking::gaps;
use tallyguard_ops::asking::listing::VolumePages;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::Name;
use tallyguard_ops::policy::floors;
use tallyguard_ops::policy::order_checks::check_running_nodes;
use tallyguard_ops::policy::zones;
use tallyguard_ops::records::register::Register;
use tallyguard_ops::succession::founding;
use tallyguard_ops::volumes::{move_harm, moves};
use tallyguard_ops::{in_parallel, revocation, volumes};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::Action;

const SHOWN_NAMES: usize = 10;

#[derive(clap::Subcommand)]
pub enum OrderVerb {
    /// Let one voter stop. The permit ends when a new member has taken its seat.
    Permit { seat: SeatId },
    /// Withdraw the open permit.
    CancelPermit,
    /// Add a seat, which the config must already list, as a spare.
    AddSeat { seat: SeatId },
    /// Remove a seat. If it votes, a spare takes over first.
    RemoveSeat { seat: SeatId },
    /// Change how many seats vote: 3, 5 or 7.
    Voters { count: u8 },
    /// Refuse new volumes once the cell holds this many records, so that its nodes' memory lasts.
    VolumeLimit { records: u64 },
    /// Admit no node below this security version, ever again. Upgrade every node first.
    NodeFloor {
        version: u32,
        #[command(flatten)]
        reach: Reach,
    },
    /// Serve no release of this program below this security version, ever again.
    ProgramFloor {
        program: String,
        version: u32,
        #[command(flatten)]
        reach: Reach,
    },
    /// Retire every signing key with a lower serial. Programs signed by one stop at once.
    SignerFloor {
        serial: u32,
        #[command(flatten)]
        reach: Reach,
    },
    /// Serve no program or node on this machine, ever again: in every cell, or only in --cell.
    RevokeMachine { name: Name },
    /// Destroy volumes for ever, such as one whose disk is lost. Their names cannot be used again.
    ///
    /// With --cell, it does nothing unless that cell keeps them all.
    Retire {
        #[command(flatten)]
        volumes: VolumesArg,
    },
    /// Give volumes to another program, which can then read and change all that they hold.
    ///
    /// With --cell, it does nothing unless that cell keeps them all.
    SetProgram {
        /// The name in the new program's manifests.
        program: String,
        #[command(flatten)]
        volumes: VolumesArg,
    },
    /// Move volumes to another cell while their programs run. It is safe to run again.
    ///
    /// With --cell, it does nothing unless each of them leaves that cell or goes to it.
    Move {
        #[command(flatten)]
        volumes: VolumesArg,
        /// The cell that is to keep them.
        #[arg(long, value_name = "CELL")]
        to: String,
    },
    /// Have the old cell, named with --cell, send moved volumes again, to the config's addresses.
    ///
    /// Running `move` again does this too, for volumes that are still on their way.
    Resend {
        #[command(flatten)]
        volumes: VolumesArg,
        /// The cell that they moved to.
        #[arg(long, value_name = "CELL")]
        to: String,
        // Gains volumes that a recovery lost; nothing to measure. Off, since they come back as they
        // were at the move. Turn it on after such a recovery. See journal/moves.md.
        /// Also send those that it had confirmed, as they were then, if a recovery has lost them.
        #[arg(long)]
        delivered: bool,
        #[command(flatten)]
        lost_cells: LostCellsArg,
    },
    /// Have a cell send again all that it has in transit, whichever key ordered it.
    ResendAll,
    /// Use up the next number, so that an order that got no receipt can no longer take effect.
    Withdraw,
}

#[derive(clap::Args)]
pub struct Reach {
    // Gains cells whose floors stay level; nothing to measure. Off, since a floor never falls, and
    // one cell should have it first. Turn it on after that. See journal/floors-in-many-cells.md.
    /// Raise it in every cell at once.
    #[arg(long)]
    all_cells: bool,
}

pub struct DraftedOrders {
    /// Each with the cell that it is for.
    pub orders: Vec<(Cell, Action)>,
    /// What they would do for good, and the word that allows it.
    pub question: Option<(String, &'static str)>,
    pub sending: Sending,
}

pub enum Sending {
    InTurn,
    /// One floor or revocation, to every cell or to --cell.
    AtOnce(Action),
    /// Also finishes earlier moves of these volumes. It has the new cell's floors, from before the question.
    Move(Vec<String>, Box<Cell>, FloorLevels),
}

impl DraftedOrders {
    fn of(orders: Vec<(Cell, Action)>) -> Self {
        Self { orders, question: None, sending: Sending::InTurn }
    }

    fn asking(self, meaning: Option<String>, word: &'static str) -> Self {
        Self { question: meaning.map(|meaning| (meaning, word)), ..self }
    }
}

pub fn draft(verb: OrderVerb, setting: &Setting, signer: &Signer) -> Result<DraftedOrders> {
    let &Setting { ref mesh, timeout, .. } = setting;
    let plain = |action| Ok(DraftedOrders::of(vec![(setting.cell()?, action)]));
    let found = |volumes: VolumesArg| {
        let names = volumes::without_long_destroyed(mesh, volumes.read()?, timeout)?;
        volumes::find_stranded(mesh, &names, None, timeout).map(|()| names)
    };
    match verb {
        OrderVerb::Permit { seat } => plain(Action::Permit(seat)),
        OrderVerb::CancelPermit => plain(Action::CancelPermit),
        OrderVerb::Withdraw => plain(Action::Skip),
        OrderVerb::AddSeat { seat } => {
            let cell = setting.cell()?;
            let seat = founding::enrolled_seat(mesh, cell.seat(seat)?)?;
            zones::check(mesh, &cell, &seat.zone, setting.timeout)?;
            plain(Action::AddSeat(seat))
        }
        OrderVerb::RemoveSeat { seat } => plain(Action::RemoveSeat(seat)),
        OrderVerb::Voters { count } => plain(Action::SetVoters(count)),
        OrderVerb::VolumeLimit { records } => plain(Action::VolumeLimit(records)),
        OrderVerb::NodeFloor { version, reach } => {
            floor(setting, signer, reach, Action::NodeFloor(version))
        }
        OrderVerb::ProgramFloor { program, version, reach } => {
            floor(setting, signer, reach, Action::ProgramFloor { program, version })
        }
        OrderVerb::SignerFloor { serial, reach } => {
            floor(setting, signer, reach, Action::SignerFloor(serial))
        }
        OrderVerb::RevokeMachine { name } => revoke(setting, &name),
        OrderVerb::Retire { volumes } => {
            let names = found(volumes)?;
            let meaning = format!("This destroys {} for ever.", listed(&names));
            Ok(DraftedOrders::of(volumes::retirements(mesh, &names)?)
                .asking(Some(meaning), "destroy"))
        }
        OrderVerb::SetProgram { program, volumes } => {
            let names = found(volumes)?;
            let orders = volumes::reassignments(mesh, &names, &program)?;
            let register = Register::read(&mesh.path)?;
            register.check_spelling_of_program(&program)?;
            let is_known = register.releases().any(|(name, _)| name == program);
            let meaning = format!(
                "This gives {} to {program:?}, which has {}been signed here. It can then read and \
                 change all that they hold, and any other program's instance stops at once.",
                listed(&names),
                if is_known { "" } else { "never " }
            );
            Ok(DraftedOrders::of(orders).asking(Some(meaning), "give"))
        }
        OrderVerb::Move { volumes, to } => {
            let (names, to) = (found(volumes)?, mesh.cell(Some(&to))?);
            if setting.is_offline {
                return Ok(DraftedOrders::of(moves::drafts(mesh, &names, &to)?));
            }
            let orders = moves::drafts(mesh, &names, &to)?;
            let floors = move_harm::floors_of(&to, timeout)?;
            let harm = move_harm::describe(mesh, &orders, timeout)?;
            let draft = DraftedOrders::of(orders).asking(harm, "move");
            Ok(DraftedOrders { sending: Sending::Move(names, Box::new(to), floors), ..draft })
        }
        OrderVerb::Resend { volumes, to, delivered, lost_cells } => {
            let (from, to, names) = (setting.cell()?, mesh.cell(Some(&to))?, volumes.read()?);
            let meaning = format!(
                "If cell {} has lost any of {}, this restores it as it was when it moved. Writes \
                 that were acked since then would be undone.",
                to.name,
                listed(&names)
            );
            let orders = moves::resends(mesh, &from, &names, &to, delivered)?;
            lost_cells.check(mesh, &orders)?;
            Ok(DraftedOrders::of(orders).asking(delivered.then_some(meaning), "restore"))
        }
        OrderVerb::ResendAll => {
            let signer = signer.delegation.unverified();
            Ok(DraftedOrders::of(moves::resends_of_all(mesh, signer, &setting.cell()?, timeout)?))
        }
    }
}

fn floor(setting: &Setting, signer: &Signer, reach: Reach, floor: Action) -> Result<DraftedOrders> {
    let (cells, sending) = match reach.all_cells {
        true if setting.is_offline || setting.named.flag().is_some() => {
            return Err(Failure::usage("--all-cells goes with neither --cell nor --out").into());
        }
        true => (setting.mesh.founded_cells(None)?, Sending::AtOnce(floor.clone())),
        false => (vec![setting.cell()?], Sending::InTurn),
    };
    let meanings = in_parallel(&cells, |cell| describe_floor(setting, signer, cell, &floor));
    let meaning = meanings.into_iter().collect::<Result<Vec<_>>>()?.join("\n");
    let orders = cells.into_iter().map(|cell| (cell, floor.clone())).collect();
    Ok(DraftedOrders { orders, question: Some((meaning, "raise")), sending })
}

fn describe_floor(
    setting: &Setting,
    signer: &Signer,
    cell: &Cell,
    floor: &Action,
) -> Result<String> {
    // With no question to put, the floor must be pending before any node is asked.
    let review = match setting.is_offline || setting.confirm.yes {
        true => None,
        false => gaps::review_unless_down(cell, setting.timeout)?,
    };
    let volumes = review.as_ref().map(|it| VolumePages::after(cell, it, setting.timeout));
    let meaning = floors::describe(&setting.mesh, signer, (cell, volumes.transpose()?), floor)?;
    // This only saves a question. The order checks again.
    review.iter().try_for_each(|review| check_running_nodes(floor, &review.view))?;
    Ok(meaning)
}

fn revoke(setting: &Setting, name: &Name) -> Result<DraftedOrders> {
    let (mesh, only) = (&setting.mesh, setting.named.flag());
    let machine = MachineTag::new(mesh.machine(name)?);
    let cells = if setting.is_offline { vec![mesh.cell(only)?] } else { mesh.founded_cells(only)? };
    let meaning = revocation::describe(mesh, name, &cells)?;
    let orders = cells.into_iter().map(|cell| (cell, Action::RevokeMachine(machine))).collect();
    let draft = DraftedOrders::of(orders).asking(Some(meaning), "revoke");
    Ok(DraftedOrders { sending: Sending::AtOnce(Action::RevokeMachine(machine)), ..draft })
}

fn listed(names: &[String]) -> String {
    let more = if names.len() > SHOWN_NAMES { " and more" } else { "" };
    format!("{} volumes ({:?}{more})", names.len(), &names[..names.len().min(SHOWN_NAMES)])
}
