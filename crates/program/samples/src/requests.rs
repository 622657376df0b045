//! Requests from the host, one JSON object a line. No line can use more than a bounded memory.

use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use tallyguard_sdk::Error;

/// Room for the largest key and value, even with every byte escaped as `\u0000`.
const MAX_LINE: usize = 8 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The lines that have been read and not yet answered.
pub struct ArrivedLines<R> {
    pub requests: VecDeque<R>,
    /// Of the line after those, if it is no request.
    pub refusal: Option<Error>,
    pub sizes: VecDeque<usize>,
}

impl<R: DeserializeOwned> ArrivedLines<R> {
    pub fn new() -> Self {
        Self { requests: VecDeque::new(), refusal: None, sizes: VecDeque::new() }
    }

    /// If there is none, waits for a line, and also takes those that have come with it.
    pub fn has_more(&mut self, input: &mut BufReader<impl Read>) -> io::Result<bool> {
        if !self.sizes.is_empty() {
            return Ok(true);
        }
        while self.refusal.is_none() && (self.sizes.is_empty() || has_whole_line(input.buffer())) {
            let Some((request, size)) = next(input)? else { break };
            self.sizes.push_back(size);
            self.refusal = request.map(|request| self.requests.push_back(request)).err();
        }
        Ok(!self.sizes.is_empty())
    }
}

fn has_whole_line(buffer: &[u8]) -> bool {
    let mut lines = buffer.split_inclusive(|byte| *byte == b'\n');
    lines.any(|line| line.ends_with(b"\n") && !text_of(line).is_empty())
}

pub fn text_of(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii()
}

/// The next request and its size, or `None` at the end of the input. Blank lines are skipped.
pub fn next<R: DeserializeOwned>(
    input: &mut impl BufRead,
) -> io::Result<Option<(Result<R, Error>, usize)>> {
    loop {
        let mut line = Vec::new();
        if input.take(MAX_LINE as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            return Ok(None);
        }
        if line.len() > MAX_LINE && !line.ends_with(b"\n") {
            let found = line.len() + input.skip_until(b'\n')?;
            return Ok(Some((Err(Error::TooLarge { what: "line", found, limit: MAX_LINE }), 0)));
        }
        let text = text_of(&line);
        if !text.is_empty() {
            return Ok(Some((parse(text), text.len())));
        }
    }
}

pub fn parse<R: DeserializeOwned>(text: &[u8]) -> Result<R, Error> {
    // Serde would take an array for a struct.
    if !text.starts_with(b"{") {
        return Err(Error::BadRequest("a request is one JSON object, on one line".into()));
    }
    // The parser quotes what it did not expect, however long that is.
    serde_json::from_slice(text)
        .map_err(|why| Error::BadRequest(format!("{:.200}", why.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{kv, limiter, vault};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tallyguard_sdk::Code;

    const GET: &str = r#"{"op": "get", "key": "a"}"#;

    fn refusals<R: DeserializeOwned>(mut input: &[u8]) -> Vec<Option<Code>> {
        let requests = std::iter::from_fn(|| next::<R>(&mut input).unwrap());
        requests.map(|(request, _)| request.err().map(|error| error.code())).collect()
    }

    #[test]
    fn a_file_from_any_editor_gives_the_same_requests() {
        let saved = format!("\u{feff}{GET}\r\n\r\n  {GET}");
        assert_eq!(refusals::<kv::Request>(saved.as_bytes()), [None, None]);
    }

    #[test]
    fn lines_that_have_arrived_are_taken_together_and_none_is_waited_for() {
        struct Silent;
        impl Read for Silent {
            fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
                Err(io::ErrorKind::WouldBlock.into())
            }
        }
        let sent = format!("{GET}\n\n{GET}\nbad\n{GET}\n\u{feff}\n \n{GET}");
        let mut input = BufReader::new(sent.as_bytes().chain(Silent));
        for expected in [(2, true), (1, false)] {
            let mut arrived = ArrivedLines::<kv::Request>::new();
            assert!(arrived.has_more(&mut input).unwrap());
            assert_eq!((arrived.requests.len(), arrived.refusal.is_some()), expected);
        }
    }

    #[test]
    fn a_bad_line_costs_only_itself() {
        let longest = GET.to_owned() + &" ".repeat(MAX_LINE - GET.len());
        for (line, code) in [
            (longest.as_bytes(), None),
            (format!("{longest} ").as_bytes(), Some(Code::TooLarge)),
            (br#"["get", "a"]"#, Some(Code::BadRequest)),
            (br#"{"op": "get", "key": "a", "stale_ok": true}"#, Some(Code::BadRequest)),
            (b"{\"op\": \"get\", \"key\": \"\xff\"}", Some(Code::BadRequest)),
            (format!("{{\"key\": {}", "[".repeat(100_000)).as_bytes(), Some(Code::BadRequest)),
        ] {
            let input = [line, b"\n", GET.as_bytes()].concat();
            assert_eq!(refusals::<kv::Request>(&input), [code, None]);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn each_damaged_line_gets_exactly_one_verdict(at in 1..GET.len(), noise: Vec<u8>) {
            let noise: Vec<u8> = noise.into_iter().filter(|&byte| byte != b'\n').collect();
            let line = [&GET.as_bytes()[..at], &noise, &GET.as_bytes()[at..]].concat();
            prop_assert_eq!(refusals::<kv::Request>(&line).len(), 1);
            prop_assert_eq!(refusals::<limiter::Request>(&line), [Some(Code::BadRequest)]);
            prop_assert_eq!(refusals::<vault::Request>(&line), [Some(Code::BadRequest)]);
        }
    }
}
