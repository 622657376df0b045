# A seed was larger than its space

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** A volume of 250 MiB was seeded under a space of 100 MiB. Every store kept it, and its launch claimed the volume and could not write.

**Cause.** `volume seed` never compared the files with the space.

**Fix.** It refuses unless the space is an eighth larger than the files.

**Test.** `a_seed_must_fit_its_space_and_can_be_repeated_after_the_old_program_has_written`

**What its tester tried.** Only read. A seed of 72 MiB under a space of 1 GiB worked.
