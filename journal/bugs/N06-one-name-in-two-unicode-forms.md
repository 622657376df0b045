# One zone in two Unicode forms counted as two

Status: fixed; a resemblance to an older name that only another directory knows is a limit

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** Two of three seats were in "Zürich", once composed and once with a combining mark, and the cell was defined. A volume's name got a second, empty volume in the same way.

**Cause.** Names are compared as bytes, and the check of zones knew only case and punctuation.

**Fix.** `files/spelling.rs` compares names by the skeleton of Unicode's UTS 39, after NFKC, from the crates `unicode-security` and `unicode-normalization`.

| Name | Rule |
|---|---|
| A zone | No seat is given one that looks like another of its cell, in the config or in the cell's signed view. |
| A volume | A new name must be in NFC, and must not look like a registered one. Cells that answer are also asked for its decomposed form. |
| A program, and a key's prefix | The same, against the register. A program's twin would escape its floors. |
| A cell or a machine | They were ASCII already. |

**Rejected, on paper.** Normalizing names. A volume's id and sealing key come from its bytes, so a stored name in another form would boot empty. Checking zones
when the config is read, as before: the nodes of a cell that has such twins could then not restart. The skeleton alone: it takes `user-1` for `user-l`, so names that differ only in ASCII stay distinct.

**Tests.** `crates/cli/tests/cluster/spellings.rs`, and the nine pairs in `spelling.rs`.

**Cost.** Signing a new name reads the whole register. With 100,000 names in it, one command took 35 to 37 ms of CPU for an ASCII name and 161 to 187 ms for another, against 12 to 15 ms
in release 0.4. Those are three runs each, of a test build on a busy machine.

## With a register that lacks the first name

Release 0.5 caught a look-alike only by the register. Now a new name is refused by its own spelling if it has a character that does not show, another form of an ASCII character,
or a word that borrows a like letter from another script. A word that is wholly in another script may be honest, so the cell is asked for its ASCII twin.

**Test.** `a_directory_that_lacks_a_name_gives_it_no_twin`.

**Cost.** New names cannot have joiners, variation selectors or full-width ASCII, though some languages use them.

**Limit.** A cell has only hashes, so it cannot be searched by looks. An ASCII name still passes if only another directory knows its twin wholly in another script, and so does that twin
while a lone cell is down. A cell that has twin zones keeps them until a seat is replaced, and `config check` says so.

**What its tester tried.** The first script of W37 passes, and 22 more spellings were tried. Most invisible characters are refused; U+2800, U+2028, U+FFF9 and U+FFFC are still taken beside the plain name. Keys can still be made for prefixes that 0.5 took. Those four are now refused.

**Rejected for that limit, on paper.** Refusing every new name that reads wholly as ASCII. That would close it with no list of names, but it also refuses ordinary words, such as the Russian for "resource".

**The ASCII name now asks too.** The cell is asked for the name with each word, and with all, in Greek and in Cyrillic, where those have every letter. Most names have no such word, and cost nothing.
The test is `an_ascii_name_is_refused_if_only_the_cell_has_its_twin_in_another_script`. The other mixtures grow with the power of the number of words, so they stay open:
`known_issue_so_is_one_whose_twin_has_words_of_several_scripts`.

**What the tester of the latest fix tried, before any later mending.** Five Cyrillic twins were refused from another directory. A word with a digit or a capital I is still missed (X457).

## New names are ASCII

Release 0.7 deletes the rules on a new name's own spelling, and [takes only ASCII](../request-ids.md#names-are-ascii). The tests are `no_new_volume_program_or_prefix_goes_beyond_ascii`,
and `limit_a_name_may_resemble_an_older_one_that_only_another_directory_knows` for what remains.
