# `BEGIN` hid a rollback that no call had reported, and half a transaction was saved

Status: fixed

Found by: a tester of the clients

**How it showed.** On a nearly full volume, a block debited one account, inserted 2.1 MB, and credited another through a helper that tries `BEGIN`. No call
failed, and only the credit was saved. Release 0.3 passed that case.

**Cause.** The guard empties SQLite's cache once a statement has ended. If the volume refuses those pages, the transaction fails, though the statement has
succeeded. And the guard took any `BEGIN` for proof that the program knew, against its own manual.

**Fix.** That rule is deleted, so `BEGIN` is refused like any statement. This also covers a transaction that another call or thread has failed. Python's own
check before a closure (I03) is gone with it.

**Test.** `begin_does_not_hide_that_a_transaction_was_refused_after_its_last_statement`, in `crates/sqlite/tests/sealed/limits.rs`.
`a_load_that_times_out_halfway_is_rolled_back_and_cannot_go_on` had pinned the rule, and now expects the refusal.

**Cost.** A program that answered `rolled_back` with `BEGIN` or a closure must send `ROLLBACK` first, as the manual always said. The insert whose pages are
refused still succeeds, and the next statement gets the error, since SQLite traces an end only once the result is settled.

**Not built.** Letting `BEGIN` clear a failure that some call has returned. The caller of `BEGIN` need not be the one that saw it.
