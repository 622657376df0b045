# A name that was lost with its cell is new to an old register

Status: open

Found by: a developer, while closing A16

**How it shows.** A volume is created in a second cell, and that cell is given up with the volume still in it. A copy of the directory
that never had the name is refused until the operator creates the `gone-` file there. Then `--new` signs the name, and it boots empty.

**Cause.** Only the lost cell and the newer register knew the name.

**Why it is open.** The command can read nothing that differs from a world in which the name is new. A fix needs each name in a
second cell, which [A16](A16-an-old-directory-makes-a-second-volume.md) weighed: it takes away the room that a second cell is for,
and still fails once both are lost. It was not built. It takes the operator's word twice, and the first volume can never serve again.

**Test.** `known_issue_a_name_that_was_lost_with_its_cell_is_new_to_an_old_register`, in `recovery/copies/births.rs`.
