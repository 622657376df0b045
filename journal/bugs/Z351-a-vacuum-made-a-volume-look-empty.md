# A `VACUUM` made a large volume look empty

Status: the limit is fixed, and the estimate is a known issue
Found by: a SQLAlchemy service with 1 GB on three copies. It was never released.

**How it showed.** After a migration and a `VACUUM`, `usage` gave 20 MB, and later 0 keys and 0 bytes. Every row was there.

**Cause.** The estimate subtracts each deletion from the values. A temporary file leaves a deletion for each of its blocks, and a merge of the upper runs drops the value but must keep the deletion.
A temporary file's limit was four times that estimate, or 1 GiB. So a database of over 1 GiB could be refused a `VACUUM` or a sort until its next full merge.

**Fix.** The limit now goes by the bytes in segments and tables, which are never too few. A better estimate would need each deletion to know whether it hides a value, and so a read.

**Test.** `a_vacuum_fits_though_the_volumes_estimate_of_its_size_is_too_small`
