# `sql` acked numbers that it had changed

Status: fixed

Found by: the review of release 0.3, by using it.

**How it showed.** 60 of 500 doubles were stored as a neighbour, and integers past 64 bits as rounded doubles.

**Cause.** `serde_json` does not round to the nearest double by default, and turns a large integer into one.

**Fix.** The program takes each parameter's text, and parses a number with the standard library. An integer that does not
fit is `bad_request`.

**Test.** `a_number_is_stored_as_it_was_sent_or_is_refused` in `crates/cli/tests/cluster/sql.rs`.

**Cost.** A client that sends a large double with no point or exponent, as JavaScript does below 1e21, is now refused.

**Seen to fail.** With numbers parsed by `serde_json` again.
