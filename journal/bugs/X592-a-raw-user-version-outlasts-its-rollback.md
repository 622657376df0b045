# A raw `PRAGMA user_version` outlasts its rollback

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** It was set on the driver's own connection, under SQLAlchemy's `autocommit=False`.

**Fix.** None was tried. It is older than X560's fix.

**Test.** None in the project.
