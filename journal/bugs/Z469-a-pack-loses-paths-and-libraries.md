# A pack loses paths through `..`, and calls a packed library missing

Status: fixed
Found by: a tester of the project's outside assumptions

**How it shows.** `run ../bin/app --mount /data` booted and exited 0, though the program never started. Debian's Java was refused for lack of
`libjvm.so`, which was among the packed files.

**Cause.** The plan keeps `..`, and the folder before it is not packed. `add_libraries` runs `ldd` on each file alone.

**Fix.** The pack has an empty folder for each one that a path leaves by `..`. A library that the loader cannot find is accepted if a packed file has its name, unless the program itself needs it, since nothing
could load it first. A refusal names the file that needs the library, and the setting that would find it.

**Tests.** `a_program_that_is_named_through_a_parent_folder_is_found_in_its_pack` and `a_library_that_is_among_the_packed_files_is_not_called_missing`.

**Cost.** If a script starts a binary that lacks such a library, and sets no path to it, that now shows only at the launch.

**What its tester tried.** Paths with `..` through folders, links, `/proc` and `/dev` ran, and so did Debian's Java. Only a path through `/sys/..` still packs and then cannot start.
