use super::survey::summarise;
use super::unproved::{NoStatus, Probe, SeatReports};
use super::*;
use crate::files::config::Config;
use crate::files::document::Document;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{Lineage, MemberId};
use tallyguard_protocol::status::{NodeStatus, SeatView};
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
        parking: None,
        keeper: None,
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

/// The first `silent` seats with no answer are silent, and the rest refuse the connection.
fn probes(answers: &[Option<NodeStatus>], mut silent: usize) -> Vec<Probe> {
    let mut lack = || match silent.checked_sub(1).inspect(|&fewer| silent = fewer) {
        Some(_) => NoStatus::Silent,
        None => NoStatus::Refused,
    };
    answers.iter().map(|answer| answer.clone().ok_or_else(&mut lack)).collect()
}

fn proved<const SEATS: usize>(answers: [Option<NodeStatus>; SEATS]) -> CellStatus {
    summarise(&cell_of(SEATS), ID, &probes(&answers, 0), ID)
}

fn unproved<const SEATS: usize>(answers: [Option<NodeStatus>; SEATS], silent: usize) -> CellStatus {
    summarise(&cell_of(SEATS), ID, &probes(&answers, silent), None)
}

fn cell_of(seats: usize) -> Cell {
    cell_in("".as_ref(), seats)
}

fn cell_in(mesh: &std::path::Path, seats: usize) -> Cell {
    let seat = |id| {
        format!(
            "[[cell.seat]]\nid={id}\nmachine='n{id}'\nzone='z{id}'\nclient='n{id}:1'\npeer='n{id}:2'\n"
        )
    };
    let config: Config = toml::from_str(&format!(
        "[[cell]]\nname='main'\n{}",
        String::from_iter((0..seats).map(seat))
    ))
    .unwrap();
    Cell::new(mesh, &Testbed::new(1).authority, &config.cells[0])
}

#[test]
fn no_word_of_the_nodes_makes_a_cell_open() {
    let cell = unproved([0, 1, 2].map(|seat| answer(seat, [SeatState::Voter; 3])), 0);
    assert_eq!(cell.verdict, CellVerdict::OutOfReach);
    assert_eq!((cell.open, cell.healthy, cell.failures_tolerated), (false, false, 0));
    assert!(cell.reason.contains("[0, 1, 2] a majority in reach"), "{cell:?}");
}

#[test]
fn no_word_of_the_nodes_closes_a_cell_that_has_signed_an_answer() {
    let cell = proved([0, 1, 2].map(|seat| blank(seat, Condition::MajorityRestarted)));
    assert_eq!((cell.verdict, cell.condition), (CellVerdict::Degraded, Condition::Open));
    assert_eq!((cell.open, cell.failures_tolerated), (true, 0));
}

/// After a recovery, no voter is established until the slowest has fetched the state.
#[test]
fn a_cell_whose_voters_are_all_still_joining_is_open() {
    let joining = [SeatState::Joining; 3];
    let blank = answer(2, joining).map(|node| NodeStatus { view: None, applied: 0, ..node });
    let cell = proved([answer(0, joining), answer(1, joining), blank]);
    assert!(cell.open && !cell.healthy && cell.failures_tolerated == 0, "{cell:?}");
    assert_eq!(cell.trouble(), "seats [0, 1, 2] are joining");
}

#[test]
fn nodes_that_only_their_peers_reach_are_neither_down_nor_counted_on() {
    let cell = proved([None, None, answer(2, [SeatState::Voter; 3])]);
    assert!(cell.open && !cell.healthy && cell.failures_tolerated == 0, "{cell:?}");
    assert_eq!(cell.seats(|node| node.state == SeatState::Down), [0; 0]);
    assert_eq!(cell.seats(|node| node.leader), [0]);
}

#[test]
fn a_bad_link_between_followers_costs_the_margin_that_the_leader_still_sees() {
    use SeatState::{Down, Voter};
    let views = [[Voter; 3], [Voter, Voter, Down], [Voter, Down, Voter]];
    let cell = proved([0, 1, 2].map(|seat| answer(seat, views[usize::from(seat)])));
    assert_eq!((cell.healthy, cell.failures_tolerated), (false, 0));
    assert_eq!(cell.faulty_links, [[1, 2]]);
}

/// The operator may be cut off together with one node, and a firewall refuses connections too.
#[test]
fn seats_that_do_not_answer_close_no_cell() {
    let alone = answer(0, [SeatState::Voter, SeatState::Down, SeatState::Down]);
    let alone = alone.map(|node| NodeStatus { condition: Condition::NoMajority, ..node });
    for (first, silent) in [None, alone].iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
        let cell = unproved([first.clone(), None, None], silent);
        assert_eq!((cell.open, cell.verdict), (false, CellVerdict::OutOfReach));
        assert!(!cell.reason.contains("recover"), "{cell:?}");
    }
}

