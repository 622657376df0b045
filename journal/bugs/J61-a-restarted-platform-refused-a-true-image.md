# A quick restart of the platform made it refuse a true image

Status: fixed

Found by: a tester of the node and the platform. It is in release 0.3.

**How it showed.** The platform was restarted while it copied a launch's image. `run` ended `not_attested`, with exit code 5, in 20 runs of 20.

**Cause.** The host sent the same open files again. They share their offset with the first platform, so the second measured only the rest.

**Fix.** The host opens the image and the further files for each try, which is enough for old platforms. The platform reads each from its
start, which is enough for old hosts.

**Tests.** `a_platform_that_takes_over_gets_the_whole_image_that_another_had_read` and
`an_image_is_measured_from_its_start_wherever_its_offset_is`, in `crates/platform/src`. Each fails without its half.

**Cost.** None.
