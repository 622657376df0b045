# Journal

One file for each key design decision: the problem, the options and their numbers, what failed, and
why one was chosen. Figures here belong to the commit and the day that they name. The current ones are in
[the manual](../docs/understand/performance.md).

[Earlier figures](earlier-figures.md) has those that it no longer gives. [Prior art](prior-art.md) says where the ideas came from. [Bugs](bugs/README.md) has a file for each bug since release 0.3, and leads to the checks of every promise.

*Keyhold* is the example fleet that the design is sized for: 40,000 programs on 2,000 hosts, writing 400,000 times a second.

| Topic | Entry | Question |
|---|---|---|
| Volumes | [The order of a write](write-order.md) | Why sync before the advance, and how does a boot find the head? |
| | [Checkpoints](checkpoints.md) | Why may a boot believe one, and how does a full volume boot quickly? |
| | [Spills and merges](spills-and-merges.md) | When is a segment written, listed and removed, and how does a full volume still delete? |
| | [The room of large volumes](room-of-large-volumes.md) | How do the files stay within twice the data, and memory within 512 MiB? |
| | [Room for the next rewrite](room.md) | Which writes may a volume take, so that it can always delete and write again? |
| | [Volume format 4](volume-format-4.md) | How does a party with no key check a volume, and know what it may delete? |
| | [Segments](segments.md) | How is a volume that is larger than memory read, with every byte checked and no ack held up? |
| | [Failed syncs](failed-syncs.md) | What may a boot rest on, when Linux reports an error only once? |
| | [Reading from the disk](reading-from-the-disk.md) | How does a boot learn what the disk holds, whatever the cache shows, and what does that cost? |
| | [The last sound copy](the-last-sound-copy.md) | When may an owner let go of the files or the memory that a new file replaces? |
| | [The disk as a witness](disk-as-witness.md) | How does a program notice that the mesh has lost writes, with no false alarm? |
| | [A directory in a container](directories-in-containers.md) | How does a launch know that the machine has replaced what is bound? |
| | [Why the new limits stay](the-new-limits.md) | Which of the limits of 0.8 were tried, and which cannot be fixed? |
| | [Proving the last ack](proof-of-the-last-ack.md) | How does a disk show that a recovery has lost only its last write? |
| | [Taking over from a busy owner](busy-takeover.md) | How does a claim win against an owner that never stops writing? |
| | [Damage under an owner](damage-under-an-owner.md) | How does an owner notice a write to a log that it is writing too? |
| | [A writer that hashes](bare-writer.md) | How does the SDK know which of a bare program's bytes it acks? |
| | [Healing a volume from memory](healing.md) | What does an owner do when its files are damaged? |
| | [Foreign keys in SQLAlchemy](foreign-keys-in-sqlalchemy.md) | How long does a migration's `OFF` last? |
| | [How a failed transaction of savepoints ends](failed-savepoints.md) | Which `RELEASE` is the last, if a program may repeat one? |
| | [One gate above SQLite](sql-engine.md) | How can no SQL call report an unsaved write, whatever the program does? |
| | [Fast reads](fast-reads.md) | What kept a large volume at an eighth of plain SQLite's rate of reads? |
| | [SQL on a large volume](large-sql.md) | How does a transaction of any size commit, and a cursor stream? |
| | [SQL that waits](sql-that-waits.md) | How does SQL learn of a full backlog or disk, and what makes a load quick on slow syncs? |
| | [Late reads](late-reads.md) | Who keeps track of a read that is still on the disk? |
| | [Databases from another SQLite](other-sqlite-versions.md) | How is an index mended that no transaction could rebuild, and what else differs between versions? |
| | [Setting another SQLite's indexes aside](setting-indexes-aside.md) | How is every statement kept off an unchecked index, and how is one rebuilt that no transaction could overwrite? |
| | [SQLite on a volume](sealed-sqlite.md) | How does a database lie in a volume, and what makes a bulk load fast? |
| | [Refusing a SQLite call](refusing-sqlite.md) | How is every call confirmed, and what does a failure leave of a transaction? |
| | [Many SQLite connections](sqlite-connections.md) | How do their commits share syncs, with nothing shown before its ack? |
| | [Sealed SQLite's speed](sqlite-speed.md) | Where do a load, a commit and a closure spend their time, and which fixes helped? |
| | [Time that no host can hurry](trusted-time.md) | How does a lockout end, when the host owns the clock? |
| | [Programs as HTTPS services](https-services.md) | How does a client know the program, and what does a sealed guess cost? |
| | [Standbys and takeovers](standbys.md) | How does a successor keep up, and learn that it may claim? |
| | [Notices between launches](notices.md) | How does a boot learn what only a running neighbour knows? |
| | [C, Python and measured scripts](other-languages.md) | How do other languages get the same promises from one SDK? |
| | [A mounted directory](mount.md) | How is an unmodified program kept from a rollback, a clone and its host, and what does that cost? |
| | [Hiding a mounted program's exit code](exit-codes.md) | Can a status be kept from a host whose every user may ask the kernel for it? |
| | [Silence at a gate and at a proxy](silent-peers.md) | How is a vanished machine or a replaced launch noticed, without cutting off a slow one? |
| | [Real programs](real-programs.md) | How do native packages, data files and the limits of `run` reach an enclave? |
| | [Sealed SQL from C](sql-from-c.md) | What shape of interface is safe under coroutines and `longjmp`? |
| | [Python's SQL driver](python-sql-driver.md) | How do the engine's rules hold under signals, greenlets, Django and SQLAlchemy? |
| | [The order of `asyncio` calls](python-call-order.md) | How do a close, a deletion and SQL calls on threads keep the order in which they were made? |
| | [Many callers from C and Python](many-callers.md) | How do they share a sync on one key, and how does a scan delay nobody? |
| | [The bare API](bare-api.md) | How can a program keep its own files, and not lock itself out? |
| | [The SDK without a runtime](sdk-runtime.md) | How does one process hold 120,000 volumes? |
| | [A lone call](lone-call.md) | Where does one put or get spend its time, and when should a thread poll in place of sleeping? |
| Protocol | [Sessions](sessions.md) | How is an answer authenticated with no handshake at a failover? |
| | [Confirmed reads](confirmed-reads.md) | Through the log, or by quorum rounds? |
| | [Moves](moves.md) | How does a volume change cells with never two answering? |
| | [Keys that name their mesh](keys-name-their-mesh.md) | What keeps a staging key out of production, and what did old programs have to give up? |
| | [Orders that a host keeps](kept-orders.md) | How does an order, or a halt, stop being valid with no clock to expire by? |
| Mesh | [The consensus library](consensus-library.md) | Which one, and which of its faults must be avoided? |
| | [Any voter acks](quorum-writes.md) | How was the leader taken out of a write, and at what price? |
| | [Poor links and slow leaders](poor-links.md) | How is a node that half works kept from doing more harm than a dead one? |
| | [Newcomers](newcomers.md) | How does a node get its seat and its snapshot if the leader is cut off from it, or hostile? |
| | [Rejoin](rejoin.md) | How does a node come back when its disk may be old? |
| | [A cell that lives for years](large-cells.md) | What breaks at ten million records? |
| | [Dormant records](dormant-records.md) | How do checkpoints and rejoins avoid the records that do not change? |
| | [A surge](surges.md) | How do programs that write too much stay out of their neighbours' way? |
| | [Carrying on](carrying-on.md) | How does a running owner outlive its cell's recovery? |
| | [Dead ends](dead-ends.md) | When does a running program give its cell up, and exit? |
| | [Slow voters](slow-voters.md) | When does a slow disk cost its vote, and how soon is a lost message sent again? |
| | [The margin after a zone's loss](zone-margin.md) | How do the tools know where a spare must go? |
| | [One group](one-group.md) | Should a cell run several Raft groups? |
| | [Recovery](recovery.md) | What opens a cell whose majority has restarted? |
| | [Ending and parking](parking-model.md) | Can a recovery fork a cell whose stopped members may resume? |
| | [Keepers](keepers.md) | How soon does a cell resume after all its nodes stop, and what does that cost a write? |
| | [Zones, crashes and careless rollouts](outliving-a-zone.md) | Does a loaded cell meet its targets under each of them? |
| | [Parking in the core](parking.md) | When does a launch resume a member, and which of its bugs does the simulator catch? |
| | [Passing ballots on](passing-ballots.md) | Who leads if the only voter that reaches a majority has too short a log? |
| | [A seat that must run two voters](second-launches.md) | What does a cell do if it needs both the old and the new member of one seat? |
| | [The directories that a waiting node has left](left-directories.md) | Who remembers an old disk until its log is deleted? |
| | [One home for each member](one-home.md) | Where may a parked member resume, and when must a node stop acking? |
| | [What a member knows](what-a-member-knows.md) | What must a resume keep, and how is a new field kept from being forgotten? |
| | [Handing over a baton](hand-over.md) | How does no pause, late message or stop lose a baton, with keepers that cannot change? |
| | [Judging a rollout](judging-a-rollout.md) | How does a tool know that a node runs what it was given, and which tools take silence for a stop? |
| | [A second reading](parking-second-reading.md) | Does a rare sequence break parking, the new loop or prompt ballots? |
| | [An interrupted recovery](interrupted-recovery.md) | What if that is itself cut off? |
| | [Activation](activation.md) | Why is an abandoned recovery harmless, and who vouches for the list of voters? |
| | [Succession](succession.md) | Who decides which successor serves, when any directory may be old? |
| | [Choosing a log](choosing-a-log.md) | Which log does a recovery start from, who votes afterwards, and how many hosts may lie? |
| | [Logs that turn up late](late-logs.md) | When does a saved plan stand, if no host may keep the holders signing? |
| | [The disk that a recovery node has now](present-disks.md) | What happens if a disk is mounted late, or is away for one run? |
| | [Marks](marks.md) | How does a recovery know a log that has lost its end, or an old clone of a disk? |
| | [A founder that never wrote](unwritten-founders.md) | Why is its empty disk no missing log? |
| | [Following an activation](following.md) | How does a fleet come back from a recovery with nothing signed or shipped? |
| | [The record of events](events.md) | How is an attacker named, in a record that it cannot flush? |
| | [Formats that can change](format-versions.md) | How does a release change its formats and still open what was stored? |
| | [Pinning a release](pinning-a-release.md) | How does a test notice that two fields were swapped? |
| | [Changing the state with no halt](levels.md) | How does a release add to the replicated state while older nodes still vote? |
| | [The oldest release](oldest-release.md) | What may run beside this release, and how is anything older turned away? |
| | [A write that outruns its claim](guards.md) | Who may claim a write that only one honest log has kept? |
| | [What comes from outside a cell](borders.md) | Why can no other cell, and no limited key, stop a cell or crowd out its volumes? |
| Node | [Acks behind a sync](acks-behind-sync.md) | What does durability cost? |
| | [The log](node-log.md) | How is it laid out, to sync quickly and resist its host? |
| | [What can end several nodes at once](shared-faults.md) | Why does a full disk, or a log that nobody reads, no longer close a cell? |
| | [Threads](node-threads.md) | Where does a write's CPU time go? |
| | [Fairness](node-fairness.md) | How are honest hosts served beside a flood? |
| | [Probes that are safe to obey](safe-probes.md) | When may a rollout stop the next node? |
| | [Status verdicts](status-verdicts.md) | When may `status`, a probe or an alert say that a cell is closed, or ask for a restart? |
| | [Signs of life beyond the listed nodes](signs-of-life.md) | Who else knows that a silent cell is parked or serves, and which losses stay? |
| Relays | [Gateways](gateways.md) | Should hosts go straight to the leader? |
| | [Boot storms](boot-storms.md) | Where do launches wait, so that a storm does not feed itself? |
| | [Forged answers](forged-answers.md) | How does a relay with no key get round a host that lies to it? |
| | [Hedging](hedging.md) | How does a relay get round a failure in milliseconds, and not feed an overload? |
| | [Transport](transport.md) | TCP or batched datagrams? |
| | [Gateways' turns](gateway-turns.md) | How often should a gateway wake and send? |
| | [A fixed beat](relay-beat.md) | What does a packet cost a gateway, and how long should it gather one? |
| | [Hedging storms](hedging-storms.md) | Where do a bad day's longest waits come from? |
| | [A bad day](bad-day.md) | What stalled writes after a node's return, and on a disk that limits bytes? |
| | [Relays and many cells](relays-and-cells.md) | How does a relay follow its config, and keep a dead cell from costing the others? |
| | [Short replies](short-replies.md) | Must an ack repeat its request? |
| Machines | [The stand-in enclave](stand-in-enclave.md) | How are keys kept from the host with no hardware? |
| | [The node's image](node-image.md) | How is the measured code kept small, static and reproducible, with one `cargo build`? |
| | [Restarting a platform](platform-restart.md) | How do enclaves outlive it, and still die with their host? |
| | [The volume register](volume-register.md) | Where is a volume's birthplace kept? |
| | [Shutting out](shutting-out.md) | How is a machine revoked, a signing key limited, and a root kept in an HSM? |
| | [Ignored flags](ignored-flags.md) | Which commands ignored a flag, or spoke of a cell from the register? |
| | [A local mesh](local-mesh.md) | How do `dev`, `demo`, `bench` and the tests start one? |
| Checks | [The simulator](simulator.md) | What did a million seeds find? |
| | [A model of quorum writes](quorum-model.md) | Does the real round logic keep its promises in every order of events? |
| | [A cell's life](a-cells-life.md) | How are cells rebalanced, drained and retired, and what does a command do beside a dead one? |
| | [Tagged names](tagged-names.md) | How does creating a volume touch one cell, and where does its time go? |
| | [Who owns a new name](request-ids.md) | How does `--new` tell a retry from a second tenant? |
| | [Floors in many cells](floors-in-many-cells.md) | How do cells and directories stay in step, when neither a cell nor a host is believed? |
| | [Pending and withdrawn floors](pending-floors.md) | How do copies of a mesh directory agree on what was withdrawn? |
| | [A cell's standing](a-cells-standing.md) | What may a command conclude from a cell's silence? |
| | [Modelling many cells](many-cells-model.md) | Do the planned names, retirements and revocations survive old directories, recoveries and a lying cell? |
| | [A harsh owner for the simulator](harsh-owner.md) | Why did a million clean seeds miss four rollbacks? |
| | [Elections on slow disks](slow-disk-elections.md) | Why did a vote wait for a disk that it is never written to? |
| | [One ceremony for many cells](bundles.md) | How do holders sign ten recoveries, and still read the one that matters? |
| | [A node's memory](node-memory.md) | Does it stop growing under steady boots? |
| | [Checking succession](checking-succession.md) | How do the model and the simulator run the operator's real rules? |
| | [Simulating quorum writes](simulating-quorum-writes.md) | How is an answer audited when no log orders the writes? |
| | [The adversarial host](adversarial-host.md) | How do we know that an attack bites? |
| | [Whose stall was it?](benchmark-stalls.md) | How does a run tell the machine's stalls from the product's? |
| | [What the fixes of 0.6 cost](cost-of-the-fixes-of-0-6.md) | Did Keyhold get slower? |
| | [What the fleet costs](fleet-cost.md) | Which savings were the SDK's, and which only the benchmark's? |
| | [A fleet for ten cells](ten-cell-fleet.md) | How are 400,000 programs run and checked through a cell's recovery? |
| | [Where the time goes](where-the-time-goes.md) | What does each phase wait for at full size, and what gives way first? |
| | [Separate machines](separate-machines.md) | Why was one cell no quicker there than release 0.4? |
| | [The benchmark's checks](benchmark-checks.md) | How is every answer checked at full load? |
| | [The code against its design](rule-audit.md) | What did a model that did not write it find? |
| | [The independent check](independent-check.md) | Do the promises hold, seen from outside? |
| | [The structure of the code](code-structure.md) | What is written once, how do imports run, and which words changed? |
| | [The second independent check](second-independent-check.md) | Do they still hold with quorum writes, activation and commands that are cut off? |
| | [The third independent check](third-independent-check.md) | Does the new recovery hold with two laptops, restored directories and outside signers? |
| | [The check of the cell](checking-the-cell.md) | Can poor links, datagrams, large rounds or a cached disk give a wrong answer, or one host stall the rest? |
| | [Checking the interfaces](checking-the-interfaces.md) | Can a closure commit half of itself, or a fenced instance still read through SQLite? |
| | [The check as a new user](new-user-check.md) | Do the upgrade and the guides work, and can SQLite or a decoder be fooled? |
| | [A second reading of many cells](reading-many-cells.md) | Can a name, a drain, a bundle or a clock be turned against the promises? |
| | [How long CI takes](ci-time.md) | Which steps can overlap, without starving real nodes? |
| | [Reading the manual cold](reading-the-manual.md) | What does a model that knows nothing else get wrong? |
| Speed | [The baseline](baseline.md) | How fast was it before any tuning? |
| | [Modelling copies](copies-model.md) | Do the planned rules for stores keep every acked write, delete only dead files, and never flap? |
| | [Who may be a store](groups-of-stores.md) | Where is a group signed, how does a store read heads, and how does a group change? |
| | [Who says which group a volume has](who-owns-the-group.md) | How do the tools, the stores and old manifests come to agree on it? |
| | [A group never goes back](group-order.md) | Which of two signed groups is the later, when keys change too? |
| | [When a store counts](store-fitness.md) | How does a store know that it could give the next receipt, and which files has it hashed? |
| | [Calling spares](calling-spares.md) | How can a second fault delay no write, when copies must not feed an overload? |
| | [Stores and revoked hosts](stores-and-revocations.md) | How do stores learn of a revocation, and how is a thief's receipt made worthless without telling programs? |
| | [One survey](one-survey.md) | What do counts, drains and stops rest on, if not one directory's register? |
| | [When a volume has healed](when-a-volume-has-healed.md) | How can a tool know that a lost disk's receipts are void? |
| | [Noticing lost writes in a group of six](lost-writes-among-spares.md) | Which stores must a boot hear after a recovery? |
| | [One zone's proof of lost writes](proof-from-one-zone.md) | How can one store stop a boot, when a hostile one must not? |
| | [One rule for takeovers](takeovers.md) | How does a standby tell a lost zone from a well owner behind a partition? |
| | [How an idle owner shows that it lives](pulses.md) | How does it move the head with no record, no store and no change to a cell? |
| | [The disk over stores](disk-over-stores.md) | How does a program write to, boot from and take over through its stores, and what does a write cost? |
| | [Work that is moving](moving-work.md) | How does a burst drain over a slow link, with no link dropped and no owner deposed? |
| | [What a write costs a store](store-threads.md) | Where do its CPU and wake-ups go, and which thread should use the disk? |
| | [The store](stores.md) | How does a party with no key vouch for a copy, mend it from hostile peers, and know when to give it up? |
| | [Slow host disks](slow-host-disks.md) | What does a slow disk do to a volume with one copy? |
| | [Copies under load](copies-at-scale.md) | What do lost hosts, slow disks, real power cuts and a whole fleet's boot do to three copies? |
| | [The stores' addresses](stores-addresses.md) | How does a running launch hear that a store has moved, and whom does a store look up? |
| | [A store's room](stores-room.md) | How does a store learn that room is free, and whose word lets it delete a copy? |
| | [Hostile stores](hostile-stores.md) | How can each attack on copies be shown to have teeth, and what could a hostile host use up? |
| | [Fetches between stores](fetches-between-stores.md) | How does a store mend at its best peer's speed, without fetching everything twice? |
| | [Passes over a store's volumes](passes-over-volumes.md) | How does a store with 20,000 volumes go on answering? |
| | [Units and pinned images](units.md) | How does a program outlast its host's upgrade, and how is the guide tested under systemd? |
| | [The scrub](scrub.md) | How often can a store hash its files? |
| | [Telling links from restores](telling-links-from-restores.md) | How does a store know whether a segment was only linked, or was written over? |
| | [Large volumes in the benchmark](benchmark-large-volumes.md) | Why did the fleet run late when it cloned 100 MB? |
| | [The benchmark's fleet](benchmark-fleet.md) | How do 40,000 volumes on one machine stay out of the figures? |
| | [The targets on one machine](one-machine-targets.md) | What do quorum writes gain and cost beside the leader? |
| | [Real machines](real-machines.md) | What did a real network and real power cuts show? |
| | [Two million writes a second](two-million.md) | Where did the bottleneck go, once there was no leader? |
| | [Targets met and missed](scorecards.md) | How do the published figures stand against the targets, and against release 0.1? |
| | [What limits a node](write-path.md) | Why did writes queue on half-idle machines, and which designs helped? |
| | [Fewer wake-ups for each write](pacing-a-node.md) | Lanes, threads that stand in for the core, or fewer syncs and packets? |
| | [One rule for batching](one-batching-rule.md) | What does each stage of a write cost at least, and which shape of the path is best? |
| | [Few coordinators](few-coordinators.md) | How many voters should coordinate and sync a write, and what does the saved time buy? |
| | [The last of the wait](half-the-wait.md) | Why was a sync four times a bare one at full load, and what else held a write up? |
| | [A journal for a host](host-journal.md) | Should a host's programs share their syncs? |
| | [etcd as a peer](etcd-peer.md) | How is the comparison made fair? |
