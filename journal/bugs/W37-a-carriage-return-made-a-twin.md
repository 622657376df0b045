# A name with a carriage return made an empty twin

Status: fixed
Found by: the tester of the public interface

**How it showed.** A shell loop gave `--volume` the lines of a file with CRLF. The manifest was for another volume, which booted empty.

**Cause.** Names that differed only in ASCII were taken to be meant to differ.

**Fix.** A new name of a volume or a program, or a stem, may have no control character and no space at an end. A stored one is still signed. A new name is also refused if the register has it with one stray line end or space.

**Test.** `a_stray_line_end_or_space_makes_no_twin`, in `crates/cli/tests/cluster/spellings.rs`.

**Cost.** Four more look-ups in the register for each new name.

**Rejected, on paper.** Trimming the name. A volume that was created with the stray character would boot empty.

**What its tester tried.** The first script of W37 passes, and 22 more spellings were tried. Most invisible characters are refused; U+2800, U+2028, U+FFF9 and U+FFFC are still taken beside the plain name. Keys can still be made for prefixes that 0.5 took. Those four are now refused.
