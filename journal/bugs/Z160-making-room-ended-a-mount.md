# A volume that was making room ended its mount

Status: fixed, and never released
Found by: reading the mount beside full disks

**How it showed.** A mounted script wrote 25 files of 10 MiB on a disk of 400 MiB. The launch ended with "the volume is full" at 130 MiB, and the next launch fitted them all. Nothing acked was lost.

**Cause.** A volume with segments refuses a write with `unavailable` while a spill or a merge may free room. `unless_refused` took every refusal after the body for a limit, and withheld its reason. The C library's queues, and so asyncio, use the same call.

**Fix.** Only `too_large`, whose figures come from unconfirmed state, is withheld. The same script now ends well, and with more files it goes on to 320 MiB.

**Test.** `a_caller_that_cannot_wait_is_told_at_once_of_a_refusal_that_has_no_figures`
