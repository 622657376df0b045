//! Random transactions meet errors, outages and takeovers, between backups and changes of page size.
//! The program goes on whatever it is told, and may repeat what was refused. Each restart must find
//! what a plain file has after the transactions that were reported as saved.

use crate::backups::through_plain;
use crate::same_as_plain::{SCHEMA, plain_rows, random_change, rows};
use crate::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tallyguard_sqlite::{Outside, Value, Values};

const CLASH: &str = "INSERT OR ROLLBACK INTO r (k) VALUES (-1), (-1)";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Mishap {
    Rollback,
    StagedError,
    Outage,
    Takeover,
}

struct SqlStory {
    rng: SmallRng,
    launch: Launch,
    /// The file that has had the same transactions.
    plain: Vec<u8>,
    /// An image, and that file as it was then.
    backup: Option<(Vec<u8>, Vec<u8>)>,
}

fn rows_in(file: &[u8]) -> Vec<[Value; 3]> {
    let mut rows = Vec::new();
    through_plain(file, |plain| rows = plain_rows(plain));
    rows
}

fn add_work(rng: &mut SmallRng, depth: usize, statements: &mut Vec<String>) {
    for _ in 0..rng.random_range(1..4) {
        match rng.random_range(0..8) {
            0 => statements.push("DELETE FROM absent".into()),
            1..4 if depth < 3 => {
                let name = ["s", "S", "other"].choose(rng).unwrap();
                statements.push(format!("SAVEPOINT {name}"));
                add_work(rng, depth + 1, statements);
                statements.extend(rng.random_bool(0.3).then(|| format!("ROLLBACK TO {name}")));
                statements.push(format!("RELEASE {name}"));
            }
            _ => statements.push(random_change(rng)),
        }
    }
}

