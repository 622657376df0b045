# `config merge` copied in damaged files

Status: fixed
Found by: the tester of cells

**How it showed.** A trusted copy had a receipt, a `redirects` file or a node manifest that was cut short. The merge exited 0. The receipt then stopped `recover plan`, and `config check` passed it.

**Cause.** Those three were copied as bytes.

**Fix.** One function loads and verifies them. The merge runs it on each of the copy's cells before it writes anything, and `config check` runs it too. A receipt must also have the number in its file's name.

**Test.** `a_trusted_copy_with_a_damaged_file_changes_nothing`, in `crates/cli/tests/cluster/recovery/copies/merges.rs`.

**Cost.** A damaged file stops a merge even if the directory has a sound one of its own.
