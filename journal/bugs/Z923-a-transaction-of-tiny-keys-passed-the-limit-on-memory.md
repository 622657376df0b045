# A transaction of tiny keys took sixteen times its size in memory

Status: fixed
Found by: a tester of the limits

**How it showed.** One transaction of 64 MiB with 6.1 million keys took 999 MiB, where the manual allows 804.

**Cause.** Each change took two blocks of the heap, and a slot of 48 bytes in a tree that is half full.

**Fix.** A change is one block and a slot of 16 bytes. That transaction takes 476 MiB. Keeping short values in the slots would take less, but the tree would leave copies of them unwiped.

**Test.** `a_transaction_takes_under_eighty_bytes_for_each_tiny_key`.

**Cost.** A page of SQL, which is handed over and not copied, takes one more small block.

**What its tester tried.** About 7,400 random transactions with empty values, long keys, overwrites, deletions, scans and aborts matched a dictionary, across kills. The first script takes 477 MiB.
