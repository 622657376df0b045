# Any user read a mounted program's exit status

Status: fixed for a program that exits through a shared glibc, and a stated limit for others, for children and for signals
Found by: a tester of mounted programs

**How it showed.** A program exited with a number that only its volume held. The user `nobody` opened a pidfd of it, and printed that number.

**Cause.** The status was hidden only from `run`. The kernel gives it to any holder of a pidfd.

**A fix that failed.** A seccomp listener took the code at the exit, and had the program exit with 0. Any user [still learnt whether it was 0](Z600-any-user-learns-whether-the-program-failed.md), in 12 to 14 right guesses of 16.
Worse, a signal could interrupt the wait. [A thread's exit left its process alive](Z601-a-threads-exit-left-its-process-alive.md) in 15 to 20 of 4,000 tries, and [a shell's exit became a crash](Z602-a-shells-exit-became-a-segfault.md) in 70 to 77 of 2,400. So it was undone.

**Fix.** Glibc loads a library into the program, which leaves the code in a shared page and exits with 0. It costs each `exec` one more library.
[A page](../exit-codes.md) has the options, and what cannot be hidden.

**Tests.** `the_host_does_not_learn_the_programs_exit_code` and `every_way_to_exit_through_the_c_library_hides_the_code_and_runs_its_handlers` fail without it. The two tests after them show the limits.

**What the listener's tester tried.** Go, Node, bash and PostgreSQL got the right exit codes, also beside writers and signals. But any user still learns whether the code was 0 (Z600), a worker thread's exit(1) can leave its process alive (Z601), and dash's `exit 3` can become a segmentation fault (Z602).

**What its tester tried.** Python, Node, bash, Go and PostgreSQL ended with the right codes, also through an exec, a thread's `_exit` and a child, and their output was flushed. The host's view of the code was not tried again.
