# A volume that was seeded with the manual's space took no write

Status: fixed
Found by: a tester of the operator's tools. It is the rest of Z542, and release 0.7 has it too.

**How it showed.** A volume of 85 MiB with no segments was seeded with a space of up to twice that. The launch shut the old manifest out, and every write was then `too_large`.

**Cause.** The seed asked for an eighth more than the files. A volume with no segments is rewritten all at once.

**Fix.** Such a seed needs two and a quarter times its files, and the error names the least space.

**Test.** `a_seed_must_fit_its_space_and_can_be_repeated_after_the_old_program_has_written` now offers files of half the space.

**Rejected.** The SDK's own rule needs the size of the table, which the seed cannot read without the volume's key.

**What its tester tried.** The script passes, and a seed with no segments at just over the least space took writes. One with segments and the manual's eighth still takes none (Z1032), and the new rule refuses a restore that release 0.7 accepts (Z1031).
