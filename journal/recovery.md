# Recovery from a lost majority

## The problem

Members keep nothing across a restart, so one power cut of a whole cell would lock every key for ever. The sealed logs can bring it back, but they may be old, and
nothing in the mesh can tell. Someone has to vouch, and programs have to notice.

## Decisions

- **Recovery is a founding with a state.** Fresh enclaves make offers, a pure function drafts a charter from them, the roots sign it, and each enclave drafts it again
  before it starts. Genesis differs only in having no logs. The charter names those launches, so a replayed plan finds nobody to run it.
- **Survivors write, then exit.** We first planned for a halted survivor to report from memory and then serve in the new cell. Its member id would have lived in two identities,
  with links to drop and queues to drain between them. Instead it writes its memory as one sealed checkpoint marked "halted" and exits. A member writes that mark after its last ack and never writes again,
  so a log that has it cannot be old or cut. That is all that reporting from memory was for, and recovery keeps one way to read.
- **The uncommitted tail is applied.** A follower's log does not know which of its last entries were acked. Applying one that was not is harmless: its write was synced on the host's disk
  before it was sent, and was in doubt.
- **An absent machine gets a member that never runs.** The voter count must not shrink by itself, and a burnt-down zone must not block recovery. A vacant seat looks like any dead voter, and a joiner or a spare replaces it.
- **A checkpoint carries its tail.** The first design wrote a checkpoint in the background and repeated the later entries in the next append. Had the checkpoint finished first, and the old segments
  been deleted, a power cut would have lost entries that this member had acked. One record cannot be half there.
