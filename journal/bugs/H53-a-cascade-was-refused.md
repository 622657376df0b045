# A write with a foreign key's action was refused outside `BEGIN`

Status: fixed

Found by: the developer of the fix of G08, with random work that was compared with a plain file

**How it showed.** A `DELETE` that reached `ON DELETE CASCADE` failed with "an earlier statement that writes has not finished", and did
nothing. Release 0.3 had it too. Inside a transaction, each such row took a round trip.

**Cause.** SQLite traces a trigger with a comment as its text. An action has no name, so it is traced exactly as its statement's start,
and the guard took it for a second write.

**Fix.** The start of the statement that is already running is an action. SQLite does not trace the end of one that was busy and is
stepped again, so inside a transaction such a statement still confirms each action.

**Tests.** `a_foreign_keys_action_is_part_of_its_statement` in `crates/sqlite/tests/sealed/commits.rs`, and
`test_a_cascade_goes_on_after_it_was_busy_and_its_next_run_is_confirmed` in `bindings/tests/sqlite/test_steps.py`.

**Cost.** None.
