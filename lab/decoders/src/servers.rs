//! What comes back from a time server, and from either end of a channel that is yet to prove itself.

use crate::Target;
use crate::fixture::FIXTURE;
use std::sync::LazyLock;
use tallyguard_channel::{ChannelQuote, Trust, read_quote};
use tallyguard_time::{TimeBounds, TimeKey};

/// One exchange out of a batch that a real server signed.
struct TimeExchange {
    key: TimeKey,
    said: TimeBounds,
    request: Vec<u8>,
    answer: Vec<u8>,
}

static EXCHANGE: LazyLock<TimeExchange> = LazyLock::new(|| {
    let recorded = include_str!("../../../crates/program/time/tests/roughenough-2.2.0.txt");
    let lines = Vec::from_iter(recorded.lines());
    let midpoint: u64 = lines[1].parse().unwrap();
    let said = TimeBounds { lower: midpoint - 5, upper: midpoint + 5 };
    let [request, answer] = [lines[2], lines[3]].map(|it| hex::decode(it).unwrap());
    TimeExchange { key: lines[0].parse().unwrap(), said, request, answer }
});

pub const TIME_ANSWER: Target = Target {
    name: "time_answer",
    samples: || vec![EXCHANGE.answer.clone()],
    feed: |bytes| {
        let said = EXCHANGE.key.verify(&EXCHANGE.request, bytes);
        said.inspect(|said| assert_eq!(*said, EXCHANGE.said, "a forged time passed")).is_some()
    },
};

fn genuine_quote() -> ChannelQuote {
    let fields = serde_json::json!({"certificate": "11".repeat(32), "nonce": "22".repeat(32)});
    serde_json::from_value(fields).unwrap()
}

pub const CHANNEL_QUOTE: Target = Target {
    name: "channel_quote",
    samples: || {
        let quote = serde_json::to_string(&FIXTURE.program.sign(genuine_quote())).unwrap();
        vec![format!("HTTP/1.0 200 OK\r\ncontent-type: application/json\r\n\r\n{quote}").into()]
    },
    feed: |bytes| {
        let Ok(quote) = read_quote(bytes) else { return false };
        let said = Trust::in_any_program(FIXTURE.authority().clone()).verify(&quote);
        said.inspect(|said| assert_eq!(**said, genuine_quote(), "a forged quote passed")).is_ok()
    },
};

pub const GATE_OPENING: Target = Target {
    name: "gate_opening",
    samples: || {
        ["CONNECT /ports/6379", "GET /output"]
            .map(|it| format!("{it} HTTP/1.0\r\n\r\n").into())
            .into()
    },
    feed: |bytes| tallyguard_gate::parse_opening(bytes).is_some(),
};
