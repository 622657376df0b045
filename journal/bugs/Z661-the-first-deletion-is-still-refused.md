# With a few blocks free, a small volume's first deletion is still refused

Status: open
Found by: the tester of the fixes of Z631 and Z650

**How it showed.** Z650's script still fails with a mount, and on a volume of 0.7 with 20 or 40 KiB free. Each failed launch takes 4 KiB more. Before the fix of Z623 those passed. That fix stays, since it keeps a way out by one large deletion, which its bug took away.

**Cause.** It is not confirmed. The share that `takes_its_share` allows leaves out 16 KiB of margin, which is then most of the room.

**Test.** None yet.
