# Stray files stop a store's mending

Status: fixed
Found by: putting wrong files into one real store's directory

**How it showed.** Each of these left the volume with two copies, also after the store's restart. The program was not disturbed.

| Put there | The store says |
|---|---|
| Another volume's logs, with higher counters | That the mesh has lost writes |
| A copy of the log, named after a later write of that log | That it is fetching, until the volume starts another log |
| A directory, a pipe, a link or an unreadable file in a log's place | That its disk fails |

**Cause.** With no key, a store cannot tell a foreign log from evidence. It looked for a head only in the last log whose name allows it. And it removes nothing that it did not make.

**Fix.** A store now looks in earlier logs too, which `a_stray_log_does_not_hide_the_head` tests. The last 8 bytes of a file's salt are now the start of its
volume's id, so the header kept its length, and a store takes no evidence from another volume's log. `another_volumes_log_proves_no_lost_writes` tests that.
Whatever stands in a file's place and cannot be read is renamed when the volume is opened, which `whatever_stands_in_a_files_place_is_set_aside` tests.
