# A `VACUUM` made a large volume look empty

Status: fixed
Found by: a SQLAlchemy service with 1 GB on three copies. It was never released.

**How it showed.** After a migration and a `VACUUM`, `usage` gave 20 MB, and later 0 keys and 0 bytes. Every row was there.

**Cause.** The estimate subtracts each deletion from the values. A temporary file leaves a deletion for each of its blocks, and a merge of the upper runs drops the value but must keep the deletion.
A temporary file's limit was four times that estimate, or 1 GiB. So a database of over 1 GiB could be refused a `VACUUM` or a sort until its next full merge.

**Fix.** The limit now goes by the bytes in segments and tables, which are never too few. A better estimate would need each deletion to know whether it hides a value, and so a read.

**Test.** `a_vacuum_fits_though_the_volumes_estimate_of_its_size_is_too_small`

## The estimate

With more than one deletion for 16 values, `usage` now looks at 64 evenly spread bytes of all the layers, and counts those that belong to a value which nothing hides.

| Option | Verdict |
|---|---|
| Count a deletion only against segments whose keys overlap its own | One segment with both a database's pages and a sort's deletions overlaps them all. |
| Mark a deletion whose value a merge has dropped | It changes the format, and deletions of absent keys stay wrong. |
| Have merges drop deletions that the filters show to hide nothing | A mistake there revives a key, which is too much to risk for an estimate. It misses the table too. |
| Sample the deletions, and subtract the share that hides a value | Built, and the tester's script still gave 0. It subtracts two large numbers, and in mid-merge a trimmed segment counts whole. |
| **Sample the bytes** | Chosen. Its error is a share of the files' size. |

**Cost.** Such a call reads up to a few hundred blocks, off the lock. So it can fail as a read does.

**Test.** `usage_counts_only_the_deletions_that_hide_a_value`

**What the tester of its fix in 0.8 tried.** Its script passes. The sample misses small keys beside large values, and gave 0 keys for 23,000 (Z560). `volume verify` still uses the old formula, and gave 0 bytes for 150 MB (Z563).
