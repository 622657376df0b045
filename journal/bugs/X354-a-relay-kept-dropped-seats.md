# A relay kept dropped seats if its config was a mounted file or a switched link

Status: fixed
Found by: the second tester of the fixes to cells

**How it showed.** The agent still had links to a removed last seat after 10 s. It came with an attempt at X173, and is in no release.

**Cause.** The relay saw no event for such a file, and so took it for unfinished.

**Fix.** That attempt was undone.

**Test.** `a_relay_drops_a_cell_though_it_never_saw_its_config_being_written`, in `crates/cli/tests/cluster/relays/reload.rs`.

**What its tester tried.** The first script, which passes.
