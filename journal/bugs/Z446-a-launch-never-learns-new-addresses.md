# A launch never learns its stores' new addresses

Status: open
Found by: a tester of the project's outside assumptions

**How it shows.** A standby that started during 2 s without DNS said that it was ready, and never took over. An owner lost each store that came back
on a new address.

**Cause.** `run_copies::settings` looks each name up once, and leaves out those that fail.

**The fix to try.** Have `run` go on looking names up and pass new addresses to the launch, as a store's supervisor does. Say that a standby is ready
only once it has reached enough stores.

**Test.** `known_issue_a_running_program_follows_a_store_to_its_new_address`. None shows an outage of DNS.
