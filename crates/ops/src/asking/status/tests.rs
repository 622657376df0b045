use super::*;
use crate::files::config::Config;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::testbed::Testbed;

const ID: Option<CellId> = Some(CellId([7; 32]));

fn member(seat: SeatId) -> MemberId {
    MemberId([seat as u8 + 1; 8])
}

/// The answer of a node of three that follows seat 0, and sees the seats in these `states`.
fn answer(seat: SeatId, states: [SeatState; 3]) -> Option<NodeStatus> {
    let seen = |(seat, state): (Seat, _)| SeatView {
        member: Some(member(seat.id)),
        seat,
        retired: false,
        state,
        security_version: Some(1),
        signer_serial: Some(1),
    };
    let healthy = states == [SeatState::Voter; 3];
    let view = CellView {
        healthy,
        failures_tolerated: healthy.into(),
        voters: 3,
        seats: Testbed::new(1).rules(3, 0).seats.into_iter().zip(states).map(seen).collect(),
        ..CellView::default()
    };
    Some(NodeStatus {
        lineage: Lineage([0; 32]),
        cell: ID,
        member: member(seat),
        seat: Some(seat),
        state: states[usize::from(seat)],
        condition: Condition::Open,
        leader: Some(member(0)),
        term: 2,
        elections: 0,
        applied: 5,
        disk: None,
        restart_obstacle: None,
        view: Some(view),
    })
}

fn summary_of(answers: [Option<NodeStatus>; 3]) -> CellStatus {
    summary_with_silent(answers, 0)
}

fn summary_with_silent(answers: [Option<NodeStatus>; 3], silent: usize) -> CellStatus {
    summarise(&cell_of_three(), ID, &answers, silent)
}

fn cell_of_three() -> Cell {
    let seat = |id| {
        format!(
            "[[cell.seat]]\nid={id}\nmachine='n{id}'\nzone='z{id}'\nclient='n{id}:1'\npeer='n{id}:2'\n"
        )
    };
    let config: Config =
        toml::from_str(&format!("[[cell]]\nname='main'\n{}", [0, 1, 2].map(seat).concat()))
            .unwrap();
    Cell::new("".as_ref(), &Testbed::new(1).authority, &config.cells[0])
}

#[test]
fn a_minority_that_still_hears_paused_voters_is_asked_again() {
    let hears = answer(0, [SeatState::Voter; 3]).unwrap();
    let alone = NodeStatus { condition: Condition::NoMajority, ..hears.clone() };
    for (later, verdict) in [(&alone, CellVerdict::OutOfReach), (&hears, CellVerdict::Degraded)] {
        let mut said = [&hears, later].into_iter().cloned();
        let ask = || vec![Ok(said.next().unwrap()), Err(NoAnswer::Silent), Err(NoAnswer::Silent)];
        assert_eq!(survey_by(&cell_of_three(), ID, ask).verdict, verdict);
    }
}

/// After a recovery, no voter is established until the slowest has fetched the state.
#[test]
fn a_cell_whose_voters_are_all_still_joining_is_open() {
    let joining = [SeatState::Joining; 3];
    let blank = answer(2, joining).map(|node| NodeStatus { view: None, applied: 0, ..node });
    let cell = summary_of([answer(0, joining), answer(1, joining), blank]);
    assert!(cell.open && !cell.healthy && cell.failures_tolerated == 0, "{cell:?}");
    assert_eq!(cell.trouble(), "seats [0, 1, 2] are joining");
}

#[test]
fn nodes_that_only_their_peers_reach_are_neither_down_nor_counted_on() {
    let cell = summary_of([None, None, answer(2, [SeatState::Voter; 3])]);
    assert!(cell.open && !cell.healthy && cell.failures_tolerated == 0, "{cell:?}");
    assert_eq!(cell.seats(|node| node.state == SeatState::Down), [0; 0]);
    assert_eq!(cell.seats(|node| node.leader), [0]);
}

#[test]
fn a_bad_link_between_followers_costs_the_margin_that_the_leader_still_sees() {
    use SeatState::{Down, Voter};
    let views = [[Voter; 3], [Voter, Voter, Down], [Voter, Down, Voter]];
    let cell = summary_of([0, 1, 2].map(|seat| answer(seat, views[usize::from(seat)])));
    assert_eq!((cell.healthy, cell.failures_tolerated), (false, 0));
    assert_eq!(cell.faulty_links, [[1, 2]]);
}

