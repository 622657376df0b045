# Past the 512th volume, a store gave receipts from a directory that was put back

Status: fixed
Found by: a tester of the stores with many volumes

**How it showed.** A store had 530 volumes, and a program had booted on one of the last. That volume's directory was removed, and an old backup took its place.
With the third zone down, 97 writes were acked in 10 s, though only one running zone had the volume's 3 MB. The first 512 volumes and release 0.7 noticed at the first write.

**Cause.** Since [Z730](Z730-a-store-needs-a-descriptor-for-each-volume.md), an operation on such a volume opened whatever had its name. A write compares only the stamp of
the file that it writes. A new log has none, and a log that a backup shares, as after `cp -al`, is the same file as before.

**Fix.** The shelf notes each directory's device, inode and time of birth when it opens the volume, and every operation fails on another directory. The store then opens the
volume afresh. The inode alone would not do, since a new directory can get the old one's number. So where the file system keeps no time of birth, every directory stays open, as in 0.7.
We did not compare the label at each write, since a backup has the same one.

**Test.** `the_last_of_many_volumes_takes_no_write_in_a_directory_that_was_put_back` tries a new log and a shared one. Z730's test expected a look to succeed in the other
directory and call its segment foreign. It now expects the look to fail, and the next opening to say that. No test runs on a file system without times of birth.

**Cost.** Three more system calls for each operation on a volume past the 512th. We did not time them. A file system without times of birth needs a descriptor for each volume again.

**What its tester tried.** With 600 volumes a store kept under 530 descriptors, and noticed at the first write a directory that was moved or copied into place. Old files that are copied into the same directory go unnoticed for ten seconds or more, as in 0.7 and as P199 allows.
