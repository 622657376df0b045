//! One spell of trouble among a minority, and what programs felt of it.

use crate::calm::CALM_TIMEOUT;
use crate::fleet::ProgramId;
use crate::keys;
use crate::mesh::{NodeId, Place};
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_check::{Call, Op, Outcome};
use tallyguard_node_core::Retention;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::status::SeatState;
use tallyguard_sdk::Options;

/// The promise, in simulated time.
pub const LONGEST_WAIT: Duration = ms(50);
const LONGEST_BOOT: Duration = ms(1000);
/// A well leader may lose its place once, in the confusion as the trouble begins.
const MOST_UNSEATED: usize = 1;

/// From its restart until a node votes again. A leader may have to be replaced on the way.
const LONGEST_RETURN: Duration = ms(2400);

/// One volume's program keeps running. The others' are restarted all the time.
const VOLUMES: usize = 3;

/// Which nodes the relays can reach.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Reach {
    /// The least that the promise allows.
    OneWellNode,
    TheWellNodes,
    /// Through a gateway that all share. Programs then depend on hedges too.
    EveryNode,
    /// Each agent is alone and quiet, and many of its requests are boots, so it earns few hedges.
    EveryNodeWithNoGateway,
}

pub struct Trial {
    pub world: World,
    /// The machines that are well and connected, which are a majority, and the others.
    pub well: Vec<usize>,
    pub troubled: Vec<usize>,
    /// A machine whose node has just been restarted, and must get its seat back.
    pub returning: Option<usize>,
}

/// The worst that happened.
#[derive(Debug, Clone, Copy, Default)]
pub struct Harm {
    pub failed_calls: usize,
    pub longest_wait: Duration,
    pub longest_boot: Duration,
    pub well_leaders_unseated: usize,
    pub seat_empty: Duration,
    pub well_voters_replaced: usize,
}

impl Harm {
    /// Each kind of harm, as a share of what the promise allows.
    fn shares(&self) -> [f64; 6] {
        [
            2.0 * self.failed_calls as f64,
            self.longest_wait.div_duration_f64(LONGEST_WAIT),
            self.longest_boot.div_duration_f64(LONGEST_BOOT),
            self.well_leaders_unseated as f64 / MOST_UNSEATED as f64,
            self.seat_empty.div_duration_f64(LONGEST_RETURN),
            2.0 * self.well_voters_replaced as f64,
        ]
    }

    pub fn total(&self) -> f64 {
        self.shares().iter().sum()
    }

    pub fn is_allowed(&self) -> bool {
        self.shares().iter().all(|&share| share <= 1.0)
    }

    #[cfg(debug_assertions)]
    pub fn stopped_a_boot(&self) -> bool {
        self.longest_boot > LONGEST_BOOT
    }

    #[cfg(debug_assertions)]
    pub fn kept_a_seat_empty(&self) -> bool {
        self.seat_empty > LONGEST_RETURN
    }

    pub fn worst(self, other: Self) -> Self {
        Self {
            failed_calls: self.failed_calls.max(other.failed_calls),
            longest_wait: self.longest_wait.max(other.longest_wait),
            longest_boot: self.longest_boot.max(other.longest_boot),
            well_leaders_unseated: self.well_leaders_unseated.max(other.well_leaders_unseated),
            seat_empty: self.seat_empty.max(other.seat_empty),
            well_voters_replaced: self.well_voters_replaced.max(other.well_voters_replaced),
        }
    }

    fn add(&mut self, call: &Call, now: Duration) {
        let end = call.end_ns.map_or(now, Duration::from_nanos);
        let longest = match call.op {
            Op::Boot { .. } => &mut self.longest_boot,
            _ => &mut self.longest_wait,
        };
        *longest = (end - Duration::from_nanos(call.start_ns)).max(*longest);
        self.failed_calls += usize::from(call.end_ns.is_some() && call.outcome != Outcome::Ok);
    }
}

/// One cell, in which nothing goes wrong by itself.
pub fn quiet_plan(voters: u8, rng: &mut SeededRng) -> Plan {
    Plan {
        cells: 1,
        voters,
        spares: 0,
        volumes: VOLUMES,
        retention: Retention::default(),
        limits: Default::default(),
        options: Options::default(),
        hop: Duration::from_micros(500),
        sync: ms(1),
        peer_fault_rates: FaultRates::default(),
        host_fault_rates: FaultRates::default(),
        hosts_meddle: false,
        faults: Vec::new(),
        liar: None,
        ..Plan::draw(rng)
    }
}

impl Trial {
    /// A cell under load. The leader is the first of the well machines, or of the troubled ones.
    pub fn new(seed: u64, voters: u8, leader_is_well: bool) -> Checked<Self> {
        Self::reaching(None, seed, voters, leader_is_well)
    }

    /// With no `reach`, the seed picks one.
    pub fn reaching(
        reach: Option<Reach>,
        seed: u64,
        voters: u8,
        leader_is_well: bool,
    ) -> Checked<Self> {
        let mut rng = SeededRng::new(seed);
        Self::start(quiet_plan(voters, &mut rng), rng, reach, leader_is_well)
    }

    /// One program keeps running, so nothing goes through the log. The leader is troubled.
    pub fn without_boots(seed: u64, voters: u8, spares: u8) -> Checked<Self> {
        let mut rng = SeededRng::new(seed);
        Self::start(Plan { volumes: 1, spares, ..quiet_plan(voters, &mut rng) }, rng, None, false)
    }