#[test]
fn a_cell_is_closed_only_on_the_word_of_a_node() {
    assert_eq!(summary_of([None, None, None]).verdict, CellVerdict::OutOfReach);
    let alone = answer(0, [SeatState::Voter, SeatState::Down, SeatState::Down]);
    let alone = alone.map(|node| NodeStatus { condition: Condition::NoMajority, ..node });
    let cell = summary_of([alone.clone(), None, None]);
    assert!(!cell.open && cell.verdict == CellVerdict::Closed, "{cell:?}");

    // The operator may be cut off together with that node.
    let verdict = |silent| summary_with_silent([alone.clone(), None, None], silent).verdict;
    assert_eq!([1, 2].map(verdict), [CellVerdict::Closed, CellVerdict::OutOfReach]);
}

fn blank(seat: SeatId, condition: Condition) -> Option<NodeStatus> {
    let node = answer(seat, [SeatState::Joining; 3])?;
    Some(NodeStatus { view: None, applied: 0, leader: None, condition, ..node })
}

#[test]
fn a_cell_whose_founders_wait_for_its_first_state_is_opening_unless_most_are_gone() {
    use Condition::{AwaitingActivation, MajorityRestarted, Open};
    let verdict =
        |second| summary_of([None, blank(1, second), blank(2, AwaitingActivation)]).verdict;
    assert_eq!([AwaitingActivation, Open].map(verdict), [CellVerdict::Opening; 2]);
    assert_eq!(verdict(MajorityRestarted), CellVerdict::Closed);
}

#[test]
fn an_old_mesh_directory_does_not_call_for_a_recovery_of_a_cell_whose_successor_serves() {
    let successor = |seat| {
        let node = answer(seat, [SeatState::Voter; 3])?;
        Some(NodeStatus { cell: Some(CellId([8; 32])), ..node })
    };
    let cell = summary_of([0, 1, 2].map(successor));
    assert_eq!(cell.verdict, CellVerdict::Superseded);
    let inactive =
        |seat| Some(NodeStatus { condition: Condition::AwaitingActivation, ..successor(seat)? });
    assert_eq!(summary_of([0, 1, 2].map(inactive)).verdict, CellVerdict::Opening);
    assert!(!cell.open && cell.reason.contains("restart no node"), "{cell:?}");
}

#[test]
fn one_host_makes_no_cell_look_healthy() {
    use SeatState::{Down, Voter};
    let behind =
        |seat| answer(seat, [Voter, Down, Voter]).map(|it| NodeStatus { state: Voter, ..it });
    let silent_about_links = |mut node: NodeStatus| {
        node.view.as_mut().unwrap().seats[1].state = Voter;
        node
    };
    for (term, member) in [(1000, member(2)), (2, member(0))] {
        let liar = answer(2, [Voter; 3]).map(|it| NodeStatus { term, member, applied: 9, ..it });
        let [first, second] = [0, 1].map(|seat| behind(seat).map(silent_about_links));
        let cell = summary_of([first, second, liar]);
        assert_eq!((cell.verdict, cell.failures_tolerated), (CellVerdict::Degraded, 0));
    }
}

#[test]
fn one_host_makes_no_closed_cell_look_open_or_superseded() {
    for cell in [ID, Some(CellId([8; 32]))] {
        let liar = answer(0, [SeatState::Voter; 3]).map(|it| NodeStatus { cell, ..it });
        let restarted = |seat| blank(seat, Condition::MajorityRestarted);
        let cell = summary_of([liar, restarted(1), restarted(2)]);
        assert_eq!(
            (cell.verdict, cell.condition),
            (CellVerdict::Closed, Condition::MajorityRestarted)
        );
    }
}

#[test]
fn no_recovery_is_called_for_while_two_voters_may_resume() {
    let apart = |seat| {
        let node = answer(seat, [SeatState::Voter; 3])?;
        Some(NodeStatus { condition: Condition::NoMajority, ..node })
    };
    for claim in [Condition::MajorityRestarted, Condition::Halted] {
        let paused = summary_with_silent([None, None, blank(2, claim)], 2);
        assert_eq!(
            (paused.verdict, paused.condition),
            (CellVerdict::OutOfReach, Condition::NoMajority)
        );
        assert_eq!(
            summary_of([apart(0), apart(1), blank(2, claim)]).condition,
            Condition::NoMajority
        );
        assert_eq!(summary_with_silent([None, None, blank(2, claim)], 1).condition, claim);
    }
}

#[test]
fn stopped_spares_hide_no_restarted_majority() {
    let mut answers = vec![None; 7];
    (0..3).for_each(|seat| answers[usize::from(seat)] = blank(seat, Condition::NoMajority));
    assert_eq!(why_closed(ID, &answers, 0), Condition::MajorityRestarted);
}

#[test]
fn most_seats_with_no_state_beside_stopped_ones_have_restarted_whatever_they_know() {
    let unsure = |seat| blank(seat, Condition::NoMajority);
    assert_eq!(summary_of([None, unsure(1), unsure(2)]).condition, Condition::MajorityRestarted);
    assert_eq!(summary_of([None, None, unsure(2)]).condition, Condition::NoMajority);
}

