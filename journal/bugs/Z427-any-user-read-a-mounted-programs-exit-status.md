# Any user read a mounted program's exit status

Status: fixed for the program's exit code, and a documented limit for its children and for signals
Found by: a tester of mounted programs

**How it showed.** A program exited with a number that only its volume held. The user `nobody` opened a pidfd of it, and printed that number.

**Cause.** The status was hidden only from `run`. The kernel gives it to any holder of a pidfd.

**Fix.** The enclosure's first process takes the code at the exit, and has the program exit with 0. A client still reads the true code in the output. [A page](../exit-codes.md) has the options, and what cannot be hidden.

**Cost.** An exit with a code other than 0 waits for the first process, and a signal in that moment can turn it into a death by a signal. A program cannot have a seccomp listener of its own. The crate now has a module of `unsafe` calls.

**Tests.** `the_host_sees_the_program_exit_with_0_and_its_childs_code_still_reaches_it`, `a_program_whose_main_thread_fails_alone_does_not_live_on` and `limit_the_host_learns_the_exit_code_of_a_programs_child`.
