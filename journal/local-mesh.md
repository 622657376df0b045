# One way to start a mesh

## The problem

`dev`, `demo`, `bench` and the tests all need a real mesh, many at a time on one machine, with nothing left behind. A separate short cut for them would leave the operator's path the least tested.

## Decisions

- **`dev` writes an ordinary mesh directory** and calls the functions behind the operator's commands, with throwaway roots that sign on the spot. So every command works against it.
  Five nodes are healthy 0.15 to 0.17 s after the start. A killed node votes again 82 to 118 ms later, as seen by polling `status` (nine kills; release build, 20 cores of a shared machine).
- **Ports are held, not probed.** A node's peers need its port before it starts, and again after each restart. Binding port 0 and closing it leaves a gap in which another mesh can be given that port.
  So the mesh keeps a bound socket that never listens. Linux hands its port to nobody, and a server that names it with `SO_REUSEADDR` can still listen there.
- **Children die with a thread of our own.** The parent-death signal follows the thread that forked, not the process. A mesh started from a short-lived worker would lose its platforms when that worker ended.
  We considered having children watch a pipe instead, but a paused process reads nothing.
- **Founding is a flag on the first launch only.** Later launches join, and wait for a charter file if there is none. After a recovery they also refuse the old charter.
  The price is a window, until the operator has copied the charter, in which a node that dies stays down. A node could save the charter itself, but then there would be two sources of it to disagree.
- **The runbooks are the tests.** A test feeds each page's `sh` blocks to one `bash`, with only the loopback prefix changed, while programs write. So the pages are a rehearsal on one machine, with
  shell functions in place of `scp` and `systemctl`. The systemd steps are the part that no test runs.

## What an order's receipt does not show

The next sequence number first came from `status`, which a host can forge. It could so get an order signed under a later number and deliver it late, or replay the receipt of an identical earlier order.
We judged that harmless, as every action but a permit stays true once done. That was [wrong](rule-audit.md#faults-found), and the number now comes from a view that the cell signs for a nonce.
