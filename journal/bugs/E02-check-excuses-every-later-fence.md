# `check --healed` excused every fence after one failed boot

Status: fixed
Found by: the review of release 0.3, by reading

**Cause.** The earliest failed boot counted as a rival of every later owner.

**Fix.** A failed boot is a rival only of an owner whose own boot began before it ended. A claim names the epoch that it
replaces, so a late one cannot take the volume from a later owner.

**Test.** `a_boot_that_failed_before_an_owner_began_is_no_rival_of_it` in `lab/check/tests/histories/doctored.rs`.

**Cost.** None.
