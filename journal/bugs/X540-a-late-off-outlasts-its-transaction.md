# A failed migration leaves a pooled connection's foreign keys off

Status: open

Found by: the tester of the last three fixes.

**How it showed.** A SQLAlchemy transaction wrote, sent `OFF` and failed before its `ON`. The next `DELETE` left orphans. X530's fix caused
it, and 0.5 does not have it.

**Cause.** The end of a transaction does not restore the keys.

**Fix.** None yet. To try: undo a late `OFF` at a rollback, and remember it until the next `ON`.

**Test.** None in the project. The finder's script shows it.
