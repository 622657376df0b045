# A doubt of a successor stays on file though its logs bear it out

Status: fixed

Found by: the third tester of the recovery's fixes. The fix of X142 caused it.

**How it showed.** One early `recover` ran before every seat was up. A later one, with the intact logs of the plan on offer, warned of loss
and asked for `--accept-damage`. Nothing is lost, and X142 was worse.

**Cause.** With no older log on offer, `weigh_successor` gives no verdict, so the one on file stands.

**Fix.** [No verdict is kept](../late-logs.md#a-successor-that-was-not-activated). The sent plan is, and its marks show that the returned log is older.

**Test.** `no_course_drops_a_write_that_was_on_offer_or_doubts_a_sound_successor`, in `crates/succession/tests/unfinished_model/mod.rs`. The tester's script passes.

**Cost.** One more file until the recovery ends.
