# Hiding a mounted program's exit code

Every process of an enclosure has an id in the host's namespace. Since Linux 6.15 any user can open a pidfd of it, and
[read its status](bugs/Z427-any-user-read-a-mounted-programs-exit-status.md) once it has been reaped. No right is checked, so the only defence is that the kernel never gets the code.

We built a listener in ceaf0d41, and [undid it](#why-it-was-undone) before any release. [A library in the program](#the-library) replaced it.

## The options

A C program tried the two ways of catching `exit_group`, each only for codes other than 0. These are three runs on a crowded machine.

| | Nothing | A tracer, with `SECCOMP_RET_TRACE` | A listener, with a seccomp notification |
|---|---|---|---|
| `epoll_wait` fails with `EINTR` when a child ends, of 20 | 0 | 19 to 20 | 0 |
| A handled signal | 1.4 to 2.0 µs | 5 to 14 µs | 1.4 to 1.9 µs |
| A fork and an exit with 0 | 1.9 to 2.2 ms | 2.3 to 3.0 ms | 1.8 to 2.1 ms |
| The same with 1 | 1.8 to 2.6 ms | 2.2 to 3.4 ms | 3.2 to 3.3 ms |

- **A tracer** must trace every process, since children inherit the filter. A traced process is woken by signals that it ignores, so a sound program fails in plain use, as the first row shows.
  It also could not trace itself. That ruled it out before Redis or PostgreSQL was timed.
- **A listener** costs nothing until a process fails. We built it. For a child of the first process it traces that one thread for a moment, and has it exit again with 0.
- **Killing the program at its exit** needs no tracing. But the filter would have to catch 0 too, which puts every success into the race below. It was kept for a program that may not be traced.
- **A wrapper, or a tracer of the main process alone,** changes nothing. The code is fixed before `PTRACE_EVENT_EXIT`, and a wrapper's child can be watched.

## The listener's race

A signal whose handler lacks `SA_RESTART` can interrupt an exit before the listener has taken it. Newer C libraries then crash. Glibc 2.36 ends only that thread, which left a process alive in our trial.
So we killed a process whose main thread failed alone. In both cases a failure stays a failure, though its parent sees a signal in place of the code.

These are the wrong statuses in 300 failing exits under a timer, on a mount and on a crowded machine. From Linux 6.6 the listener is woken on the exiting thread's core, which shortens the race.

| The child | A signal every | Woken anywhere | On the same core, two runs |
|---|---|---|---|
| One thread | 10 ms | 0 | 0, 0 |
| | 0.1 ms | 33 | 0, 0 |
| Two threads | 10 ms | 2 | 0, 0 |
| | 0.1 ms | 34 | 19, 4 |
| Two threads, with `SA_RESTART` | 0.1 ms | 0 | 1, 1, whose exits were put off for over 2 s |

With `SA_RESTART`, the other cases had none. If a thread other than the main one loses the race under glibc 2.36, its process still lives on. We took that for rare, since most signals go to the main thread first. But `SIGCHLD` goes to the thread that forked.

## Why it was undone

A tester tried ordinary programs, on a crowded machine. Release 0.7 had no wrong status in any of these cases.

| Case | With the listener | Control |
|---|---|---|
| [A worker thread kills its helper and calls `exit(1)`](bugs/Z601-a-threads-exit-left-its-process-alive.md) | The process lived on in 20 and 15 of 4,000 | 0 with `SA_RESTART` |
| [dash runs `kill $a $b $c; exit 3`](bugs/Z602-a-shells-exit-became-a-segfault.md) | A segmentation fault in 70 and 77 of 2,400 | 0 if it waits first |

Our trial of one thread had found none in 300, but its timer never sent two signals at once. Every child ran that risk, though no child's code was hidden.
The listener did not hide everything either: `nobody` [read a secret bit from each exit](bugs/Z600-any-user-learns-whether-the-program-failed.md), and got 14, 12 and 14 of 16 right, against 8 by chance.

## The library

`exit_code.c` replaces `_exit`, and adds a last handler for `exit` and `quick_exit`. Each leaves the code in a page that the first process reads, and exits with 0. No exit waits, and children are left alone, so neither race can happen.

| Choice | Instead of | Why |
|---|---|---|
| `/etc/ld.so.preload` in the enclosure's root | `LD_PRELOAD` | The program's environment stays as signed, and a script that clears it is still covered. Musl's loader never sees the library. |
| The handler calls `exit(0)` | `_exit(0)` | Glibc then runs the remaining handlers and flushes its streams. POSIX leaves a second call undefined, so a test covers it. |
| A page that is mapped at the start | A pipe or a signal at the exit | A program often fails for want of descriptors, and would then be reported as having exited with 0. |
| A file in `/dev/shm` | A memfd of the first process | We tried that. The first process may not be traced, so the program cannot open its descriptors. |

It misses programs that make the system call themselves. For those only the listener and the tracer are left, and each broke sound programs.

## What cannot be hidden

- **A child's code.** Its parent reads the very field that the host does. It could be given the true code in `wait4` and `waitid`, but only by a tracer. Even that would miss a `signalfd`, whose `read` no filter can tell from others.
  `limit_the_host_learns_the_exit_code_of_a_programs_child` shows it.
- **A death by a signal.** It makes no call that a filter could catch.
- **The timing of an exit,** which may show whether the program failed.
