//! Any node may answer, so replies come late, twice and out of order, and say less than is known.

use crate::rig::{Content, Life, Rig};
use rand::Rng;

#[test]
fn every_call_ends_rightly_when_replies_carry_only_their_own_counter_or_a_lower_one() {
    for seed in 0..1000 {
        let mut rig = Rig::new(seed);
        rig.loss = 0.2;
        rig.terse_replies = true;
        let mut allowed = vec![Content::new()];
        for _ in 0..3 {
            let mut life = Life::boot(&mut rig, 0, &allowed);
            let mut reads = Vec::new();
            for _ in 0..20 {
                let steps = rig.rng.random_range(0..12);
                life.run(&mut rig, &[], steps);
                reads.push(rig.start_read(life.program).1);
                let replies = &rig.programs[life.program].replies;
                let again = replies[rig.rng.random_range(0..replies.len())].clone();
                rig.instance(life.program).receive(&again);
            }
            for read in reads {
                assert!(rig.wait(life.program, read).unwrap() <= rig.head().counter);
            }
            assert_eq!(life.acked(&rig), life.writes(), "seed {seed}");
            life.run(&mut rig, &[], 10);
            allowed = life.legacy(&rig).unwrap();
            rig.cut_power(0);
        }
        Life::boot(&mut rig, 0, &allowed);
    }
}