impl SqlStory {
    fn new(seed: u64) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            launch: Launch::with_schema(PATIENT, SCHEMA),
            plain: plain_file(|plain| plain.execute_batch(SCHEMA).unwrap()),
            backup: None,
        }
    }

    fn restart(&mut self, timeout: Duration) {
        self.launch = Launch::on(self.launch.mesh.clone(), self.launch.disk.clone(), timeout);
    }

    fn do_chore(&mut self) {
        let db = if self.rng.random() { self.launch.connect() } else { self.launch.db.clone() };
        match (self.rng.random_range(0..4), &self.backup) {
            (0, _) => {
                let size = 512 << self.rng.random_range(0..8);
                db.execute_batch(&format!("PRAGMA page_size = {size}; VACUUM")).unwrap();
            }
            (1, Some((image, plain))) => {
                db.restore(image).unwrap();
                self.plain = plain.clone();
            }
            (2, _) => {
                db.run_many("DELETE FROM absent", &Values::default(), Outside::Begin).unwrap_err();
                let lone = random_change(&mut self.rng);
                let is_ok = db.run(&lone, &[]).is_ok();
                self.plain = through_plain(&self.plain, |plain| {
                    assert_eq!(plain.execute_batch(&lone).is_ok(), is_ok, "{lone}")
                });
            }
            _ => {
                let image = db.serialize("main").unwrap();
                assert!(rows_in(&image) == rows_in(&self.plain), "an image differs");
                self.backup = Some((image, self.plain.clone()));
            }
        }
    }

    fn random_transaction(&mut self) -> Vec<String> {
        let ways = [("BEGIN", "COMMIT"), ("BEGIN IMMEDIATE", "END"), ("SAVEPOINT s", "RELEASE s")];
        let (begin, commit) = ways[self.rng.random_range(0..4).min(2)];
        let mut statements = vec![begin.to_owned()];
        (0..2).for_each(|_| add_work(&mut self.rng, 0, &mut statements));
        statements.push(if self.rng.random_bool(0.1) { "ROLLBACK" } else { commit }.into());
        statements
    }

    /// Runs one or more of the first statements, alone, as a script or through a pipe.
    fn send(&mut self, statements: &[String]) -> Vec<Result<(), Error>> {
        let db = &self.launch.db;
        match self.rng.random_range(0..3) {
            0 => vec![db.run(&statements[0], &[]).map(drop)],
            1 => vec![db.execute_batch(&statements[0])],
            _ => {
                let piped = statements.iter().take(self.rng.random_range(1..6));
                let outcomes = db.run_together(piped.map(|sql| (&sql[..], Vec::new()))).unwrap();
                assert!(!outcomes.is_empty(), "{} is outside its transaction", statements[0]);
                outcomes.into_iter().map(|outcome| outcome.map(drop)).collect()
            }
        }
    }

    /// Sends some of the last of these `refused` statements again, any number of times.
    fn repeat(&mut self, refused: &[String]) {
        while !refused.is_empty() && self.rng.random_bool(0.3) {
            let mut at = self.rng.random_range(0..refused.len());
            while at < refused.len() {
                let outcomes = self.send(&refused[at..]);
                assert!(outcomes.iter().all(Result::is_err), "a repeat from {at} of {refused:#?}");
                at += outcomes.len();
            }
        }
    }

    fn play(
        &mut self,
        statements: &[String],
        mut mishap: Option<Mishap>,
    ) -> Vec<Result<(), Error>> {
        let (mesh, db) = (self.launch.mesh.clone(), self.launch.db.clone());
        let from = self.rng.random_range(1..statements.len() + 3).min(statements.len() - 1);
        let mut outcomes = Vec::new();
        while outcomes.len() < statements.len() {
            let is_refusal = |it: &Result<(), Error>| it.as_ref().is_err_and(Error::rolled_back);
            let refused = outcomes.iter().position(is_refusal).unwrap_or(outcomes.len());
            self.repeat(&statements[refused..outcomes.len()]);
            let now = mishap.take_if(|_| outcomes.len() >= from);
            let _silent = (now == Some(Mishap::Outage)).then(|| mesh.cell());
            match now {
                Some(Mishap::Rollback) => assert!(failure(&db, CLASH).rolled_back()),
                Some(Mishap::StagedError) => db.stage(CLASH, []).unwrap(),
                Some(Mishap::Takeover) => drop(mesh.open("v", &self.launch.disk).unwrap()),
                _ => {}
            }
            outcomes.extend(self.send(&statements[outcomes.len()..]));
        }
        outcomes
    }

    fn transact_and_restart(&mut self, mishap: Option<Mishap>) {
        let statements = self.random_transaction();
        let outcomes = self.play(&statements, mishap);
        let told = format!("{mishap:?}: {:#?}", Vec::from_iter(statements.iter().zip(&outcomes)));
        let is_failure = |error: &Error| error.rolled_back() || error.in_doubt();
        let sound = outcomes.iter().take_while(|it| !it.as_ref().is_err_and(is_failure)).count();
        assert!(mishap.is_some() || sound == outcomes.len(), "{told}");
        assert!(outcomes[sound..].iter().rev().skip(1).all(Result::is_err), "{told}");
        let whole = through_plain(&self.plain, |plain| {
            for (at, sql) in statements.iter().enumerate() {
                let theirs = plain.execute_batch(sql).map_err(|error| error.to_string());
                let ours = outcomes[at].clone().map_err(|error| error.to_string());
                assert!(at >= sound || ours == theirs, "{sql} gives {theirs:?}; {told}");
            }
        });
        let last = outcomes.last().unwrap();
        if statements.last().unwrap() != "ROLLBACK" {
            assert_eq!(self.launch.db.end(true).is_ok(), last.is_ok(), "a retry; {told}");
        }

        self.restart(PATIENT);
        let found = rows(&self.launch.connect());
        if last.as_ref().map_or_else(|it| it.in_doubt() && found == rows_in(&whole), |()| true) {
            self.plain = whole;
        }
        assert!(found == rows_in(&self.plain), "a restart finds other rows; {told}");
    }
}

#[test]
fn a_restart_finds_what_a_plain_file_has_after_the_transactions_that_were_saved() {
    use Mishap::*;
    let batches = std::env::var("SQL_STORY_BATCHES").map_or(1, |it| it.parse().unwrap());
    for batch in 0..batches {
        each(8 * batch..8 * (batch + 1), |seed| {
            let mut story = SqlStory::new(seed);
            for round in 0..30 {
                println!("seed {seed}, round {round}");
                (0..story.rng.random_range(0..4)).for_each(|_| story.do_chore());
                let mishap = [Rollback, StagedError, Outage, Takeover].get(round % 6).copied();
                if mishap == Some(Outage) {
                    story.restart(TIMEOUT);
                }
                story.transact_and_restart(mishap);
            }
            assert_intact(&story.launch.db);
        });
    }
}
