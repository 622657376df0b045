# A listing never ends if the program makes later names as it lists

Status: fixed
Found by: a tester of the mount's fixes

**How it shows.** A program gave each of 2,000 files the next serial number as it listed them, and was stopped after 100,000 names. It came with the fix of Z468.

**Cause.** Each new page took whatever then sorted after the last one, so ascending names were always ahead of the reader.

**Fix.** A listing fixes all its pages when it begins, in one walk of the directory. Within a page the order is by hash and offsets only rise, so the listing ends whatever is added. A page that has grown
past 2,048 names is held in parts. The same walk fills a Bloom filter of 128 KiB, which keeps out most new names and never an old one. Names of one hash take neighbouring offsets.

| Option | Why not |
|---|---|
| Stop at the greatest name of the start | One old name after the new ones, as `lock` is after `job-N`, brings the loop back. |
| Bound the number of pages | It would leave out names that stay. |
| Leave out inodes that are newer than the listing | A rename keeps its inode, and a name that stays can get a new one. |
| Note when each name was added | On disk it changes the format. In memory it grows with the additions for as long as one listing is open. |
| Fixed pages without the filter | A program that makes k names for each one that it reads would see e^k times as many, as on ext4. |

**Tests.** `a_listing_ends_though_its_reader_makes_later_names`, `a_listing_ends_though_its_filter_lets_every_name_through` and `two_names_of_one_rank_have_an_offset_each`.

**Cost.** The first read of a directory walks all its names, as in 0.7, and a whole listing of over 512 names walks them twice. Such a listing takes 128 KiB more.
By the filter's formula it lets through 3% of new names in a directory of 100,000, and 19% in one of 300,000. In one of millions, a listing behaves as on ext4.
With `lock` beside them, the tester's program listed 2,000 of 2,000 names, and 362,410 for 300,000. The file server's peak in Z468's script stayed at 85 MiB.

**What its tester tried.** Directories of 1, 510 to 513, 1,024, 1,025, 5,000 and 300,000 staying names were listed and sought in while names were removed, replaced and added, with 25,000 new ones in one page, and no name that stayed was missed or repeated. Only a `seekdir` to the very start shifts the handle's other marks (Z1150).
