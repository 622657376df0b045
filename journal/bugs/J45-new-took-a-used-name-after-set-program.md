# `--new` took a name with acked data, between `order set-program` and the next boot

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** A directory whose register lacked the name signed it with `--new`, with no warning. The manifest was for the first
tenant's volume. No second volume was made.

**Cause.** A record counted as unused if it was live with no machine. `set-program` clears the machine, and release 0.1 kept none.

**Fix.** Such a record is inspected, and is unused only if its counter is 0.

**Test.** `a_name_with_data_is_not_new_while_it_waits_for_its_next_program`, in `recovery/copies/births.rs`.

**Cost.** A `--new` that is run again inspects each name that it had entered, since a cell's listing has no counters.
