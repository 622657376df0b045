# A fleet for ten cells

`ten-cells.toml` has 400,000 programs and 4,000,000 writes a second. A write to a real directory costs the fleet 120 to 140 CPU-µs even
on tmpfs, mostly in switching threads, so all of it on real disks would take over 500 cores. The plan is therefore a tenth on real
disks, and the rest as bare sessions. The benchmark could not run that. **It has still not been run at full size.**

| What it lacked | Now | Rejected |
|---|---|---|
| Parts had to be alike | `--part I-J/N` takes several, each part has its own kind of disk, and the report counts programs by kind. | Two runs side by side. Each would have its own skew, so the hottest program would not be the workload's. |
| Sessions could not outlive a recovery | They launch again, check that the head has every acked write, claim, and check that the counter is of a new generation. | Leaving the dead cell to the real programs, which would check a tenth of it. |
| One session in 16 was checked at the end | All are. | |
| Each write to a dead cell was one more request in the agent that a thread's cells share | After 400 ms without an ack, a session sends only its last write, once in 400 ms. | The SDK's own state machine. It gathers writes, so `--host-disk none` would no longer mean one advance for each. |
| A write past the window failed | It waits, as in the SDK. The hottest program, at 65,000 a second, fills the window in 250 ms. | |
| A merged report added up all machines' stalls | It takes the worst machine. A rehearsal had put 25 s of a 10 s wait on the disk. | |

Our first check after a recovery expected the head's counter to have moved on, and so blamed every volume. A recovery only clears the
owner. The next claim moves the counter.

## The rehearsal

Fifty nodes in ten cells, founded as an operator would, ran as processes beside ten parts, at a hundredth of the load. The build was
unoptimised and the machine overloaded, so its waits mean nothing.

| Run of 25 s | Writes failed | Broken promises |
|---|---|---|
| One zone's 20 nodes are killed, and start again | 0 of 999,428 | 0 |
| One cell is killed and recovered. Its 400 programs boot again. | 65,523, all in that cell | 0 |

## The questions for separate machines

One machine has neither the cores for this load nor a network, so it leaves two questions.

1. What do the write path's packets cost on a network? One cell at Keyhold's load runs in turn with release 0.4 and the skeleton, on 21 machines. Its p99 should be within 1.25 times the skeleton's.
2. With ten cells, each gateway sends ten packets where it sent one. Is the p99 still within 1.25 times one cell's, and do a zone's power cut and a cell's recovery go as they did in the rehearsal? That takes 90 machines.
3. Does a cell with as few coordinators as possible still do well there, with 16 gateways and with 48? One node's packets could be the limit. That takes the first 21 machines again.
