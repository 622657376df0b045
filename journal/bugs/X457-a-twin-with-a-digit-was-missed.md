# A Greek or Cyrillic twin was missed if its word had a digit or a capital I

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** Another directory created `app1` and `API` beside their twins.

**Cause.** A digit counted as a letter with no twin, and Unicode gives `I` the looks of `l`.

**Fix.** Both are handled.

**Test.** `a_cell_is_asked_for_twins_with_digits_and_capitals`.

**Cost.** A name with groups of hex digits costs a few more questions.
