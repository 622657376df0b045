# `proof check --image` and `attest --image` refused a true pack

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** The command exited 2, since the pack was no ELF executable.

**Cause.** It measured the image with code of its own.

**Fix.** It goes through `Invocation::of`, as signing does.

**Tests.** `a_proof_shows_and_pins_all_that_its_program_ran` in `crates/cli/tests/cluster/proofs.rs`.

**Cost.** None.

**What its tester tried.** Their scripts pass, and reading the code gave no further way in. No variation was run.
