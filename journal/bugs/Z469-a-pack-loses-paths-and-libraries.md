# A pack loses paths through `..`, and calls a packed library missing

Status: open
Found by: a tester of the project's outside assumptions

**How it shows.** `run ../bin/app --mount /data` booted and exited 0, though the program never started. Debian's Java was refused for lack of
`libjvm.so`, which was among the packed files.

**Cause.** The plan keeps `..`, and the folder before it is not packed. `add_libraries` runs `ldd` on each file alone.

**The fix to try.** Have `RootFiles::follow` add each folder that it passes through. Accept a library whose name is among the packed files.

**Tests.** `known_issue_a_program_that_is_named_through_a_parent_folder_is_found_in_its_pack` and
`known_issue_a_library_that_is_among_the_packed_files_is_not_called_missing`.