#[test]
fn the_wait_ends_early_only_if_no_answer_can_come() {
    let waits = |answers: [Option<NodeStatus>; 3], silent| {
        SeatReports::new(&cell_of(3), ID, &probes(&answers, silent)).may_yet_be_proved()
    };
    let says =
        |seat, condition| Some(NodeStatus { condition, ..answer(seat, [SeatState::Voter; 3])? });
    let restarted = |seat| blank(seat, Condition::MajorityRestarted);
    let opening = |seat| blank(seat, Condition::AwaitingActivation);
    assert!(waits([None, None, None], 2));
    assert!(waits([says(0, Condition::NoMajority), None, None], 1));
    assert!(waits([says(0, Condition::Open), restarted(1), restarted(2)], 0));
    assert!(waits([says(0, Condition::Open), opening(1), opening(2)], 0));
    assert!(waits([0, 1, 2].map(|seat| says(seat, Condition::DisksStalled)), 0));
    assert!(!waits([says(0, Condition::NoMajority), None, None], 0));
    assert!(!waits([None, restarted(1), restarted(2)], 1));
    assert!(!waits([None, opening(1), opening(2)], 1));
}

fn blank(seat: SeatId, condition: Condition) -> Option<NodeStatus> {
    let node = NodeStatus {
        member: member(seat),
        seat: Some(seat),
        ..answer(0, [SeatState::Joining; 3])?
    };
    Some(NodeStatus { view: None, applied: 0, leader: None, condition, ..node })
}

#[test]
fn a_cell_whose_founders_wait_for_its_first_state_is_opening_unless_most_are_gone() {
    use Condition::{AwaitingActivation, MajorityRestarted, Open};
    let verdict =
        |second| unproved([None, blank(1, second), blank(2, AwaitingActivation)], 0).verdict;
    assert_eq!([AwaitingActivation, Open].map(verdict), [CellVerdict::Opening; 2]);
    assert_eq!(verdict(MajorityRestarted), CellVerdict::OutOfReach);
}

#[test]
fn an_old_mesh_directory_does_not_call_for_a_recovery_of_a_cell_whose_successor_serves() {
    let successor = |seat| {
        let node = answer(seat, [SeatState::Voter; 3])?;
        Some(NodeStatus { cell: Some(CellId([8; 32])), ..node })
    };
    let answers = probes(&[0, 1, 2].map(successor), 0);
    let cell = summarise(&cell_of(3), ID, &answers, Some(CellId([8; 32])));
    assert_eq!(cell.verdict, CellVerdict::Superseded);
    let inactive =
        |seat| Some(NodeStatus { condition: Condition::AwaitingActivation, ..successor(seat)? });
    assert_eq!(unproved([0, 1, 2].map(inactive), 0).verdict, CellVerdict::Opening);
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
        let cell = proved([first, second, liar]);
        assert_eq!((cell.verdict, cell.failures_tolerated), (CellVerdict::Degraded, 0));
    }
}

#[test]
fn one_host_makes_no_closed_cell_look_open_or_superseded() {
    for cell in [ID, Some(CellId([8; 32]))] {
        let liar = answer(0, [SeatState::Voter; 3]).map(|it| NodeStatus { cell, ..it });
        let restarted = |seat| blank(seat, Condition::MajorityRestarted);
        let cell = unproved([liar, restarted(1), restarted(2)], 0);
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
        let paused = unproved([None, None, blank(2, claim)], 2);
        assert_eq!(
            (paused.verdict, paused.condition),
            (CellVerdict::OutOfReach, Condition::NoMajority)
        );
        assert_eq!(
            unproved([apart(0), apart(1), blank(2, claim)], 0).condition,
            Condition::NoMajority
        );
        assert_eq!(unproved([None, blank(1, claim), blank(2, claim)], 1).condition, claim);
    }
}

#[test]
fn restarted_nodes_call_for_a_recovery_only_if_the_refusing_seats_could_not_serve() {
    let with_restarted = |count| {
        let answer = |seat| (seat < count).then(|| blank(seat, Condition::NoMajority))?;
        unproved([0, 1, 2, 3, 4, 5, 6].map(answer), 0)
    };
    // They may be spares, and the others voters behind a firewall.
    for cell in [3, 4, 5].map(with_restarted) {
        assert_eq!(
            (cell.verdict, cell.condition),
            (CellVerdict::OutOfReach, Condition::NoMajority)
        );
        assert!(!cell.reason.contains("recover") && cell.reason.contains("start the node"));
        assert!(cell.reason.contains("or is parked where the connection is refused, most voters"));
    }
    let cell = with_restarted(6);
    assert_eq!((cell.verdict, cell.condition), (CellVerdict::Closed, Condition::MajorityRestarted));
}

