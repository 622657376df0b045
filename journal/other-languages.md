# C, Python and measured scripts

## The problem

Only Rust could use a volume. Other languages must get the same promises without a second copy of the logic, and a script must not be the host's to change.

## The C interface

| Choice | Rejected | Why |
|---|---|---|
| A handle is a number in a table | A pointer | A closed, mistaken or raced handle is then an error and not a crash. It also gives C the bare API's order of steps, which Rust gets from types. A put from C took 0.95 to 1.06 times Rust's. |
| The caller passes an error struct of fixed size | An allocated error, or a thread-local one | There is nothing to free, and it suits runtimes that move between threads. |
| A batch with conditions | A callback inside `transact` | That closure runs under the volume's lock. [Replaced](many-callers.md): C now has both. |
| A scan returns an array | A visitor | `ctypes` drops an exception that is raised in a callback, so a scan could have come back short with no error. |

A child of `fork` has the parent's session and its sequence of requests, but none of its threads. Both the handles and the VFS check the process id.

## Python

The package calls the C library with `ctypes`, so one wheel serves every Python version and there is no second binding to the SDK. A put took 0.92 to 1.07 times Rust's, so a compiled extension had nothing to gain.

## Measuring a script

Programs' handshakes carry the manifest and must stay at version 1, and signatures cover its bytes.

| Option | Why not |
|---|---|
| A new field | It changes the bytes of every manifest. |
| The hashes inside the signed arguments | A platform of 0.1 would launch it, and the interpreter would open a path that the host controls. |
| One hash over the image and the files | The manifest would not say what it names. |

A new kind of role, at the end of the enum, leaves old manifests as they were, and an old platform cannot decode it. The platform replaces each argument that names a file with the path of its sealed copy.
Signing refuses a file that no argument names exactly, since `./app.py` beside `--file app.py` would run the host's copy.

A Python program is several files and a shared library, and `zipapp` makes them one. From inside an archive the package loads its library through `memfd_create`, because a temporary file would be the host's to replace.
The interpreter's standard library and the system's shared libraries are still not measured. That needs a measured root file system, which is a hardware port's job.
