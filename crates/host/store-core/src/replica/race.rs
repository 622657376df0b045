//! Says when a fetch *races* several peers, and which of them it then pauses.
//!
//! Only a race shows whether another peer is quicker. But on a link that the peers share, it halves the speed. So races
//! are short, and come ever more seldom unless the winner slows.

use std::time::Duration;

/// How often a fetch compares its peers. Over slow links a *heat* is longer, so that it takes in several answers.
const SHORTEST_HEAT: Duration = Duration::from_millis(250);
const LONGEST_HEAT: Duration = Duration::from_secs(2);
/// The heats between two races.
const FIRST_CALM: u32 = 16;
const LONGEST_CALM: u32 = 64;
/// A race would cost more than it could gain if the file has less time to go, or twice that if nobody waits.
const NEARLY_DONE: Duration = Duration::from_secs(1);

/// Which peers may join a race.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RaceEntry {
    /// Those whose links are quick, and have little to do.
    WithSlack,
    /// Those whose links have nothing as pressing in line.
    Idle,
    Any,
}

/// How one peer does.
#[derive(Debug, Default)]
pub(super) struct Runner {
    pub is_paused: bool,
    /// The bytes that it has brought in this heat.
    pub gain: u64,
    /// In bytes a second, in the last two heats, if it ran in them.
    speed: Option<u64>,
    earlier_speed: Option<u64>,
}

impl Runner {
    pub fn paused() -> Self {
        Self { is_paused: true, ..Self::default() }
    }
}

/// A runner at the end of a heat.
pub(super) struct RunnerStanding<'a> {
    pub runner: &'a mut Runner,
    pub left: u64,
    /// It waits in its link's line.
    pub is_parked: bool,
    /// How long its link's answers take.
    pub latency: Duration,
}

impl RunnerStanding<'_> {
    fn speed(&self) -> u64 {
        self.runner.speed.unwrap_or(0)
    }

    fn time_left(&self) -> Duration {
        Duration::try_from_secs_f64(self.left as f64 / self.speed() as f64).unwrap_or(Duration::MAX)
    }

    fn is_in_line(&self) -> bool {
        self.is_parked && self.speed() == 0
    }

    /// A distant peer takes some round trips to reach its speed.
    fn has_shown_its_speed(&self) -> bool {
        self.runner.earlier_speed.is_some_and(|earlier| 2 * self.speed() <= 3 * earlier)
    }
}

#[derive(Debug)]
pub(super) struct PeerRace {
    pub began_at: Duration,
    heat_began_at: Duration,
    pub heat_ends_at: Duration,
    /// When it races even busy peers, and how long a race puts that off.
    calm_until: Duration,
    calm: u32,
    /// In the last race's last heat.
    winning_speed: u64,
}

impl PeerRace {
    pub fn new(now: Duration) -> Self {
        Self {
            began_at: now,
            heat_began_at: now,
            heat_ends_at: now + SHORTEST_HEAT,
            calm_until: now + FIRST_CALM * SHORTEST_HEAT,
            calm: FIRST_CALM,
            winning_speed: u64::MAX,
        }
    }

    /// Someone has begun to wait for the fetch.
    pub fn hurry(&mut self, now: Duration) {
        self.heat_ends_at = self.heat_ends_at.min(now + SHORTEST_HEAT);
        self.winning_speed = u64::MAX;
    }

    /// Takes those that run, and pauses the losers. It says who may join, if a race is to begin.
    pub fn end_heat(
        &mut self,
        mut field: Vec<RunnerStanding>,
        can_wait: bool,
        now: Duration,
    ) -> Option<RaceEntry> {
        let took = now - std::mem::replace(&mut self.heat_began_at, now);
        for RunnerStanding { runner, .. } in &mut field {
            let speed = std::mem::take(&mut runner.gain) as f64 / took.as_secs_f64();
            runner.earlier_speed = runner.speed.replace(speed as u64);
        }
        let heat = field.iter().map(|it| 2 * it.latency).fold(LONGEST_HEAT, Duration::min);
        let heat = heat.max(SHORTEST_HEAT);
        // Thousands may wait in line, so each looks ever less often.
        let is_in_line = can_wait && field.iter().all(RunnerStanding::is_in_line);
        self.heat_ends_at =
            now + if is_in_line { heat.max((now - self.began_at) / 8) } else { heat };

        field.sort_by_key(|it| (it.time_left(), it.is_parked));
        let (leader, others) = field.split_first_mut()?;
        for other in others.iter_mut() {
            if other.is_in_line() || leader.speed() > 0 && other.has_shown_its_speed() {
                *other.runner = Runner::paused();
            }
        }
        if !others.is_empty() {
            (self.winning_speed, self.calm_until) = (leader.speed(), now + self.calm * heat);
            None
        } else if leader.time_left() < NEARLY_DONE * (1 + u32::from(can_wait)) {
            None
        } else if self.calm_until <= now {
            self.calm = (2 * self.calm).min(LONGEST_CALM);
            self.calm_until = now + self.calm * SHORTEST_HEAT;
            Some(RaceEntry::Any)
        } else {
            (leader.speed() <= self.winning_speed / 4).then_some(RaceEntry::Idle)
        }
    }
}
