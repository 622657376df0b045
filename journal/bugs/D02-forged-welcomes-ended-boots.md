# Forged or outdated welcomes ended boots with an alarm

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Boots in a healthy cell ended with `wrong_mesh`, exit code 5, which the unit never restarts. One
node's host was enough: it had a mesh of its own answer, or kept a node of an earlier identity.

**Cause.** The seventh bad welcome of a launch was believed, and an activation that the manifest does not follow was
believed at once. Neither proves anything, since any host can forge or replay them. A relay also dropped a complaint of
forgery if it had since blamed that link for a mere "busy".

**Fix.** Only two handshakes end a boot, and every node would say the same in them: an attested node's refusal, and an
activation that names the pinned cell and demands a new manifest. After any other the program complains, of the welcome
too if the activation did not fit it, and tries again with back-off. At its timeout it ends `unavailable`, and the
message says what answered last. Relays keep forgeries and refusals apart.

**Tests.** `no_welcome_that_a_host_can_forge_or_replay_ends_a_boot_with_an_alarm`, in
`crates/sdk/tests/volume/handshakes.rs`, and `a_refusal_hides_no_forgery`, in `crates/host/tests/relay/forgeries.rs`.
The three first cases pass.

**Cost.** A program that really has the wrong mesh, other root keys, or a newer key than the activation's now waits for
its timeout and exits 3, so its supervisor restarts it again and again. It makes about a hundred handshakes in 10 s. The
message no longer has the two cells' ids. The tests that expected the alarm now expect that message.

**Seen to fail.** The first with another cell's welcome believed, and the second with one record for forgeries and refusals.
