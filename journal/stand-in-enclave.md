# A stand-in for enclave hardware

## The problem

There is no SGX or SEV-SNP here, and a fake that cannot fail would make every attestation test
empty. The stand-in had to really keep keys from host code, as root and as an ordinary user, and
still let a user point `--disk` at any directory and then copy, replace and delete the files.

The tests in `crates/platform/tests/hostile_host` were the measure: each theft runs beside a control
in which it succeeds. The options below were weighed by argument and by the kernel's rules; only the
chosen ones were built.

## Whose code may run

The first plan let the platform launch any manifest that verified against the roots named inside it.
Other roots hash to another lineage and so another sealing key, which looked harmless. It is not: the
host's own code would then run as an enclave, outside the host's sandbox, where an ordinary user's
key file is readable. Sandboxing enclaves too does not close that, because the host chooses the
directory that the sandbox must open, and can choose the one with the keys.

So a machine is enrolled for one authority and launches nothing else. Real hardware needs no such
rule, since it isolates enclaves from each other.

## Who owns the files, under root

| Option | Why not |
|---|---|
| Give the directory to the enclave's user | Takes it from the caller, and `--disk .` would do real harm. |
| An ACL, or a shared group | Changes the user's directory, and depends on the file system. |
| An id-mapped mount | Needs `CAP_SYS_ADMIN`, which containers lack. |
| `CAP_DAC_OVERRIDE` for the enclave | A host could hand it `/etc`. |
| The host opens each file for the enclave | Closest to hardware, but a round trip for each open, and a second `Dir` for fleets in one process. |
| **Real user: the enclaves' own. Effective user: the caller.** | Chosen. |

The kernel checks files against the effective user, and allows tracing only if the real, effective
and saved users all match. So the files are simply the caller's, the enclave can reach nothing that
its host could not, and the host can signal it but not read it. The costs: `ps` shows the caller's
name, and `no_new_privs` must stay off, because older kernels then merge the two users at exec. When
root is the caller, the enclave acts as the directory's owner with no capabilities.

## The moment after exec

`PR_SET_DUMPABLE` is reset by exec, so an enclave that shields itself in `main` is open until then,
and a debugger that attaches in that moment stays attached. The kernel keeps a process undumpable if
it cannot read its own image, so the sealed copy has mode 111. The test launches an image that never
shields itself and tries that. The keys are sent only after the enclave reports its shield.

## Smaller choices

- **The handover socket is the enclave's standard input**, and the real one is passed over it. Taking
  ownership of a numbered descriptor needs `unsafe`; this way the `enclave` crate has none.
- **An abstract socket named after the machine's key**, not a path. Paths fail beyond 107 bytes and
  under a private parent. Anyone can take such a name, so the client checks who is listening.
- **`run` relays nothing.** It hands its own streams to the enclave and waits.
- **The image cache is keyed by the file's identity as well as its hash.** By hash alone, an altered
  image would quietly start the genuine one: safe, but the operator would never learn of it.

## Launch time

`run kv` took about 23 ms to print its first line, against 1 ms for a write. A system call trace
showed half of it in `run` itself, measuring its own 11 MB binary for the `dev` manifest, and most
of that was not hashing but page faults, from reading the file into one fresh buffer. It now hashes
through a small buffer.

Three alternate runs of 100 launches, on 20 cores of a busy shared machine, in ms:

| | New volume, p50 | New volume, slowest | Relaunch, p50 | Relaunch, slowest |
|---|---|---|---|---|
| One buffer (8cf4c18) | 22.9, 25.3, 24.5 | 49, 53, 47 | 23.1, 21.1, 25.0 | 58, 45, 28 |
| Streamed | 15.2, 15.1, 13.4 | 31, 32, 25 | 12.7, 13.1, 12.9 | 15, 17, 15 |

A launch from a signed manifest measures nothing in `run`, and nothing in the platform after the first.
