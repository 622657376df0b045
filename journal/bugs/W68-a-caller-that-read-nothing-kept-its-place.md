# A caller that stopped reading kept its place in the HTTPS server for ever

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** After 512 such connections every other caller got 503.

**Cause.** No limit covered the writing of an answer.

**Fix.** An answer must be flushed within 10 s of the first write that had to wait.

**Tests.** `a_caller_that_reads_no_answer_loses_its_connection` in `crates/cli/tests/cluster/https/handover.rs`.

**Cost.** None.

**What its tester tried.** Their scripts pass. No variation was run.
