# Real numbers that an older SQLite puts into an image as text are not found by the same numbers after `restore`

Status: a documented limit for keys, and fixed for FTS

Found by: the tester of the fixes of SQL.

**How it showed.** SQLite 3.40 stored 0.1 + 0.2 as a `TEXT` key and in an FTS5 table of an image. After `restore` the key was not found, and a `DELETE` left its word in the index.

**Cause.** The image has 17 digits, and its editor wrote 15. Before the fix of W11 such rows were right, and those from before the backup were wrong. A plain SQLite 3.55 does the same with that file.

**Fix.** The review of another SQLite's database rebuilds an FTS table that holds such a number and fails its check. One with external content may index
only some rows on purpose, so it is rebuilt only if it passes with the other digits. Tests: `reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted` and the next.

**No fix exists for the key.** SQLite 3.40 makes the same bytes of 0.3, of 0.1 + 0.2 and of the text `0.3`. So `restore` cannot mend the key. To refuse it, it would have to
refuse every edited backup with a text like `1.5`, which restores rightly today.

**Cost.** That review reads each FTS table's rows once.

**Rejected.** Going by the last writer, which is W11, and harms a backup that nobody has edited. No one number is right for a file with rows from both, and a stored text does not say that it was made from a real.

**Tests.** `a_text_that_an_older_sqlite_made_of_a_real_keeps_its_digits_and_is_found_only_by_those` in `crates/sqlite/tests/sealed/backups.rs` asserts the documented outcome.

**What its tester tried.** The first script still fails. The manual now warns of it, and a test that is expected to fail shows it.

**What a later tester tried.** Sixteen restores of FTS3, FTS4 and FTS5 tables (external, partly indexed, contentless, broken, with an unknown tokenizer) were rebuilt or left as the manual says. A column named `content` makes a table pass for external (X444).
