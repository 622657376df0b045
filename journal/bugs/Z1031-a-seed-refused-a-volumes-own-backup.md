# `volume seed` refused a volume's own backup

Status: fixed
Found by: a tester of the fix of [Z933](Z933-a-seed-with-the-manuals-space-took-no-write.md), which brought it

**How it showed.** A volume with three copies and no segments filled half of its space. The seed of its backup asked for more space than it had been writing in.

**Cause and fix.** The seed's guess was applied to all files. Those that were written with copies now only have to fit.

**Test.** Only the tester's script shows it.

**What its tester tried.** The first script passes, and the restored volume takes a write.
