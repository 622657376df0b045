# An idle, superseded sample never exited

Status: fixed

Found by: the recorded fault runs of release 0.3.

**How it showed.** Another cell's recovery made an idle `kv` ask the mesh, and find that it was fenced. It then ran on for
ever, even after its own cell was recovered.

**Cause.** The samples' loop reported only the ending `Recovered`.

**Fix.** It reports every ending but its own close, and exits with that code.

**Test.** `an_instance_that_finds_itself_fenced_ends_the_program_with_no_request` in `crates/programs/src/serve.rs`.

**Cost.** None.
