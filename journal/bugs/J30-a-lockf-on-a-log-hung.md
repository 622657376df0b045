# A bare program that took `lockf` on its log hung for ever

Status: fixed

Found by: a tester of the fix of J26, which caused it. No release has it.

**How it showed.** A program locked its log around each append, as it could with release 0.3. The second `lockf` never returned. Nothing was lost.

**Cause.** A lock on a whole file has no end, so it waited for the SDK's own read locks far past the log's data.

**Fix.** Those locks are gone.

**Test.** `a_program_may_take_a_record_lock_on_the_whole_of_its_log`, in `crates/sdk/tests/bare/writes.rs`.

**Cost.** [J26](J26-an-old-instances-cut-ended-its-successor.md) is open again.
