# Real programs

Release 0.4 packed Python with `zipapp`. Python loads no native module from a zip file, and Django opens its templates,
translations and password list by path. So FastAPI, `cryptography` and Django could not run.

## Where the files are

| Option | Why not |
|---|---|
| Unpack into a temporary folder, as other packers do | The enclave writes with its host's rights, so the host could change the code. |
| The platform unpacks into a folder of its own | Root would parse a limited key's archive, and a cleaner of `/tmp` would free the path for the host. |
| A private mount | Everything would work, even native code. But it needs `CAP_SYS_ADMIN`, which `dev` on a laptop or in a container lacks. |
| An importer of our own | It serves modules, and not `open(Path(__file__).parent / ...)`. |
| **Redirect Python's lowest file calls** | Chosen. Native code and child processes do not see the files. |

These were reasoned, and only the last was built. It needs no new manifest and no new platform. Once `stat`, `listdir` and `open`
answer from the pack, the standard importer, `pkgutil`, `importlib.metadata` and `.pth` files work unchanged. The files appear under
`/proc/tallyguard`, which nobody can create, so a call that we missed fails and reads nothing of the host's.

Native libraries load from memory files. All that one links to is loaded first, the system's libraries too, because a wheel's
leftover `RPATH` may name a folder that the host can write.

Then 18 well-known packages were tried, on Python 3.11 and 3.13, among them SciPy, pandas, psycopg, gevent and lxml. Two wrong guesses showed:

- "Libraries do not need each other." Pillow's FreeType and HarfBuzz do. In their copies, each one's name is now replaced by the other copy's path.
- "Libraries are loaded by an import or by `ctypes`." PyCryptodome uses cffi, whose two kinds of `dlopen` are now redirected.

## Time

Medians in ms of two to seven alternating runs, with a debug build, at top priority on a busy machine of 32 cores. So they are rough. The small program
has only our package (9 MB). The large one imports FastAPI, uvicorn, Django and `cryptography` (77 MB). Its wheels were on disk.

| From `run` to the exit, with a boot | Small | Large |
|---|---|---|
| The floor: the same files installed in a folder | 106 | 792 |
| With no bytecode: `zipapp`, or for the large one a folder | 161 | 1,926 |
| A pack | 130 | 819 |
| A pack that the platform must copy and hash first | | 888 |

Python reads a zip file's list at about 4 µs an entry, which is 23 ms for the large program. So the files are in an inner archive, with an index of our own.

| Packing | Small | Large |
|---|---|---|
| `pip install --target`, which also compiles | | 8,957 |
| `pip --python ... wheel`, then unpacking and compiling on all cores | 1,244 | 2,009 |
| The same with the interpreter's own pip, which starts once and not twice | 910 | 1,530 |
| With no pip, for packages that are in the folder | 135 | |

What is left is mostly pip. A cache of our own would skip it, but would pack stale packages when a requirement is not pinned.

## Limits

The shim reads the cgroups and limits of whoever asked for the launch from `/proc`. In the request they would be the host's claim, and root would
put an enclave into any cgroup on its word. Only programs move. A node in its supervisor's unit would get systemd's SIGTERM itself.
The shim stays outside, so that it still reports an enclave that ran out of memory.

Enclaves had the platform's million open files. Passing on a shell's usual soft limit of 1,024 would have broken servers, so that one value is raised.

## A program that opens no volume

The first version also warned of an empty disk. That was wrong: a boot writes no file. The second asked the shim whether the enclave had
collected its keys, and so missed a program that read a setting and then kept its state in a plain file.

| Option for telling those apart | Why not |
|---|---|
| `run` watches the directory, or asks the mesh | A standby or a backup reads the directory too, and another launch may have claimed. |
| The SDK warns by itself | It would need a thread and an exit handler in every program that has entered. |
| One message when the volume is opened | A program built with 0.4 sends none, and would be warned of falsely. |
| The platform sends a pipe after the handover | The SDK would wait for it, and a platform of 0.1 neither sends one nor hangs up. |
| **One byte on entering and one on opening, on the handover's socket** | Chosen. The shim holds the platform's end and only counts the unread bytes. Exactly one means no volume. |

The shim's copy of that end would hide a dead platform from an enclave that waits for its keys, so the shim shuts it when the platform hangs up.
The second byte is sent where every boot starts, so it covers all three languages, SQL, the bare API and a standby that is still waiting.

## Name lookups

| Option for [N21](bugs/N21-a-confined-program-lost-name-lookups.md) | Why not |
|---|---|
| A rule on all of `/etc` | The machine's secrets are there, and an enclave that root launches reads as root. |
| Bind each file into a private namespace | The mount stays on the old file, or goes when that is replaced. |
| The shim opens the files, through seccomp's notifications | Every `open` would wait for the shim, which would have to read the enclave's memory. |
| A user namespace, to mount without root | Its owner could then trace the enclave. |
| **A private `/etc` that the shim refreshes** | Chosen. It needs the right to mount. |
