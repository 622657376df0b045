# Prior art

Tallyguard combines known ideas, and this page says where each came from. The descriptions rest on the linked sources,
and for several papers on the abstract alone.

## Systems

| System | How it keeps state fresh | What Tallyguard takes, or does differently |
|---|---|---|
| Hardware counters, [Memoir](http://research.microsoft.com/apps/pubs/default.aspx?id=146020), [Ariadne](https://usenix.org/conference/usenixsecurity16/technical-sessions/presentation/strackx) | A little trusted memory on one chip changes with each update. | Keeps their demand that a crash at any point is survivable. Uses no such memory, because that allows only about ten updates a second and ties a volume to one machine. |
| [Narrator](https://github.com/pw0rld/pw0rld.github.io/blob/HEAD/files/Narrator_ccs_22.pdf) | Peer enclaves hold digests of each other's state. | Takes the order: store the data, then commit a counter and digest together. |
| [Nimble](https://eprint.iacr.org/2023/761) | Attested endorsers keep each ledger's height and tail hash in memory, and sign every answer. | Also binds each answer to its request, but with a MAC. Adds an owner to each volume, so that only one clone is served. |
| [CCF](https://github.com/microsoft/CCF) | Raft in enclaves. A restarted node is a new node, and recovery makes a new service identity. | Takes both rules. Never replies before a majority has stored a write. Uses Raft only for claims, membership and orders. |
| [Signal's SVR2](https://github.com/signalapp/SecureValueRecovery2) | Raft in enclave memory only. It would rather lose every secret than leak one. | Takes per-launch node identities, and joining without a vote. Also syncs a sealed log, so that a power cut is not final. |
| [Juicebox](https://github.com/juicebox-systems/juicebox-hsm-realm) | Groups of HSMs certify a log that untrusted storage holds, and split the keys by range. | Grows by independent groups as well, without needing trusted storage. |
| [Rollbaccine](https://github.com/davidchuyaya/rollbaccine) | A block device copies writes to backup enclaves, so it can restore data. | Copies no data. The mesh stays small, and a lost disk is detected, not restored. |
| [CRISP](https://arxiv.org/abs/2408.06822) | A volume is tied to a counter that is raised later, in batches. | Has no such window: a write is acked only after a majority has stored its counter. |
| [LCM](https://arxiv.org/abs/1701.00981), [SUNDR](https://pdos.csail.mit.edu/6.824/papers/sundr-faq.txt) | Clients keep part of the history, so a fork can never be rejoined unseen. | Prevents the fork, and asks nothing of a program's clients. |

## Lessons

| Lesson | Source | In Tallyguard |
|---|---|---|
| With a counter alone, either a crash can leave a volume unable to boot, or several states can share one number. | Narrator | The mesh records a digest with the counter. |
| A limiter that judges first can be killed before it records the attempt. | Narrator | The sample `limiter` records the attempt, waits for the ack, and only then checks the guess. |
| Protecting each file separately lets a host assemble a state that never existed. | [Occlum 341](https://github.com/occlum/occlum/issues/341) | One hash chain covers the whole volume. |
| A paused holder still believes in its lease. | [etcd 11457](https://github.com/etcd-io/etcd/issues/11457) | There are no leases. A majority checks the owner for every write and read. |
| A deposed leader can serve stale reads. | [CCF 5636](https://github.com/microsoft/CCF/issues/5636), [etcd 21399](https://github.com/etcd-io/etcd/pull/21399) | Every read is confirmed by a majority after it began. |
| Stock Raft is unsafe when a host can roll back a node's disk. | [Engraft](https://scholars.duke.edu/individual/pub1558928) | A restarted node trusts nothing on its own disk. |
| Asking a quorum after a restart is not enough, as acks from before the crash may still count. | [Recovering shared objects without stable storage](https://www.microsoft.com/en-us/research/publication/recovering-shared-objects-without-stable-storage/) | Each launch is a new member, admitted through the log. |
| Automatic recovery from a lost majority can fork. | CCF's [recovery guide](https://github.com/microsoft/CCF/blob/main/doc/operations/recovery.rst) | Recovery needs the operator's offline root keys, and programs follow only a successor that the operator has activated. |
