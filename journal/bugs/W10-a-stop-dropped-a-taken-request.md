# A graceful stop dropped a taken request after 10 s, and the right PIN then locked the account

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** The mesh stalled for 13 s after SIGTERM. The guess was charged and never judged.

**Cause.** One limit of 10 s covered the whole drain, handlers included.

**Fix.** The drain has no limit of its own. Each wait for a client has one, and the volume's timeout bounds a handler. A handler whose caller has hung up now holds the stop too.

**Tests.** `a_stop_waits_for_each_request_that_it_has_taken_however_long_the_mesh_stalls` in `crates/cli/tests/cluster/https/handover.rs`.

**Cost.** A stop can take as long as `--stop-timeout`.

**What its tester tried.** A stop answered a request that waited out a timeout of 14 s, the first of several pipelined ones, and one whose body came after the signal. An idle caller and one with half a head held it for under 10 s.
