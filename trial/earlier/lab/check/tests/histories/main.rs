//! The checker on legal histories, doctored ones and bad files.

mod doctored;
mod generated;
mod lines;

use tallyguard_check::{Call, Checker, Ending, Kind};

fn kinds(calls: &[Call], ending: Ending) -> Vec<Kind> {
    let mut file = Vec::new();
    calls.iter().for_each(|call| call.write_line(&mut file).unwrap());
    let mut checker = Checker::default();
    checker.read(&file[..]).unwrap();
    checker.finish(ending).by_kind.into_keys().collect()
}
