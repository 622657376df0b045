# Beside two nodes that had outlived a recovery, some boots hung until their timeout

Status: fixed

Found by: the second tester of the recovery's fixes. It is the rest of W73.

**How it showed.** Two of five nodes were paused, left out of a recovery, and then ran again. In 5 runs of 10, some boot got no answer for
30 or 45 s, and exited 3. With one survivor 10 boots of 10 succeeded, and with none 36 of 36.

**Cause.** W73's complaint had no effect. It came seconds after the welcome, and a relay remembers who gave an answer for 200 ms. The program also forgot the activation,
and took the next survivor's welcome too. Hellos and queries share one order of turns, so those could fall so that a survivor got every hello.

**Fix.** Either half is enough, so it helps beside older relays and older programs.

- A program remembers the identity that it has seen replaced. It refuses that one's welcome, and complains at once.
- A relay gives handshakes only to nodes of the latest generation, while it trusts one of those. W73 rejected this, since one host could claim a high term. But the relay goes by the middle term of the nodes that serve.
  A liar is believed only if it is half of those, and then only until a complaint or a timeout. Queries still go to every node, since nobody would complain of a liar's empty answer.

**Tests.** `a_boot_that_has_seen_the_successors_activation_takes_no_further_welcome_from_a_survivor`, in `crates/sdk/tests/volume/survivors.rs`.
`nodes_that_have_outlived_a_recovery_get_no_hello_while_the_successor_serves` and `a_host_that_invents_a_recovery_cannot_keep_hellos_from_the_other_nodes`, in `crates/host/tests/relay/hellos.rs`.
In six runs of the tester's script, all 108 boots took under half a second.

**Cost.** None was found.

**What its tester tried.** The first script passed, and reading the change gave no lead.
