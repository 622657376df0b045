# In asyncio, callers resumed out of order beside a refusal

Status: fixed

Found by: a tester of the fix to H35. It was in no release.

**How it showed.** Tasks ran `await volume.put(key, value); cache[key] = value`, while another's put was refused and read through `gather`. For
over 3,000 of 60,000 keys, the put that returned last was not the one stored.

**Cause.** A success was held for six turns of the loop while a refusal was unread. Once that was read, later successes did not wait, and overtook it.

**Fix.** Nothing is held: that part of the fix to H35 is gone.

**Test.** `test_callers_resume_in_the_order_of_their_calls_beside_a_refusal` in `bindings/tests/test_unread_tasks.py`.

**Cost.** Most of H35 is open again.

**Rejected.** Holding the whole queue. It would keep the order, but not cure H42, and any number of turns is a guess.
