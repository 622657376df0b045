# With the driver's `autocommit`, a framework reported commits that were never made

Status: fixed

Found by: a second reading of the SQL engine, before its release.

**How it showed.** With `connect_args={"autocommit": True}`, SQLAlchemy's `with engine.begin()` returned, and its row was gone after a restart.

**Cause.** Under that option `commit()` does nothing, as in `sqlite3`. But our `begin()`, which the dialect and the Django backend call, still began a transaction.
With `False`, the lone writes of Django and of SQLAlchemy's `AUTOCOMMIT` joined a transaction that nobody commits.

**Fix.** `begin()` is refused under `autocommit=True`. Django refuses the option. SQLAlchemy refuses `True`, and drops `False`, since its transactions are whole already.

**Tests.** `test_sqlalchemy_refuses_the_drivers_autocommit`, `test_django_refuses_the_option_under_which_its_commits_would_not_be_made` and
`test_begin_is_refused_where_commit_would_not_end_its_transaction`, in `bindings/tests/sqlite`.

**Since then.** SQLAlchemy refuses `False` too.
