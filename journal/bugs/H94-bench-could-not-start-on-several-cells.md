# `bench --mesh` could not start on a mesh of several cells

Status: fixed

Found by: the fourth check of the promises. It came with the fix of A16, and is in no release.

**How it showed.** Each program was told that its volume had not been entered, and the run exited 1. The check's own background load is such a run, so its
driver went on with none, and its overloads could not start.

**Cause.** `bench` signs its own manifests for new names, and entered none. Its tests use meshes with throwaway keys, which need no entries.

**Fix.** The benchmark's program has a name of its own, `tallyguard benchmark`, and its claim needs no entry. The claim binds the record to that
program, so a real manifest from an old directory still cannot boot there. A limited key's hello creates a record with no program, so that is not excused.

**Test.** `the_benchmark_needs_no_entry_and_no_other_program_boots_on_its_volume` in `crates/mesh/tests/cell/births.rs`.

**Cost.** `--resume` cannot take up a run that an earlier release began, since its volumes belong to `bench`.

**Rejected.** Entering the names. That needs every cell to answer and to be in the directory, while a run is meant to start under faults, on many machines
at once, and against one cell. It would also use up order numbers.

**What it brought.** A key that is limited to the program `bench` no longer reaches the benchmark, which then
[panicked](J41-bench-panicked-with-a-limited-key.md).