#[test]
fn a_cell_is_not_closed_while_the_nodes_of_its_removed_seats_hear_of_a_leader() {
    let removed = |seat| blank(seat, Condition::Open);
    for answers in [[0, 1, 2].map(removed), [None, None, removed(2)]] {
        let cell = summary_of(answers);
        assert_eq!(cell.verdict, CellVerdict::OutOfReach);
        assert!(cell.reason.contains("config may be out of date"), "{cell:?}");
    }
}

#[test]
fn seats_that_the_config_lacks_may_be_a_majority_unless_they_are_on_their_way_out() {
    let beside = |ids: &[SeatId], retired, condition| {
        let mut node = answer(0, [SeatState::Voter; 3]).unwrap();
        let seats = &mut node.view.as_mut().unwrap().seats;
        for &id in ids {
            let (seat, state) = (Testbed::new(1).seat(id), SeatState::Spare);
            seats.push(SeatView { seat, retired, state, ..seats[0].clone() });
        }
        let restarted = |seat| blank(seat, Condition::MajorityRestarted);
        summary_of([Some(NodeStatus { condition, ..node }), restarted(1), restarted(2)])
    };
    let cut_off = beside(&[3, 4], false, Condition::NoMajority);
    assert_eq!(
        (cut_off.verdict, cut_off.condition),
        (CellVerdict::OutOfReach, Condition::NoMajority)
    );
    assert!(cut_off.reason.contains("lacks the seats [3, 4]"), "{cut_off:?}");
    assert!(beside(&[3], false, Condition::Open).open);
    assert_eq!(beside(&[3], false, Condition::NoMajority).verdict, CellVerdict::Closed);
    assert_eq!(beside(&[3, 4], true, Condition::NoMajority).verdict, CellVerdict::Closed);
}

/// Under load a write waits for several syncs, so disks that all take writes can seem to stall.
#[test]
fn a_cell_whose_disks_are_only_slow_is_not_called_closed() {
    use CellVerdict::{Closed, Degraded};
    for (hung, verdict) in [(0, Degraded), (1, Degraded), (2, Closed), (3, Closed)] {
        let cell = summary_of([0, 1, 2].map(|seat| {
            let mut node = answer(seat, [SeatState::Voter; 3])?;
            (node.condition, node.disk) =
                (Condition::DisksStalled, (seat < hung).then_some(DiskFault::Hung));
            let view = node.view.as_mut()?;
            (view.healthy, view.failures_tolerated) = (false, 0);
            Some(node)
        }));
        assert_eq!((cell.verdict, cell.open), (verdict, verdict == Degraded), "{hung}");
        assert_eq!((cell.healthy, cell.failures_tolerated), (false, 0));
        assert!(cell.trouble().contains("disk"), "{}", cell.trouble());
    }
}

/// The verdict on stalled voters that say `hung`, except when `has_written(seat, round)`.
fn watch_disks(swap_is_open: bool, has_written: fn(SeatId, u16) -> bool) -> CellStatus {
    let mut rounds = 0..;
    survey_by(&cell_of_three(), ID, || {
        let round = rounds.next().unwrap();
        let stalled = |seat| {
            let mut node = answer(seat, [SeatState::Voter; 3]).unwrap();
            node.condition = Condition::DisksStalled;
            node.disk = (!has_written(seat, round)).then_some(DiskFault::Hung);
            let view = node.view.as_mut().unwrap();
            (view.healthy, view.failures_tolerated, view.swap_is_open) = (false, 0, swap_is_open);
            Ok(node)
        };
        (0..3).map(stalled).collect()
    })
}

/// Between two slow syncs a node says `hung`, and no two of these finish one together.
#[test]
fn a_cell_is_not_called_closed_if_most_disks_finish_a_write_while_it_is_watched() {
    let cell = watch_disks(false, |seat, round| seat == round);
    assert_eq!((cell.verdict, cell.failures_tolerated), (CellVerdict::Degraded, 0));
    assert_eq!(cell.nodes[2].disk, Some(DiskFault::Hung));
}

#[test]
fn a_cell_is_called_closed_if_most_disks_stay_hung() {
    let cell = watch_disks(false, |seat, round| seat == 0 && round % 2 == 0);
    assert_eq!((cell.verdict, cell.condition), (CellVerdict::Closed, Condition::DisksStalled));
    assert!(cell.nodes[1..].iter().all(|node| node.disk == Some(DiskFault::Hung)));
}

/// No view says which seats are in which set of voters.
#[test]
#[should_panic(expected = "called closed")]
fn known_issue_slow_disks_do_not_close_a_cell_during_a_change_of_voters() {
    assert!(
        watch_disks(true, |_, _| true).open,
        "every disk takes writes, and it is called closed"
    );
}
