# `clone` could give a mounted program a user namespace

Status: fixed, and never released
Found by: reading the enclosure's filter

**How it showed.** It was only read. The program could have mounted over its own root, which the filter was meant to prevent.

**Cause.** The filter refused `unshare`, and neither `clone` nor `clone3`.

**Fix.** It refuses that flag of `clone`, and all of `clone3`.

**Test.** `the_program_has_only_its_pack_and_nothing_of_its_hosts`
