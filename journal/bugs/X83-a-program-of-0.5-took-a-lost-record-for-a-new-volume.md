# A program of 0.5 took a lost record for a new volume

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** A recovery lost a tagged volume's record. On its true disk the program ended `not_attested`, and not `mesh_behind`.

**Cause.** The fix of K105 gave no session for a tagged name the right to create it. Without that, 0.5's SDK never compares its disk.

**Fix.** A node withholds the right only while its cell's state would create the name.

**Test.** `a_session_bars_a_tagged_name_only_until_the_cells_state_does`, in `crates/protocol/tests/protocol/handshake.rs`.

**Cost.** One look-up in each turn of a node.

**What the tester of the last fix tried.** The first script passes. The later change makes a limited key's program call its lost volume new again, as in 0.5 (X122). No boot was raced against a move. That has since been fixed.
