# Under `dev`, a confined host got a root key

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** A relay that had been taken over typed into its user's terminal, killed the platform and took its
address, or reached a service at an abstract address. Each way gave it `root-1.key`.

**Cause.** Relays kept their parent's session and open files, and Landlock was asked to govern paths only.

**Fix.** A relay starts a session, inherits only its standard streams, gets Landlock's scopes, and runs under a
`seccompiler` filter. The filter lists what is allowed, so that neither an old Landlock nor a new system call opens a way.
A scope for signals alone was not enough, since `prlimit` also ends a process.

**Tests.** `a_relay_acts_on_nothing_but_its_own`, `a_relay_has_no_terminal` and `a_relay_launches_nothing` in
`crates/platform/tests/hostile_host/escapes.rs`. Each way is first shown to work unconfined.

**Cost.** A confined host can launch nothing. Only tests did, and they now launch from an unconfined host of the same user.
