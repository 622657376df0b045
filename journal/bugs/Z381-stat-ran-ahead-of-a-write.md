# `stat` ran ahead of a write

Status: open
Found by: a program in C on a mount, whose threads mapped the end of a file while another appended to it.

**How it showed.** A thread took the size from `fstat`, mapped that much, and got `SIGBUS`. With the appender on `O_RDWR`, that happened 172 times in 30,000 appends, and always within an append that had not returned.
With `O_WRONLY` and `O_APPEND` it never happened in 23,000. No byte was ever wrong.

**Likely cause.** The file server has the new size as soon as it has staged the write, and the kernel only once it has the reply. `fstat` gives the server's size, and a page fault goes by the kernel's.

**What would narrow it.** Direct appends show the former size until their reply. Cached writes could do the same. It was left, since no data is at risk.
