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

That left garbage passing `crash` if no two volumes answer alike. Only the owner can then say what its write led to, and a
probe could flush a lazy write. So on a new volume the disk is copied after the ack, the owner is probed and killed, and a
successor starts on the copy. It must give the same answer. If it refuses there is no verdict, since a probe that writes makes the copy old.

**Tests.** The last seven in `crates/cli/tests/cluster/adversary.rs`. The last three are for programs whose volumes all differ.

**Cost.** Two more launches in the rehearsal, and two in `crash` if volumes differ. Such a program whose probe writes is now `inconclusive`, and
exits 1. A program that acks before the mesh has heard is left to `withhold`.
