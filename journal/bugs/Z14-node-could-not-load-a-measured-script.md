# Node.js could not load a measured script

Status: fixed
Found by: following the manual with `run node --file s.js -- s.js`

**Cause.** A measured file is a sealed copy in memory, which the program gets as `/proc/self/fd/N`. Node.js follows that link by itself, and finds no such file.

**Fix.** An image named `node` or `nodejs` that has further files is signed with `--preserve-symlinks-main`, as a Python pack is with its flags.
`NODE_OPTIONS` would have needed the platform to know of Node.js. A real path for the copy would have needed a mount, and so root.
