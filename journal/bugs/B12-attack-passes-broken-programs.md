# `attack` passed programs that were broken

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** It passed a program that reported a refused disk and then served it, one that came back from `crash`
empty or garbled, and an unprotected one that took 3 s to start.

**Cause.** A refusal ended the attack. After a crash any new answer counted as the write. A launch on a wrong disk had
only the patience, counted from its start.

**Fix.** The program is probed after a refusal too. The rehearsal records the answer of a new volume, the answer after
two writes, and the time to start. After a crash the first is broken, and so is any other than the second, if a second
volume confirms that the same writes always lead there.

**Tests.** The last three in `crates/cli/tests/cluster/adversary.rs`.

**Cost.** Two more launches in the rehearsal. Garbage still passes `crash` alone if no two volumes answer alike.
