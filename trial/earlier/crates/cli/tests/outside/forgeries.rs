//! Shows that the judge can fail: each forgery makes a real record break one promise.

use crate::judge::{Promise, judge};
use crate::model::Request;
use crate::record::{Answer, Call, Disk, Launch, Record};
use serde_json::{Value, json};

type Forgery = fn(&mut Record);

const FORGERIES: [(Promise, Forgery); 11] = [
    (Promise::LatestState, |record| {
        answer(record, |call, it| {
            matches!(call.request, Request::Get(_)) && it["value"].is_string()
        })
        .json["value"] = json!(null);
    }),
    (Promise::LatestState, |record| {
        let guess = answer(record, |_, it| it["verdict"] == "wrong");
        guess.json["remaining"] = json!(guess.json["remaining"].as_u64().unwrap() + 1);
    }),
    (Promise::LatestState, |record| {
        let refusal = |call: &Call, it: &Value| {
            matches!(call.request, Request::Sign(_)) && it["error"] == "bad_request"
        };
        answer(record, refusal).json = json!({"ok": true});
    }),
    // An owner's acked writes never happened, so its successor boots on a forged state.
    (Promise::LatestState, |record| {
        let ends_in_an_ack = |it: &Launch| {
            it.calls.last().and_then(Call::served).and_then(Answer::counter).is_some()
        };
        launch(record, ends_in_an_ack).calls.clear();
    }),
    (Promise::WrongDisksAreRefused, |record| {
        launch(record, |it| it.epoch().is_some()).disk = Disk::Wrong("stale");
    }),
    (Promise::OneOwner, |record| {
        let end = record.volumes[0].launches.last().unwrap().ended;
        let first = launch(record, |it| it.calls.iter().any(|call| call.served().is_some()));
        first.calls.iter_mut().for_each(|call| call.sent = end);
    }),
    (Promise::CountersRise, |record| {
        answer(record, |_, it| it["counter"].is_u64()).json["counter"] = json!(1);
    }),
    (Promise::NothingWithoutAMajority, |record| {
        let owner = launch(record, |it| it.epoch().is_some());
        let life = owner.started..owner.ended;
        record.outages.push(life);
    }),
    (Promise::TrueDisksBoot, |record| {
        let is_refused = |it: &Launch| it.boot.as_ref().is_some_and(|it| it.outcome() == "stale");
        launch(record, is_refused).disk = Disk::True;
    }),
    (Promise::OnlyARivalFences, |record| {
        answer(record, |_, it| it["ok"] == true).json = json!({"ok": false, "error": "fenced"});
    }),
    (Promise::ExitCodes, |record| launch(record, |it| it.exit_code == Some(4)).exit_code = Some(0)),
];

pub fn assert_each_is_caught(mut record: Record) {
    // These have every program, and a long record is slow to judge again and again.
    record.volumes.truncate(4);
    for (number, (promise, forge)) in FORGERIES.into_iter().enumerate() {
        let mut forged = record.clone();
        forge(&mut forged);
        let is_caught = judge(&forged).iter().any(|(broken, _)| *broken == promise);
        assert!(is_caught, "forgery {number} does not break {promise:?}");
    }
}

fn launch(record: &mut Record, fits: fn(&Launch) -> bool) -> &mut Launch {
    let mut launches = record.volumes.iter_mut().flat_map(|volume| &mut volume.launches);
    launches.find(|launch| fits(launch)).expect("the run reached such a launch")
}

fn answer(record: &mut Record, fits: fn(&Call, &Value) -> bool) -> &mut Answer {
    let launches = record.volumes.iter_mut().flat_map(|volume| &mut volume.launches);
    let mut calls = launches.flat_map(|launch| &mut launch.calls);
    let found = calls.find(|call| call.answer.as_ref().is_some_and(|it| fits(call, &it.json)));
    found.and_then(|call| call.answer.as_mut()).expect("the run reached such an answer")
}
