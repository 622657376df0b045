//! Each check passes an honest story and fails the same story with one lie in it.

use super::*;

/// One volume's events, a nanosecond apart.
#[derive(Default)]
struct Story {
    witness: Witness,
    now: Duration,
    calls: [u64; 4],
}

impl Story {
    fn event(&mut self, instance: u32, what: What) -> &mut Self {
        self.now += Duration::from_nanos(1);
        self.witness.observe(Event { program: 0, instance, at: self.now, what });
        self
    }

    fn booted(&mut self, instance: u32, counter: u64, content: &[(Key, u64)]) -> &mut Self {
        let content = content.iter().map(|&(key, tag)| (key, Tag(tag))).collect();
        self.event(instance, What::Booted { counter, content })
    }

    fn boot(&mut self, instance: u32, counter: u64, content: &[(Key, u64)]) -> &mut Self {
        self.event(instance, What::Launched).booted(instance, counter, content)
    }

    fn call(&mut self, instance: u32, call: Call) -> &mut Self {
        self.calls[instance as usize] += 1;
        self.event(instance, What::Called(call))
    }

    fn put(&mut self, instance: u32, key: Key, tag: u64) -> &mut Self {
        self.call(instance, Call::Write { key, tag: Some(Tag(tag)) })
    }

    /// Answers the instance's last call.
    fn answer(&mut self, instance: u32, answer: Answer) -> &mut Self {
        self.event(instance, What::Answered { number: self.calls[instance as usize] - 1, answer })
    }

    fn ack(&mut self, instance: u32, counter: u64) -> &mut Self {
        self.answer(instance, Answer::Wrote { counter })
    }

    fn read(&mut self, instance: u32, key: Key, tag: Option<u64>) -> &mut Self {
        self.call(instance, Call::Read { key }).answer(instance, Answer::Read { tag: tag.map(Tag) })
    }

    #[track_caller]
    fn passes(&self) {
        assert_eq!(self.witness.violations.examples, [""; 0]);
    }

    #[track_caller]
    fn fails(&self, words: &str) {
        let found = &self.witness.violations.examples;
        assert!(found.iter().any(|finding| finding.contains(words)), "{found:?}");
    }
}

/// Instance 0 has written key 1, and that was acked.
fn begun() -> Story {
    let mut story = Story::default();
    story.boot(0, 100, &[]).put(0, 1, 11).ack(0, 101);
    story
}

#[test]
fn a_boot_must_show_every_acked_write_and_nothing_else() {
    begun().boot(1, 200, &[(1, 11)]).passes();
    begun().boot(1, 200, &[]).fails("a boot shows neither");
    begun().boot(1, 200, &[(1, 12)]).fails("a boot shows neither");
    begun().boot(1, 200, &[(1, 11), (2, 22)]).fails("a boot shows neither");
    Story::default().boot(0, 100, &[(1, 11)]).fails("a boot shows neither");
}

#[test]
fn writes_in_doubt_may_land_but_only_in_order() {
    for landed in [&[(1, 11)][..], &[(1, 11), (2, 22)], &[(1, 11), (2, 22), (3, 33)]] {
        begun().put(0, 2, 22).put(0, 3, 33).event(0, What::Ended).boot(1, 200, landed).passes();
    }
    let gap = [(1, 11), (3, 33)];
    begun().put(0, 2, 22).put(0, 3, 33).boot(1, 200, &gap).fails("a boot shows neither");
}

#[test]
fn a_refused_write_must_not_land_and_a_carried_one_must() {
    let (refused, doubt) = (Answer::Refused(String::new()), Answer::InDoubt(String::new()));
    let story = |answer: &Answer, content: &[(Key, u64)]| {
        let mut story = begun();
        story.put(0, 2, 22).answer(0, answer.clone()).put(0, 1, 12).ack(0, 103);
        story.boot(1, 200, content);
        story
    };
    story(&refused, &[(1, 12)]).passes();
    story(&refused, &[(1, 12), (2, 22)]).fails("a boot shows neither");
    story(&doubt, &[(1, 12), (2, 22)]).passes();
    story(&doubt, &[(1, 12)]).fails("a boot shows neither");
}

#[test]
fn a_late_ack_must_be_for_a_write_that_the_successor_has() {
    begun().put(0, 2, 22).boot(1, 200, &[(1, 11), (2, 22)]).ack(0, 102).passes();
    begun().put(0, 2, 22).boot(1, 200, &[(1, 11)]).ack(0, 102).fails("booted without it");
    begun().boot(1, 200, &[(1, 11)]).put(0, 1, 11).ack(0, 102).fails("booted without it");
}

#[test]
fn counters_must_rise() {
    begun().put(0, 2, 22).ack(0, 101).fails("out of order");
    begun().boot(1, 101, &[(1, 11)]).fails("had been given out");
    begun().boot(1, 50, &[]).fails("had been given out");
    begun().put(0, 2, 22).boot(1, 200, &[(1, 11), (2, 22)]).ack(0, 200).fails("out of order");
}

#[test]
fn a_read_must_be_fresh() {
    begun().read(0, 1, Some(11)).read(0, 2, None).passes();
    begun().read(0, 1, None).fails("another value");
    begun().boot(1, 200, &[(1, 11)]).read(0, 1, Some(11)).fails("a newer instance had booted");
}

#[test]
fn racing_clones_may_hear_of_their_boots_in_any_order() {
    let race = || {
        let mut story = begun();
        story.event(1, What::Launched).boot(2, 300, &[(1, 11)]).booted(1, 200, &[(1, 11)]);
        story
    };
    race().put(2, 2, 22).ack(2, 301).passes();
    race().put(1, 2, 22).ack(1, 201).fails("booted without it");
}

#[test]
fn a_journal_that_was_cut_off_still_knows_the_acks() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let witness = Witness::new(None, Some(Journal::create(&path).unwrap()));
    let mut before = Story { witness, ..Story::default() };
    before.boot(0, 100, &[]).put(0, 1, 11).ack(0, 101).put(0, 2, 22).put(0, 3, 33);
    before.witness.flush().unwrap();
    let bytes = std::fs::read(&path).unwrap();
    let after = || {
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let (journal, events) = Journal::resume(&path).unwrap();
        let mut witness = Witness::new(None, Some(journal));
        events.into_iter().for_each(|event| witness.recall(event));
        witness.end_all(before.now);
        Story { witness, now: before.now, ..Story::default() }
    };
    after().boot(1, 200, &[(1, 11), (2, 22)]).passes();
    after().boot(1, 200, &[]).fails("a boot shows neither");
}

#[test]
fn a_late_refusal_must_be_of_a_write_that_the_successor_lacks() {
    let story = |content: &[(Key, u64)], answer: Answer| {
        let mut story = begun();
        story.put(0, 2, 22).boot(1, 200, content).answer(0, answer);
        story
    };
    let (refused, doubt) = (Answer::Refused("fenced".into()), Answer::InDoubt("fenced".into()));
    story(&[(1, 11)], refused.clone()).passes();
    story(&[(1, 11), (2, 22)], doubt).passes();
    story(&[(1, 11), (2, 22)], refused).fails("a boot shows neither");
}
