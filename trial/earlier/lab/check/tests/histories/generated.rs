//! Random histories that are legal by construction: each call takes effect on a plain map at one
//! instant, and its recorded span is stretched round that instant.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tallyguard_check::{Call, Content, Ending, Op, Outcome};

struct Generator {
    rng: SmallRng,
    now: u64,
    counter: u64,
    state: Content,
    calls: Vec<Call>,
}

impl Generator {
    fn record(&mut self, instance: u32, outcome: Outcome, op: Op) {
        self.now += self.rng.random_range(0..3);
        let answered = outcome != Outcome::Unknown || self.rng.random();
        self.calls.push(Call {
            op,
            volume: "v".into(),
            instance: instance.to_string(),
            start_ns: self.now - self.rng.random_range(0..20),
            end_ns: answered.then(|| self.now + self.rng.random_range(0..20)),
            outcome,
            error: None,
        });
    }

    fn key(&mut self) -> String {
        self.rng.random_range('a'..'e').into()
    }

    /// Tags repeat and keys are deleted, so that states are often ambiguous.
    fn write(&mut self, instance: u32, seq: u64, outcome: Outcome, lands: bool) {
        let key = self.key();
        let value = self.rng.random_bool(0.7).then(|| self.rng.random_range(0..9).to_string());
        if lands {
            match &value {
                Some(value) => self.state.insert(key.clone(), value.clone()),
                None => self.state.remove(&key),
            };
        }
        self.counter += 1;
        let counter = (outcome == Outcome::Ok).then_some(self.counter);
        self.record(instance, outcome, Op::Write { seq, key, value, counter });
    }

    fn reign(&mut self, instance: u32) {
        self.counter += 1;
        let boot = Op::Boot { counter: Some(self.counter), content: Some(self.state.clone()) };
        self.record(instance, Outcome::Ok, boot);
        let steps = self.rng.random_range(0..20);
        for seq in 1..=steps {
            match self.rng.random_range(0..10) {
                0 => self.write(instance, seq, Outcome::Refused, false),
                1 | 2 => self.write(instance, seq, Outcome::Unknown, true),
                _ => self.write(instance, seq, Outcome::Ok, true),
            }
            let key = self.key();
            let value = self.state.get(&key).cloned();
            self.record(instance, Outcome::Ok, Op::Read { key, value });
        }
        for lost in 1..self.rng.random_range(1..4) {
            self.write(instance, steps + lost, Outcome::Unknown, false);
        }
    }
}

fn legal_history(seed: u64) -> Vec<Call> {
    let (rng, state) = (SmallRng::seed_from_u64(seed), Content::new());
    let mut generator = Generator { rng, now: 100, counter: 0, state, calls: Vec::new() };
    (0..5).for_each(|instance| generator.reign(instance));
    generator.calls.shuffle(&mut generator.rng);
    generator.calls
}

#[test]
fn legal_histories_raise_no_alarm() {
    for seed in 0..2000 {
        assert_eq!(crate::kinds(&legal_history(seed), Ending::Healed), [], "seed {seed}");
    }
}

#[test]
fn any_one_forged_value_is_noticed() {
    for seed in 0..500 {
        let mut calls = legal_history(seed);
        let shown = calls.iter_mut().find_map(|call| match &mut call.op {
            Op::Boot { content, .. } => content.as_mut()?.values_mut().next(),
            Op::Read { value, .. } => value.as_mut(),
            Op::Write { .. } => None,
        });
        *shown.unwrap() = "forged".into();
        assert_ne!(crate::kinds(&calls, Ending::Any), [], "seed {seed}");
    }
}
