# The sample `sql` answered `BEGIN` and `ROLLBACK` without the mesh

Status: fixed

**How it showed.** Under load, a write failed in doubt during an outage, and the `BEGIN` after it succeeded. That tells a client that the write was
acked, but after the recovery it was gone. A fenced instance answered those statements too. Release 0.4 did neither.

**Cause.** The new engine has no gate for a statement that tells nothing. The sample passed that on, though it promises to confirm every answer.

**Fix.** `run_together` puts every outcome behind its gate.

**Test.** `without_a_majority_not_even_a_begin_or_a_rollback_is_answered`.
