# Why the limits that are new in 0.8 stay

[The limits](../docs/understand/limits.md) gained nine headings. Six of them were in release 0.7 too, as a clause of some other page. This page says for each whether a fix was built, and why none stays.

| Limit | Was a fix built? | Why it stays |
|---|---|---|
| Nothing outlived the last ack | Yes, for all but this | [Z591](bugs/Z591-a-replaced-owner-leaves-no-proof.md) shows that the disk and the logs are the same as if the write had never been acked. |
| A container launches in a directory that was replaced | Yes, for later launches | [The tables of mounts](directories-in-containers.md) are the same as for a container that was meant to have the old directory. |
| An exit code depends on a secret | Yes, and it was undone | [Its page](exit-codes.md) has the attempt. |
| A lost move is restored | No | No fix is possible. The later heads were only in the logs that were lost, and a backup from the time of the move has the very bytes that the restored record names. True disks are refused. |
| A cell lives on out of sight | Yes, for cells that a gateway reaches | A cell that nothing reaches and a lost one give the same silence. To refuse on silence would mean that no cell could ever be given up. |
| A name was signed without asking its cell | Yes, for `--new` | Two workstations that ask nobody cannot know of each other. The only fix is to end signing offline, which the manual of 0.7 promises. |
| A drain moves volumes that the register lacks | No | Cells keep only hashes, so nothing but the register can contradict a cell's list. The default refuses. Without the flag, volumes whose register is lost could never leave. |
| A boot checks later, on a damaged copy | Yes, so that the original can mend it | To write before checking is all that the flag does. The default checks first. |
| The cell tells the stores that a volume is destroyed | No | A fix is possible: a tombstone could carry the order or the owner's signature. It would change the cell's state and every head that stores read. It takes a compromised cell, which can already roll any of its volumes back, and which the promise of three copies excepts. |
