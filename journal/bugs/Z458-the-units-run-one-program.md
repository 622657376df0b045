# The shipped units run only one program on a host

Status: open
Found by: a new user who put the manual into production

**How it shows.** Deploying a second program overwrote the first, whose launches failed at their next restart. The guide's `kv` exits at once under
its unit, so the guide's wait for it never ends.

**Cause.** Both units run one path for every volume, take no `--set`, and give no input. The rehearsal imitates them with one program and a pipe.

**The fix to try.** Put `%i` in the image's path, read flags from a file for each volume, and deploy the HTTPS limiter in the guide.

**Test.** `known_issue_the_units_can_run_another_program_for_each_volume`. None shows the guide's `kv`.
