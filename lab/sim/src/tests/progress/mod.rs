//! Progress during faults: while a majority is well and connected, the rest can do no more harm
//! than by stopping.

mod cuts;
mod forgers;
mod hosts;
mod ploys;
mod restarts;
mod stalls;
mod tails;
mod trial;

use crate::world::Checked;
use cuts::Pattern;
use hosts::Plot;
use std::fmt::Debug;
use std::sync::Mutex;
use trial::Harm;

/// Plays every case, on all cores, and fails if any breaks the promise.
fn assert_harmless<C: Send, D: Debug>(
    cases: impl Iterator<Item = C> + Send,
    play: impl Fn(C) -> Checked<(D, Harm)> + Sync,
) {
    let results = Mutex::new((0, Harm::default(), Vec::new()));
    crate::sweep::on_all_cores(cases, |case| {
        let (description, harm) = play(case).unwrap();
        let (played, worst, broken) = &mut *results.lock().unwrap();
        (*played, *worst) = (*played + 1, worst.worst(harm));
        broken.extend((!harm.is_allowed()).then(|| format!("{harm:?}: {description:?}")));
    });
    let (played, worst, broken) = results.into_inner().unwrap();
    println!("the worst of {played} cases: {worst:?}");
    let first = broken[..broken.len().min(5)].join("\n");
    assert!(broken.is_empty(), "{} of {played} cases break the promise:\n{first}", broken.len());
}

fn assert_cuts_harmless(patterns: impl Iterator<Item = Pattern> + Send) {
    assert_harmless((0..).zip(patterns), |(seed, pattern)| {
        pattern.play(seed).map(|harm| ((seed, pattern), harm))
    });
}

fn assert_creeping_harmless(seeds: std::ops::Range<u64>) {
    assert_harmless(seeds.map(Plot::creeping), |plot| plot.play().map(|harm| (plot, harm)));
}

#[test]
fn no_pattern_of_cuts_among_three_voters_is_felt() {
    assert_cuts_harmless(std::iter::repeat_n(Pattern::all(3), 4).flatten());
}

#[test]
fn a_sample_of_the_patterns_of_cuts_among_five_voters_is_not_felt() {
    assert_cuts_harmless(Pattern::all(5).into_iter().step_by(47));
}

#[test]
fn creeping_delays_are_not_felt() {
    assert_creeping_harmless(0..50);
}

#[test]
fn hosts_that_search_for_the_most_harmful_delays_find_none() {
    assert_harmless((0..8).map(Plot::hostile), |plot| plot.sharpen(8));
}

#[test]
fn hostile_candidates_neither_hold_up_an_election_nor_keep_winning() {
    let plots = (0..24).map(Plot::against_elections).chain((0..8).map(Plot::deaf_candidates));
    assert_harmless(plots, |plot| plot.play().map(|it| (plot, it)));
}

#[test]
#[ignore = "takes up to an hour of processor time"]
fn at_length_no_pattern_of_cuts_among_five_voters_is_felt() {
    assert_cuts_harmless(Pattern::all(5).into_iter());
}

#[test]
#[ignore = "takes up to an hour of processor time"]
fn at_length_creeping_delays_are_not_felt() {
    assert_creeping_harmless(50..2050);
}

#[test]
#[ignore = "takes up to an hour of processor time"]
fn at_length_hostile_hosts_find_no_harmful_delays() {
    assert_harmless((8..68).map(Plot::hostile), |plot| plot.sharpen(80));
}

/// Agents that have no gateway, and reach the troubled nodes too.
mod lone_agents {
    use super::*;
    use trial::Reach::EveryNodeWithNoGateway as LONE;

    fn assert_all_harmless(one_cut_in: usize, creeping_plots: u64, hostile_plots: u64) {
        let patterns = [Pattern::all(5).into_iter().step_by(one_cut_in).collect(), Pattern::all(3)];
        assert_harmless((0..).zip(patterns.concat()), |(seed, pattern)| {
            pattern.play_reaching(Some(LONE), seed).map(|harm| ((seed, pattern), harm))
        });
        let creeping = (0..creeping_plots).map(|seed| Plot::creeping(seed).reaching(LONE));
        assert_harmless(creeping, |plot| plot.play().map(|harm| (plot, harm)));
        let hostile = (0..hostile_plots).map(|seed| Plot::hostile(seed).reaching(LONE));
        assert_harmless(hostile, |plot| plot.sharpen(8));
    }