#[test]
fn most_seats_with_no_state_beside_stopped_ones_have_restarted_whatever_they_know() {
    let unsure = |seat| blank(seat, Condition::NoMajority);
    assert_eq!(unproved([None, unsure(1), unsure(2)], 0).condition, Condition::MajorityRestarted);
    assert_eq!(unproved([None, None, unsure(2)], 0).condition, Condition::NoMajority);
}

#[test]
fn a_cell_is_not_closed_while_the_nodes_of_its_removed_seats_hear_of_a_leader() {
    let removed = |seat| blank(seat, Condition::Open);
    for answers in [[0, 1, 2].map(removed), [None, None, removed(2)]] {
        let cell = unproved(answers, 0);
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
        unproved([Some(NodeStatus { condition, ..node }), restarted(1), restarted(2)], 0)
    };
    let cut_off = beside(&[3, 4], false, Condition::NoMajority);
    assert_eq!(
        (cut_off.verdict, cut_off.condition),
        (CellVerdict::OutOfReach, Condition::NoMajority)
    );
    assert!(cut_off.reason.contains("lacks the seats [3, 4]"), "{cut_off:?}");
    assert_eq!(beside(&[3], false, Condition::Open).verdict, CellVerdict::OutOfReach);
    assert_eq!(beside(&[3], false, Condition::MajorityRestarted).verdict, CellVerdict::Closed);
    assert_eq!(beside(&[3, 4], true, Condition::NoMajority).verdict, CellVerdict::Closed);
}

/// One answer cannot tell a slow disk from a hung one, and no view says which set a voter is in.
#[test]
fn slow_disks_do_not_close_a_cell_even_during_a_change_of_voters() {
    for (hung, swap_is_open) in (0..=3).flat_map(|hung| [(hung, false), (hung, true)]) {
        let answers = [0, 1, 2].map(|seat| {
            let mut node = answer(seat, [SeatState::Voter; 3])?;
            (node.condition, node.disk) =
                (Condition::DisksStalled, (seat < hung).then_some(DiskFault::Hung));
            let view = node.view.as_mut()?;
            (view.healthy, view.failures_tolerated, view.swap_is_open) = (false, 0, swap_is_open);
            Some(node)
        });
        let cell = proved(answers.clone());
        assert_eq!((cell.verdict, cell.open), (CellVerdict::Degraded, true));
        assert_eq!((cell.healthy, cell.failures_tolerated), (false, 0));
        assert!(cell.trouble().contains("disk"), "{}", cell.trouble());

        let cell = unproved(answers, 0);
        assert_eq!((cell.verdict, cell.open), (CellVerdict::OutOfReach, false));
        assert_eq!(cell.condition, Condition::DisksStalled);
        assert!(cell.reason.contains("restart no node"), "{cell:?}");
    }
}

#[test]
fn a_restarted_minority_calls_for_no_recovery_though_the_rest_refuse_the_connection() {
    let mesh = tempfile::tempdir().unwrap();
    let five = cell_in(mesh.path(), 5);
    std::fs::create_dir_all(five.rules_path().parent().unwrap()).unwrap();
    Testbed::new(1).rules(5, 0).replace(&five.rules_path()).unwrap();
    let with_restarted = |count| {
        let answer = |seat| (seat < count).then(|| blank(seat, Condition::NoMajority))?;
        summarise(&five, ID, &probes(&[0, 1, 2, 3, 4].map(answer), 0), None)
    };
    for (count, condition) in [(2, Condition::NoMajority), (3, Condition::MajorityRestarted)] {
        let cell = with_restarted(count);
        assert_eq!((cell.verdict, cell.condition), (CellVerdict::OutOfReach, condition));
        assert!(!cell.reason.contains("recover") && cell.reason.contains("firewall"), "{cell:?}");
        assert_eq!(cell.reason.contains("have restarted"), count == 3);
    }
    assert_eq!(with_restarted(4).condition, Condition::MajorityRestarted);
}

#[test]
fn a_cell_that_awaits_its_activation_says_what_ends_the_wait_for_an_unheard_founder() {
    let cell = unproved([0, 1, 2].map(|seat| blank(seat, Condition::AwaitingActivation)), 0);
    assert!(cell.reason.contains("mend it, or stop the node of that one founder"), "{cell:?}");
}
