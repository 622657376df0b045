# Django in a pack answered "not modified" for a changed file

Status: fixed

Found by: the tester of public reports, on release 0.5

**How it showed.** A browser kept the last release's static file.

**Cause.** Every packed file had one date in 1980.

**Fix.** All have the date of the launch, as if they were installed then. The pack itself still has none.

**Test.** `test_a_packed_file_is_no_older_than_its_launch`, in `bindings/tests/pack/test_pack.py`.

**Cost.** Browsers fetch each file again after a launch. An old release that is launched after the new one, and serves beside it, has the
later date.

**What failed.** Dating each file when it was first looked at. A date from its hash would not rise from one release to the next.

**What its tester tried.** Two releases side by side, and a check for an outdated file, which found X63 and X64.
