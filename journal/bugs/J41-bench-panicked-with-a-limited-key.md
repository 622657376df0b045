# `bench --mesh` panicked with a key that does not reach its programs

Status: fixed

Found by: a tester of the fix of H94

**Cause.** It signed its manifests without asking what the key may sign, and took the platform's refusal for impossible. A key that is
limited to other volumes did the same, and so did a config with gateways and no cell.

**Fix.** The key is checked against the program and the run's prefix before anything starts. It exits 2, and names both. A config with no cell exits 2 too.

**Tests.** `a_limited_key_is_refused_unless_it_reaches_the_runs_program_and_volumes` and `a_config_that_lists_no_cell_is_refused`,
in `bench/running.rs`.

**Cost.** A key that is limited to the program `bench` must be made again for `tallyguard benchmark`.
