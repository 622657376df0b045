# `events --volume` was empty for a volume from a cell that was given up

Status: fixed

Found by: a tester of the operator's tools

**Cause.** The name's ids came only from the config's cells, and the register knew the name, so there was no error either.

**Fix.** They come from every birthplace in the directory, and from the register.

**Test.** `a_volume_outlives_the_cell_that_it_was_created_in`, in `recovery/copies/second_cell.rs`.

**Cost.** None.