    fn start(
        quiet: Plan,
        mut rng: SeededRng,
        reach: Option<Reach>,
        leader_is_well: bool,
    ) -> Checked<Self> {
        let voters = quiet.voters;
        let reach = reach.unwrap_or(rng.one_of(&[
            Reach::OneWellNode,
            Reach::TheWellNodes,
            Reach::EveryNode,
        ]));
        let plan = Plan { gateways: usize::from(reach == Reach::EveryNode), ..quiet };
        let mut world = World::new(plan, rng);
        world.set_up()?;
        let leader = world.nodes[world.leader(0).expect("it is whole")].place.machine;
        let mut well: Vec<usize> =
            (0..voters.into()).map(|it| (leader + it) % voters as usize).collect();
        if !leader_is_well {
            well.reverse();
        }
        let mut troubled = well.split_off(usize::from(voters / 2 + 1));
        troubled.reverse();
        let reached = match reach {
            Reach::OneWellNode => vec![world.rng.one_of(&well)],
            Reach::TheWellNodes => well.clone(),
            Reach::EveryNode | Reach::EveryNodeWithNoGateway => {
                [well.as_slice(), &troubled].concat()
            }
        };
        let calls_before_a_restart = if reach == Reach::EveryNode { 40 } else { 3 };
        for place in world.places(0).filter(|place| !reached.contains(&place.machine)) {
            world.hide_from_relays(place);
        }
        for volume in 0..world.plan.volumes {
            let id = world.launch_on_true_disk(volume);
            world.run_until(CALM_TIMEOUT, |world| world.programs[id].has_booted)?;
            world.keep_calling(id, (volume > 0).then_some(calls_before_a_restart));
        }
        let warm_up =
            ms(if reach == Reach::EveryNode { 1000 } else { 50 }) + world.rng.up_to(ms(20));
        world.run_for(warm_up)?;
        Ok(Self { world, well, troubled, returning: None })
    }

    /// Runs for `time` under whatever trouble has been set up. A floor is raised at some moment of
    /// it, so that voters fall behind a rules index too.
    pub fn run(mut self, time: Duration) -> Checked<Harm> {
        let world = &mut self.world;
        let first_call = world.history.iter().position(|call| call.end_ns.is_none());
        let (first_call, end) = (first_call.unwrap_or(world.history.len()), world.now + time);
        let order_time = world.now + world.rng.one_of(&[ms(0), ms(5), time / 2]);
        world.send_and_forget(0, world.floor_for_another_program(), order_time);

        let well_voters: Vec<NodeId> = self.well.iter().map(|&it| world.node_on(it)).collect();
        let (mut harm, mut well_leader) = (Harm::default(), None);
        while world.now < end {
            let leader = world.leader(0).map(|id| (id, world.nodes[id].leads));
            let is_well =
                |&(id, _): &(NodeId, _)| self.well.contains(&world.nodes[id].place.machine);
            harm.well_leaders_unseated +=
                usize::from(well_leader.is_some() && well_leader != leader);
            well_leader = leader.filter(is_well);
            self.returning.take_if(|&mut machine| world.votes_on(machine));
            harm.seat_empty += ms(2) * u32::from(self.returning.is_some());
            world.run_for(ms(2))?;
        }
        let votes = |id: NodeId| world.nodes[id].core.as_ref().is_some_and(|it| it.has_a_vote());
        harm.well_voters_replaced = well_voters.into_iter().filter(|&id| !votes(id)).count();
        world.history[first_call..].iter().for_each(|call| harm.add(call, end));
        world.check_history(&[])?;
        Ok(harm)
    }
}

impl World {
    pub(super) fn node_on(&self, machine: usize) -> NodeId {
        self.running_on(machine).expect("it runs")
    }

    pub(super) fn running_on(&self, machine: usize) -> Option<NodeId> {
        self.live(0).find(|(_, node)| node.place.machine == machine).map(|(id, _)| id)
    }

    fn votes_on(&self, machine: usize) -> bool {
        let here = self.live(0).filter(|(_, node)| node.place.machine == machine);
        here.filter_map(|(_, node)| node.status()).any(|it| it.state == SeatState::Voter)
    }

    fn hide_from_relays(&mut self, place: Place) {
        self.machine(place).is_hidden_from_relays = true;
        for client in self.nodes[self.node_on(place.machine)].clients.clone() {
            self.break_connection(client);
        }
    }

    /// Has the program make one call after another, from the moment that it has booted.
    fn keep_calling(&mut self, mut id: ProgramId, restart_after: Option<u64>) {
        let program = &self.programs[id];
        let is_idle = program.has_booted && program.waiting.is_empty();
        if !program.is_alive()
            || (is_idle && restart_after.is_some_and(|calls| program.acks >= calls))
        {
            let volume = program.volume;
            self.kill_program(id);
            id = self.launch_on_true_disk(volume);
        } else if is_idle {
            self.make_any_call(id);
        }
        let pause = self.rng.about(ms(if restart_after.is_some() { 1 } else { 5 }));
        self.after(pause, move |world| world.keep_calling(id, restart_after));
    }

    fn floor_for_another_program(&self) -> AdminRequest {
        let order = Order {
            cell: self.cells[0].charter().id(),
            sequence: self.view(0).expect("it has a leader").next_order,
            action: Action::ProgramFloor { program: "another".into(), version: 1 },
        };
        AdminRequest::Order(Box::new(keys::signer(self.release).sign(order)))
    }
}
