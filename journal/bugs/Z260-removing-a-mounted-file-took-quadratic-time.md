# Removing a large mounted file took quadratic time

Status: fixed
Found by: reading the code

**Cause.** Each step of 256 blocks searched from the file's start. In a volume with segments that passes every deletion so far, and reads the blocks that they hide.

**Fix.** A removal keeps its place. Each step finds one block, and deletes it and the next 255 without reading them.
