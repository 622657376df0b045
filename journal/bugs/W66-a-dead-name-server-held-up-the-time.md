# A dead name server held up every time server

Status: fixed

Found by: the tester of the clients, on release 0.5

**How it showed.** Each query took 10 s.

**Cause.** Every name was looked up in turn, before anything was sent.

**Fix.** Time servers use the relays' `Endpoint`, which looks up on other threads and keeps the last address. A query asks each server as
soon as it has an address.

**Test.** `a_query_of_the_time_needs_no_name_server_that_it_can_do_without`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** `Endpoint` moved to `crates/io`, so programs now link `tracing`.

**What its tester tried.** The first script, and a slow name server, which found X123.
