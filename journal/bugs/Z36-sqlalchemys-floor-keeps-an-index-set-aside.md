# SQLAlchemy's `floor` keeps a sound index set aside

Status: fixed

Found by: a tester of release 0.7.

**How it showed.** Another SQLite's database had an index on `floor(x)`, and a row with no `x`. Through SQLAlchemy its table could be read, but each write was refused.

**Cause.** SQLAlchemy replaces `floor` with Python's, which raises on `None`, so the index cannot be checked. On `sqlite3` only a write of such a row fails.

**Fix.** The dialect defines a `floor` that gives the same integers as SQLAlchemy's, and raises for no value.

**Test.** `test_a_table_with_an_index_on_floor_takes_a_row_whatever_it_holds`.

**Cost.** `floor` of a null or a word is null, as in SQLite, where SQLAlchemy on `sqlite3` raises.

**What the tester of its fix in 0.8 tried.** `floor` equalled SQLite's own for 13 of 16 odd values. It differs for the texts `1_000`, `inf` and `9007199254740993`, which Python's `float` reads differently.
