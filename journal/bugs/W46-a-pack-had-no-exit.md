# A packed program had no `exit`

Status: fixed

Found by: the tester of public reports, on release 0.5

**How it showed.** It ended with a `NameError`.

**Cause.** `site` defines it, and the interpreter runs with `-S`.

**Fix.** The starter has `site` define its builtins, and nothing else.

**Test.** `test_a_pack_has_its_empty_folders_and_the_usual_builtins`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** `exit(3)` beside native libraries.
