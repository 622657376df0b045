# A moment without descriptors ended a volume with one copy

Status: fixed
Found by: a tester of the public interfaces

**How it showed.** A server had used up its descriptors just when its volume started a new log. The instance ended with "Too many open files".

**Cause.** Every error of an append was fatal, though this one comes before anything is written.

**Fix.** An owner's disk closes its open segments, and waits for a descriptor. Calls may time out meanwhile, and it still looks for damage. A boot fails as before.

**Test.** `a_write_that_starts_a_file_waits_for_a_descriptor_and_the_instance_goes_on`

**Cost.** None.

**What its tester tried.** A Python program left itself 0 to 3 descriptors at random for 45 s under writes, with a small volume and a large one. Only reads of segments failed meanwhile, and both went on, closed and booted.
