# A Django migration finds `deferred_sql` false though it has statements

Status: a cost of [X283](X283-a-stall-at-a-migrations-commit-broke-migrate.md)'s fix, which stays

Found by: the second tester of volumes

A migration with `while editor.deferred_sql:` never enters that loop. The attribute is not in Django's public API, and X283 could stop a
program for good. Test its length instead.
