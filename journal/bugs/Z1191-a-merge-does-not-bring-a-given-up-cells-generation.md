# A merge does not bring a given-up cell's generation

Status: open
Found by: a tester of the fix of Z1152, on real processes

**How it showed.** One workstation recovered a cell, and later gave it up. A second merged only then, and recovered another cell with a loss. It used that generation again, and after a move back, hosts with old exports booted the old state. It was refused if the second had also merged before.

**Cause,** by reading. `give_up` moves the charters into the folder `given-up`, which a merge does not read.

**No fix has been tried.** A merge could take the verified charters of each such folder.

**Test.** Only the tester's script shows it.
