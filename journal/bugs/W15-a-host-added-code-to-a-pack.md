# A host ran its own code in a pack

Status: fixed

Found by: the tester of the services, on release 0.5

**How it showed.** A packed library had a `RUNPATH` and no section headers. A file in that folder was loaded.

**Cause.** `pack` read libraries by their sections, and took one that it could not read for one that needs nothing. A library's own
`dlopen`, and `DT_AUXILIARY`, also searched that folder.

**Fix.** Libraries are read by their segments. Only one that was read can be loaded, and its copy has no `RPATH` or `RUNPATH`. A filter or a
needed name with `/` or `$` is refused.

**Test.** `test_no_library_searches_a_folder_of_the_hosts`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** A reading for other ways to name a folder, and numpy, Pillow, cryptography, PyCryptodome and pyzmq, which still
run.
