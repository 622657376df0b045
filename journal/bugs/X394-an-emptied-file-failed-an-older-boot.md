# A boot of 0.5 beside an owner of 0.6 now and then said that the disk had failed

Status: fixed, unless the file takes over a thousandth of the disk's free room

Found by: the tester of upgrades. The fixes of W24 and X267 caused it.

**How it showed.** In a race of both builds, about one boot of 0.5 in a hundred ended `io`. Nothing was lost, and the next launch worked.

**Cause.** An owner empties a removed file that another launch still holds. A boot of 0.5 takes a file that changes under it for a failed disk, which is J21.

**Fix.** Only a file whose room matters is emptied.

**Test.** `a_file_whose_room_does_not_matter_stays_whole_for_its_readers` in `crates/sdk/src/os/directory.rs`.

**Cost.** Each file of a hung launch may keep a thousandth of the free room. With larger files a boot of 0.5 may still need a second try.

**Rejected.** Emptying the files only once a write finds no room. A file's creation or a sync can find that first, and a failed sync cannot be repeated.
