# A node's resident memory does not level off under steady boots

Status: open
Found by: runs of 1,598,000 and 2,790,000 boots

[The page on a node's memory](../node-memory.md) has the runs, each structure's bound, and the test that rules out the core.
