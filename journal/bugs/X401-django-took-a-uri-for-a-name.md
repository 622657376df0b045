# Django took a `file:` URI for the name of another, empty database

Status: fixed

Found by: a tester of the clients. Release 0.5 has it.

**How it showed.** An alias `file:site?mode=ro` showed no tables, and took writes.

**Cause.** The backend dropped Django's `uri=True` in silence.

**Fix.** It refuses such a `NAME`.

**Test.** `test_django_takes_no_uri_for_the_name_of_another_database`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** A database that has such a name must be copied to another with `backup`. `volume.connect` still opens it.

**What its tester tried.** A URI as text or as a path, and one for memory, are refused.
