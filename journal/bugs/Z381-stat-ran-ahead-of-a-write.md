# `stat` ran ahead of a write

Status: open
Found by: a program in C on a mount, whose threads mapped the end of a file while another appended to it.

**How it showed.** A thread took the size from `fstat`, mapped that much, and got `SIGBUS`. With the appender on `O_RDWR`, that happened 172 times in 30,000 appends, and always within an append that had not returned.
With `O_WRONLY` and `O_APPEND` it never happened in 23,000. No byte was ever wrong.

**Likely cause.** The file server has the new size as soon as it has staged the write, and the kernel only once it has the reply. `fstat` gives the server's size, and a page fault goes by the kernel's.

**What failed.** Showing the former size until the write's reply, as direct appends do. A thread counted the sizes from `stat` that were beyond the kernel's own:

| Appends | Before | With that change |
|---|---|---|
| 30,000 of 100 bytes | 9 | 11 |
| 10,000 of 5,000 bytes | 302 | 262 |
| 10 of 4 MiB | 302 | 357 |

The kernel takes the new size only when the whole call ends. That is some time after the last reply, and the server cannot tell two pieces of one call from two calls. To show the former size after the call has returned would be a wrong answer.

**Rejected, and not built.** `FUSE_NOTIFY_STORE` raises the kernel's size, but only with at least one byte. It then waits for a page that the writer keeps locked, and can put that byte over a later write.
It would also have to take turns with truncations, which can hold up that page. Bypassing the cache for `O_RDWR` would send every read of a database to the server.

**Test.** `known_issue_stat_shows_no_size_that_a_map_cannot_reach`, in `crates/program/files/src/direct_writes/tests.rs`.
