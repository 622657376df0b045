# A pack dropped an empty folder

Status: fixed

Found by: the tester of public reports, on release 0.5

**How it showed.** The program failed at its start.

**Cause.** Only files were listed.

**Fix.** Folders are too.

**Test.** `test_a_pack_has_its_empty_folders_and_the_usual_builtins`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** Empty folders named like a package, a standard module and a source file. They hid nothing.