    #[test]
    fn cuts_and_delays_are_not_felt() {
        assert_all_harmless(47, 25, 4);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn at_length_cuts_and_delays_are_not_felt() {
        assert_all_harmless(7, 500, 60);
    }
}

/// In a busy cell, every round goes first to only a majority.
#[cfg(debug_assertions)]
mod large_rounds {
    use super::*;
    use tallyguard_node_core::LARGE_ROUND;

    fn assert_all_harmless(one_cut_in: usize, creeping_plots: u64, hostile_plots: u64) {
        let patterns = [Pattern::all(3), Pattern::all(5).into_iter().step_by(one_cut_in).collect()];
        assert_harmless((0..).zip(patterns.concat()), |(seed, pattern)| {
            LARGE_ROUND.shrink_alone(|| pattern.play(seed)).map(|harm| ((seed, pattern), harm))
        });
        assert_harmless((0..creeping_plots).map(Plot::creeping), |plot| {
            LARGE_ROUND.shrink_alone(|| plot.play()).map(|harm| (plot, harm))
        });
        assert_harmless((0..hostile_plots).map(Plot::hostile), |plot| {
            LARGE_ROUND.shrink_alone(|| plot.sharpen(8))
        });
    }

    #[test]
    fn cuts_and_delays_in_the_first_majority_are_not_felt() {
        assert_all_harmless(199, 25, 4);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn at_length_cuts_and_delays_in_the_first_majority_are_not_felt() {
        assert_all_harmless(7, 500, 60);
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;
    use tallyguard_protocol::planted::Bug;

    fn is_caught(bug: Bug, play: impl Fn(u64) -> Checked<Harm>) {
        let stops_boots = |&seed: &u64| bug.plant(|| play(seed)).unwrap().stopped_a_boot();
        let seed = (0..100).find(stops_boots).unwrap_or_else(|| panic!("nothing caught {bug:?}"));
        assert!(play(seed).unwrap().is_allowed(), "case {seed} fails without the bug too");
    }

    #[test]
    fn a_voter_that_needs_its_own_link_to_the_leader_is_caught() {
        let single_cuts: Vec<_> =
            Pattern::all(3).into_iter().filter(|pattern| pattern.cuts.len() == 1).collect();
        is_caught(Bug::OnlyTheLeaderHelps, |seed| {
            single_cuts[seed as usize % single_cuts.len()].play(seed)
        });
    }

    #[test]
    fn a_newcomer_that_needs_its_own_link_to_the_leader_is_caught() {
        let play = || restarts::restart_beyond_a_cut(0).unwrap();
        assert!(Bug::OnlyTheLeaderHelps.plant(play).kept_a_seat_empty());
        assert!(play().is_allowed());
    }

    fn is_shown(bug: Bug, ploy: fn(u64) -> Checked<Harm>, shows: fn(Harm) -> bool) {
        let seeds = (0..18).filter(|&seed| shows(bug.plant(|| ploy(seed)).unwrap()));
        let seeds: Vec<u64> = seeds.collect();
        assert!(!seeds.is_empty(), "nothing caught {bug:?}");
        println!("seeds {seeds:?} catch {bug:?}");
    }

    #[test]
    fn a_leader_that_alone_judges_the_voters_is_caught() {
        let (bug, shows) = (Bug::LeaderAloneJudgesVoters, |it: Harm| it.well_voters_replaced > 0);
        is_shown(bug, ploys::mend_a_link_by_half, shows);
        // The probe must commit before the victim's link looks poor, as it does one time in ten.
        let hurry = |seed| ploys::hurry_the_clock_and_probe(seed).unwrap();
        let seed = (0..200).find(|&seed| shows(bug.plant(|| hurry(seed)))).expect("it is caught");
        assert!(hurry(seed).is_allowed(), "case {seed} fails without the bug too");
    }

    #[test]
    fn voters_that_stop_for_a_commit_that_only_the_leader_has_seen_are_caught() {
        let stops_writes = |harm: Harm| harm.longest_wait > 10 * trial::LONGEST_WAIT;
        is_shown(Bug::LeaderIsTakenAtItsWord, ploys::hide_a_commit, stops_writes);
    }

    #[test]
    fn an_election_that_hears_every_candidate_every_time_is_caught() {
        is_caught(Bug::EveryCandidateIsHeard, |seed| Plot::deaf_candidates(seed).play());
    }

    #[test]
    fn a_leader_that_is_replaced_only_when_silent_is_caught() {
        is_caught(Bug::LeaderJudgedBySilence, |seed| Plot::creeping(seed).play());
    }
}
