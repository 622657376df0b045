# SQLAlchemy's `floor` keeps a sound index set aside

Status: open

Found by: a tester of release 0.7.

**How it showed.** Another SQLite's database had an index on `floor(x)`, and a row with no `x`. Through SQLAlchemy its table could be read, but each write was refused.

**Cause.** SQLAlchemy replaces `floor` with Python's, which raises on `None`, so the index cannot be checked. On `sqlite3` only a write of such a row fails.

**What to do.** Define a `floor` that takes `None` in a `connect` listener, or drop the index.

**Expected to fail.** `known_issue_a_table_with_an_index_on_floor_and_a_null_takes_a_row`.
