# An interrupted attack went on while its files were removed

Status: fixed
Found by: one failure of `an_interrupted_attack_leaves_no_process_and_no_file` on a busy machine

**How it showed.** After SIGINT, `attack` printed `UNKNOWN` for the next attack and exited 1 in place of 130. On a busy disk, about one run in six did so if the signal came
within 40 ms of a verdict. With many files to remove, it also left some behind. `demo` shared the code.

**Cause.** One thread removed the directory and then exited, while the others went on. They took the missing files for a finding, and could end the process first.

**Fix.** The command starts itself again as a child, which does all the work. The parent passes signals on, and removes the directory once the child has ended in any way.

**What failed.** The first fix replaced the process by `exec` with one that removes the directory. While one thread is in `exec`, Linux lets no other start a thread, so 3 runs of 60 printed a panic.

**Test.** `it_stops_before_its_files_go_however_often_it_is_signalled`, which failed 8 runs of 8 without the fix.
