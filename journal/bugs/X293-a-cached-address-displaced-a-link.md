# A cached address made a relay drop its working link

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** The config went back to a name that no longer resolved. The agent left its gateway for that name's old address. It came with N09's cache, and is in no release.

**Cause.** A new name counted as ready once it had any address.

**Fix.** Only this process's own lookup makes it ready.

**Test.** `an_address_on_file_displaces_no_link`.
