//! What a program does when the mesh says "busy".

use crate::rig::{Event, Rig};

#[test]
fn the_answer_to_an_earlier_request_does_not_put_off_a_shed_one() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let tickets = ["admitted", "shed"].map(|value| {
        let ticket = rig.start_put(program, "key", value);
        while rig.step_where(Event::is_disk) {}
        ticket
    });
    // "Busy" comes at once, and so overtakes the answer that waits for a majority.
    assert!(matches!(rig.programs[program].events.pop(), Some(Event::Request(..))));
    rig.instance(program).shed();
    rig.settle();
    for ticket in tickets {
        rig.instance(program).outcome(&ticket).expect("it needs no tick").unwrap();
    }
}
