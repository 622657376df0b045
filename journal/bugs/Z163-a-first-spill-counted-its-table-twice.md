# A first spill counted its table twice, and refused writes

Status: fixed, and never released
Found by: upgrading a volume of 0.6

**How it showed.** A volume of 201 MiB on a disk of 700 MiB, which is more than the manual asks for, refused 32 puts as `unavailable` during its first spill.

**Cause.** The frozen table counted as yet to be written for the whole spill, though the free room fell as it was written. The reserve came on top of that.

**Fix.** What has been spilled is subtracted, and the reserve lends room until the old files are gone. The same run then had no refusal.

**Test.** `a_first_spill_refuses_no_write_in_the_room_that_a_checkpoint_needed`
