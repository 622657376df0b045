# A verifier's volume admitted a new program beyond ASCII

Status: fixed
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** After `--new --verifier`, that volume could be signed for a program with a Cyrillic letter. The name then counted as known for every volume, though a twin escapes the floors of the program that it resembles.

**Cause.** Any volume with no program on record was taken for one of release 0.1, whose program may have any name. Signing with `--cell` recorded the name before it was checked.

**Fix.** The exception needs a volume that its cell shows to have booted, or to have a program.

**Tests.** `a_volume_that_a_verifier_created_admits_no_new_program_beyond_ascii` and `an_older_program_that_only_its_volume_shows_is_still_signed`.
