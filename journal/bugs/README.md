# Bugs

One file for each bug that was found since release 0.3: how it showed, its cause, the fix, its test and its cost. A file's `Status`
line says whether it is fixed. The [known issues](../../docs/understand/known-issues.md) list the open ones, and [another page](../../docs/understand/limits.md) the limits that no fix can reach.
All reviews and tests were done by models.

| Files | Kind |
|---|---|
| A | Lost data, rollbacks, forks, stale reads, half transactions and security holes |
| B | Tools that report the wrong outcome |
| C | Crashes, hangs and lasting stops, with nobody hostile |
| D | One host, a minority or a local user does more harm than by stopping |
| E | Checks that miss what they should catch |
| F to M | Whatever testers found while those were being fixed, of any kind |
| N to V | Those of release 0.4, and of the work on 0.5 |
| W, and K101 onwards | Those that were known of release 0.5 |
| X, Y | What testers (X) and fixers (Y) found during the work on 0.6 |
| Z | Those that were known of releases 0.6 and 0.7, and what testers found during the work on 0.7 and 0.8 |

The numbers with a P are [the promises](../checks/promises.md), and [`checks`](../checks) has each check's verdicts on them.

## Found in release 0.7 or since, and still open

| Bug | What happens |
|---|---|
| [Z623](Z623-small-deletions-use-up-the-last-way-out.md) | Small deletions use up the room of a volume that is too full. |
| [Z660](Z660-an-owner-outlives-a-disk-that-fails-reads-too.md) | An owner with one copy keeps running while its disk fails reads too. |
| [Z893](Z893-a-mount-at-an-unused-path-ends-a-program.md) | A mount at a path that a container never used ends its program. |
| [Z914](Z914-a-host-gone-in-each-zone-stopped-a-recovered-volume.md) | With a host gone in each zone, a recovered volume could never boot. |
| [Z1071](Z1071-a-move-back-made-an-old-export-pass-for-new.md) | A move back made an old export pass for a new one. |
| [Z1084](Z1084-four-sorts-pass-the-limit-on-memory.md) | Four sorts at once pass 512 MiB. |
| [Z1100](Z1100-long-segments-delay-writes-under-a-hidden-quota.md) | Under a hidden quota, a load on slow syncs waits for merges early. |
| [Z1131](Z1131-an-outage-of-the-cell-deposes-an-owner-that-pulses.md) | A short outage of the cell lets a standby depose an owner that pulses. |
| [Z1142](Z1142-a-merge-misorders-moves-of-an-earlier-release.md) | A merge misorders the moves of a volume that an earlier release has moved. |
| [Z1151](Z1151-a-moved-volume-needs-three-zones-below-level-8.md) | Below level 8, a moved volume needs three zones after a recovery. |
| [Z1160](Z1160-a-second-transaction-in-an-outage-loses-the-volume.md) | A second long transaction in one outage of the cell loses the volume. |
| [Z1190](Z1190-an-outage-beside-a-long-spill-outlasts-the-timeout.md) | Beside a long spill, a SQL statement outlasts its timeout in an outage. |
| [Z1191](Z1191-a-merge-does-not-bring-a-given-up-cells-generation.md) | A merge does not bring a given-up cell's generation. |
| [Z1192](Z1192-a-recovery-ends-an-owner-before-it-looks-for-damage.md) | A recovery ends an owner with one copy before it looks for damage. |

## The work on 0.8

[Another page](../checks/testers-of-0-8.md) counts what each set of testers found. For a bug that is also listed further down, this state is the later one.

| Bug | What happened | State |
|---|---|---|
| [K03](K03-verdicts-counted-only-the-configs-seats.md) | `recover halt` and `status` counted only the config's seats. | fixed where a listed gateway reaches the cell; otherwise a stated limit |
| [K31](K31-a-halt-took-no-news-for-good-news.md) | `recover halt` exited 0 when no node had shown it the seats. | fixed where a listed gateway reaches the cell, as [K03](K03-verdicts-counted-only-the-configs-seats.md) tells; otherwise a stated limit |
| [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md) | A revocation missed a cell to which old tools had moved a volume. | fixed for a cell that this release installs, and for a recovery while another cell answers; the other ways are stated limits |
| [N03](N03-new-signed-a-name-in-use.md) | With `--cell` or its variable, `--new` signed another program's live volume. | fixed, in a lone cell too |
| [X332](X332-a-hooks-own-call-to-the-volume.md) | A hook of SQLAlchemy's plain `commit` that calls the volume itself fails with no doubt. | fixed. Release 0.7 had dropped the first fix with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it), which was a mistake. |
| [X455](X455-a-name-of-0.5-passes-for-new.md) | A name that 0.5 created passes for new in another directory, until it boots. | fixed |
| [X462](X462-status-blamed-restarts-beside-parked-voters.md) | `status` said that a majority had restarted, beside parked voters. | fixed, unless a firewall hides the keepers |
| [X521](X521-a-hooks-daemon-holds-up-a-rollout.md) | A failed hook's `ssh-agent` holds up the next rollout. | fixed |
| [X522](X522-no-output-frees-the-lock.md) | Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`. | fixed |
| [Y60](Y60-give-up-called-a-parked-cell-lost.md) | `cell give-up --lost` accepted a cell whose voters were all parked. | fixed, unless a firewall hides the keepers |
| [Y91](Y91-voters-on-uneven-links-kept-turning-requests-away.md) | Voters on uneven links kept turning requests away. | fixed |
| [Y92](Y92-two-second-launches-held-the-longest-logs.md) | Two second launches held the longest logs, and nobody could lead. | fixed |
| [Z32](Z32-a-function-on-one-connection-decides-an-index.md) | A function that one connection replaces decides an index for all. | fixed |
| [Z34](Z34-a-shared-connection-is-closed-under-its-user.md) | A pool's one shared connection is closed under its user. | fixed |
| [Z35](Z35-a-session-with-binds-refuses-too-many-settings.md) | A session with `binds` refuses settings that it could keep. | fixed |
| [Z36](Z36-sqlalchemys-floor-keeps-an-index-set-aside.md) | SQLAlchemy's `floor` keeps a sound index set aside. | fixed |
| [Z43](Z43-a-dropped-write-ends-a-healing.md) | A write that was dropped unseen ended a healing that waited for room. | fixed |
| [Z67](Z67-a-copy-of-a-log-of-0.6-resumes.md) | A copy of a log of 0.6 resumes. | fixed in 0.8, at a cost |
| [Z70](Z70-a-killed-creation-left-its-manifest-and-its-note.md) | A killed `--new` left its manifest, and its name passed for new. | fixed |
| [Z74](Z74-a-recovery-takes-a-new-zone-beyond-ascii.md) | A recovery takes a new zone beyond ASCII. | fixed |
| [Z191](Z191-a-slow-voter-gets-no-permit-to-stop.md) | A slow voter gets no permit to stop. | fixed |
| [Z272](Z272-a-revoked-owner-keeps-its-standbys-out.md) | An idle owner on a revoked host keeps its standbys out. | fixed. [Z412](Z412-a-revoked-host-read-volumes-and-its-receipts-counted.md) fixed the revoked owner. |
| [Z273](Z273-a-large-sql-load-is-slow-on-slow-syncs.md) | A large SQL load with random keys is slow on a disk with slow syncs. | fixed |
| [Z351](Z351-a-vacuum-made-a-volume-look-empty.md) | A `VACUUM` made a large volume look empty. | fixed |
| [Z353](Z353-standbys-beside-lost-or-full-stores.md) | Standbys misjudge an owner beside lost or full stores. | fixed |
| [Z380](Z380-a-host-could-wind-redis-back-with-a-torn-write.md) | A host could wind Redis back with a torn write. | fixed. A Redis without the guide's script is safe up to writes of 16 MiB, and a stated limit beyond |
| [Z401](Z401-a-held-back-advance-outlasted-a-disk.md) | A held-back advance outlasted a disk, and lost the volume. | fixed |
| [Z402](Z402-drains-lost-a-volume-that-another-directory-signed.md) | Drains lost a volume that another directory had signed. | fixed |
| [Z403](Z403-a-spare-never-became-a-home-after-four-drains.md) | A spare never became a home after four drains. | fixed |
| [Z404](Z404-a-newer-key-brought-a-drained-group-back.md) | A newer key brought a drained group back. | fixed |
| [Z405](Z405-a-plan-put-two-copies-in-one-zone.md) | A plan put two copies in one zone. | fixed |
| [Z406](Z406-a-seeded-segment-got-receipts-unhashed.md) | A seeded segment got receipts unhashed. | fixed |
| [Z407](Z407-one-stores-word-emptied-the-outdated-list.md) | One store's word emptied `stores outdated`. | fixed |
| [Z408](Z408-safe-to-stop-counted-stores-that-could-not-serve.md) | `safe-to-stop` counted stores that could not serve. | fixed |
| [Z409](Z409-the-reboot-loop-went-on-when-it-was-not-safe.md) | The reboot loop went on when it was not safe. | fixed |
| [Z410](Z410-an-unfit-store-counted-as-whole.md) | A store that could give no receipt counted as whole. | fixed |
| [Z411](Z411-unreadable-copies-were-called-missing.md) | Unreadable copies were called missing, for good. | fixed |
| [Z412](Z412-a-revoked-host-read-volumes-and-its-receipts-counted.md) | A revoked host read its group's volumes, and its receipts counted. | fixed |
| [Z413](Z413-a-failed-sync-was-hidden.md) | A killed boot, or a removed marker, hid a failed sync. | fixed |
| [Z414](Z414-sound-inputs-went-for-a-damaged-segment.md) | A spill or a merge removed its sound inputs for a damaged output. | fixed |
| [Z415](Z415-the-scrub-called-unread-segments-sound.md) | The scrub called segments sound that it had never read. | fixed |
| [Z416](Z416-a-lost-segment-kept-every-boot-out.md) | With a segment missing, an owner acked writes that no boot could read. | fixed |
| [Z417](Z417-a-container-acked-in-a-replaced-directory.md) | In a container, writes were acked in a directory that had been replaced. | fixed |
| [Z418](Z418-a-full-limiter-locked-an-account-on-its-right-pin.md) | A full `limiter` locked an account for ever on its right PIN. | fixed |
| [Z419](Z419-the-last-ack-had-no-proof.md) | A recovery that lost only a volume's last write raised no alarm. | fixed, but for a program that is killed, terminated or [replaced](Z591-a-replaced-owner-leaves-no-proof.md) within a second of that ack |
| [Z420](Z420-one-zones-proof-was-only-a-vote.md) | A volume booted on an old state beside a store that had proof of the loss. | fixed, while that store answers within two seconds |
| [Z421](Z421-a-move-forgot-a-recovery.md) | A move forgot a recovery. | fixed. The counters need the new cell to be at level 8. |
| [Z422](Z422-a-renewal-lowered-its-counter.md) | After a recovery and a move, a renewal lowered the owner's counter. | fixed |
| [Z423](Z423-a-cursor-showed-a-write-that-was-never-acked.md) | A cursor showed a write that was never acked. | fixed |
| [Z424](Z424-a-saved-commit-was-called-rolled-back.md) | The `sql` sample called a saved `COMMIT` rolled back. | fixed |
| [Z425](Z425-a-fenced-asyncio-transaction-raised-corrupt.md) | A fenced asyncio transaction raised a false `corrupt`. | fixed |
| [Z426](Z426-the-gate-turned-a-reset-into-an-orderly-close.md) | The gate turned a reset into an orderly close. | fixed |
| [Z427](Z427-any-user-read-a-mounted-programs-exit-status.md) | Any user read a mounted program's exit status. | fixed for a program that exits through a shared glibc, and a stated limit for others, for children and for signals |
| [Z428](Z428-a-write-took-the-room-of-the-next-rewrite.md) | One `UPDATE` left a database unable to take a row. | fixed |
| [Z429](Z429-a-first-spill-that-did-not-fit-never-ended.md) | A first spill that did not fit never ended, and deletions stopped. | fixed |
| [Z430](Z430-a-failed-load-wedged-a-small-volume.md) | A failed load wedged a small volume for good. | fixed |
| [Z431](Z431-short-launches-filled-a-half-empty-volume.md) | Short launches made a half-empty volume full. | fixed |
| [Z432](Z432-a-volume-that-had-shrunk-could-not-merge.md) | A volume that had shrunk could not merge on a full disk. | fixed |
| [Z433](Z433-another-program-took-the-reserve.md) | Another program took the reserve. | fixed |
| [Z434](Z434-restarts-used-up-a-mounts-room-for-removals.md) | Restarts used up a small volume's room for removals. | fixed |
| [Z435](Z435-a-launch-on-a-full-xfs-could-not-delete.md) | A launch on a full XFS could not delete. | fixed |
| [Z436](Z436-a-hung-owner-and-shortened-values-kept-their-room.md) | A hung owner kept its segments' room, and shortened values kept theirs. | fixed |
| [Z437](Z437-a-renewal-waited-for-room-for-ever.md) | An owner on a tight disk hung after a recovery. | fixed |
| [Z438](Z438-a-moment-without-descriptors-ended-a-volume.md) | A moment without descriptors ended a volume with one copy. | fixed |
| [Z439](Z439-sorts-fail-each-other.md) | Large sorts fail each other, and leave their data in the volume. | fixed |
| [Z440](Z440-temporary-data-is-refused-for-too-long.md) | A refused temporary table never rolls back, and a sort that fits is refused. | fixed |
| [Z441](Z441-late-reads-break-three-rules.md) | Late reads hold up asyncio, are failed by a close, and outlast a timeout. | fixed |
| [Z442](Z442-a-read-failed-after-its-segment-was-replaced.md) | A read failed after its segment had been replaced. | fixed |
| [Z442](Z442-run-outlasts-its-timeout-on-a-frozen-disk.md) | `run` outlasts its timeout on a frozen disk. | fixed |
| [Z443](Z443-a-burst-of-large-writes-stops-a-hosts-volumes.md) | A burst of large writes stops a host's volumes for good. | fixed |
| [Z444](Z444-a-standby-deposes-a-well-owner.md) | A standby deposes a well owner. | fixed |
| [Z445](Z445-standbys-depose-owners-after-a-recovery.md) | After a recovery, standbys depose owners that should carry on. | fixed |
| [Z446](Z446-a-launch-never-learns-new-addresses.md) | A launch never learned its stores' new addresses. | fixed |
| [Z447](Z447-stores-and-proxies-need-dns.md) | A large mesh's stores, and proxies, stopped connecting without DNS. | fixed |
| [Z448](Z448-no-standby-takes-over-after-a-move.md) | No standby takes over after some moves. | fixed. The once-recovered cell needs the old cell to be at level 8. |
| [Z449](Z449-a-launch-with-an-earlier-space-cannot-write.md) | A launch with an earlier space took the volume, and could not write. | fixed |
| [Z450](Z450-stores-with-thousands-of-volumes-stall.md) | Stores with thousands of volumes hung, and left some uncopied. | fixed |
| [Z451](Z451-mending-is-slow-or-never-ends.md) | A store never mended over a slow link, and a distant one mended slowly. | fixed |
| [Z452](Z452-one-zone-keeps-a-volume-from-booting.md) | One zone kept a volume from booting in the others. | fixed |
| [Z453](Z453-no-spare-stands-in-for-a-dead-disk.md) | No spare stands in for a home whose disk is dead. | fixed |
| [Z454](Z454-pins-take-a-volume-past-its-space.md) | Pins took a volume past its space in every store. | fixed |
| [Z455](Z455-stores-keep-room-that-the-register-has-freed.md) | Stores kept room that the register had freed. | fixed |
| [Z456](Z456-stores-report-a-failed-disk-and-a-running-program.md) | Stores reported a failed disk or a running program that was none. | fixed |
| [Z457](Z457-upgrading-a-host-stops-mounted-programs.md) | Upgrading a host by the manual stops its mounted programs. | fixed |
| [Z458](Z458-the-units-run-one-program.md) | The shipped units run only one program on a host. | fixed |
| [Z459](Z459-replacing-a-host-moves-a-service-off-its-balancer.md) | Replacing a host moves a service off its load balancer. | fixed |
| [Z460](Z460-planned-work-looks-like-trouble.md) | A planned stop shuts PostgreSQL, and ordinary work raises alerts for attacks. | fixed |
| [Z461](Z461-tests-fail-without-unlisted-tools.md) | Twenty tests fail without tools that no page lists. | fixed |
| [Z462](Z462-a-lost-cell-or-an-unlaunched-volume-blocked-the-counts.md) | A lost cell or an unlaunched volume blocked the counts. | fixed |
| [Z463](Z463-a-merge-dropped-the-hosts.md) | A merge dropped the hosts in silence. | fixed |
| [Z464](Z464-programs-misjudge-a-recovery.md) | After a recovery, some programs never exit, and others exit needlessly. | fixed |
| [Z465](Z465-a-vanished-clients-locks-are-held.md) | A vanished client's locks are held for ever. | fixed |
| [Z466](Z466-a-proxy-stays-with-a-replaced-launch.md) | A proxy keeps clients on a replaced launch. | fixed |
| [Z467](Z467-a-crash-stops-the-guides-postgresql.md) | A crash at its start stops the guide's PostgreSQL for good. | fixed |
| [Z468](Z468-a-mount-has-no-bound-on-connections-or-listings.md) | A mount has no bound on its connections or open listings. | fixed |
| [Z469](Z469-a-pack-loses-paths-and-libraries.md) | A pack loses paths through `..`, and calls a packed library missing. | fixed |
| [Z500](Z500-a-lost-drain-hid-lost-writes.md) | If a recovery lost a drain, the old manifest booted on the old state. | fixed, if a store of the two zones that answer knows of the drain |
| [Z520](Z520-a-stopped-proxy-closed-in-an-orderly-way.md) | A proxy that was stopped closed its clients in an orderly way. | fixed |
| [Z521](Z521-removing-a-damaged-file-locked-a-mount-for-good.md) | Removing a damaged file locked a mounted volume for good. | fixed |
| [Z522](Z522-an-interrupt-missed-a-paused-query.md) | `interrupt` missed a query between its batches. | fixed |
| [Z523](Z523-sound-data-near-a-damaged-block-could-not-be-read.md) | Sound data near a damaged block could not be read. | fixed |
| [Z524](Z524-a-journal-in-memory-had-no-bound.md) | With `journal_mode = MEMORY` a transaction had no bound on its memory. | fixed |
| [Z525](Z525-a-launch-served-on-after-its-mount-was-aborted.md) | A launch served on after its mount was aborted. | fixed |
| [Z540](Z540-a-restore-counted-as-a-deletion.md) | A `restore` after a rolled-back `DELETE` counted as a deletion. | fixed |
| [Z541](Z541-a-merge-revived-a-retired-volumes-copies.md) | A merge revived a retired volume's copies. | fixed |
| [Z542](Z542-a-seed-was-larger-than-its-space.md) | A seed was larger than its space. | fixed |
| [Z543](Z543-a-seed-was-refused-for-an-old-state.md) | A seed was refused because the store held an old state. | fixed |
| [Z544](Z544-one-copy-was-signed-while-the-stores-were-silent.md) | One copy was signed while the stores were silent. | fixed |
| [Z545](Z545-stores-keep-a-retired-volume-whose-cell-is-gone.md) | Stores kept a retired volume for good once its cell was gone. | fixed |
| [Z546](Z546-a-store-removed-a-running-seeds-drafts.md) | A store removed a running seed's drafts. | fixed |
| [Z560](Z560-usage-missed-the-small-keys.md) | `usage` missed the small keys beside large values. | fixed |
| [Z561](Z561-every-new-connections-transaction-failed.md) | With a connection for each request, every write transaction failed. | fixed |
| [Z562](Z562-one-stand-ins-verdict-served-another.md) | One stand-in's verdict on an index served another. | fixed |
| [Z563](Z563-the-verifier-called-a-full-volume-empty.md) | `volume verify` called a full volume empty. | fixed |
| [Z564](Z564-a-request-could-not-be-repeated-across-the-upgrade.md) | A request could not be repeated across a lone cell's upgrade. | fixed |
| [Z565](Z565-a-hook-of-the-rollback-hid-a-commit-in-doubt.md) | A hook of SQLAlchemy's rollback hid a commit that was in doubt. | fixed |
| [Z570](Z570-the-count-reported-files-that-were-not-lost.md) | The count reported lost files, though none were lost. | fixed |
| [Z571](Z571-no-first-write-beside-a-revoked-host-and-an-old-store.md) | No first write beside a revoked host and a store of 0.7. | fixed |
| [Z572](Z572-a-failed-seed-filled-a-disk-for-good.md) | A failed seed filled a store's disk for good. | fixed |
| [Z573](Z573-a-second-signing-brought-a-drained-group-back.md) | A second signing with the new key brought a drained group back. | fixed |
| [Z574](Z574-a-stopped-mark-vouched-for-a-backup.md) | The mark of a stop vouched for a restored backup. | fixed |
| [Z575](Z575-one-zones-word-healed-a-lost-disk.md) | One zone's word healed a lost disk. | fixed |
| [Z576](Z576-a-lost-disk-passed-for-a-kept-one.md) | A lost disk passed for a kept one. | fixed |
| [Z577](Z577-a-segment-restored-in-place-got-receipts.md) | A segment that was restored in place got receipts unhashed. | fixed |
| [Z580](Z580-a-container-acked-on-a-disk-that-was-swapped.md) | A container acked writes on a disk that had been swapped. | fixed |
| [Z581](Z581-a-repeated-rsync-no-longer-mended-a-large-copy.md) | After a failed sync, a repeated copy no longer mended a large volume. | fixed |
| [Z582](Z582-a-mount-exited-in-the-middle-of-a-healing.md) | A mount exited in the middle of a healing. | fixed |
| [Z583](Z583-a-slow-disk-failed-every-other-boot.md) | A slow disk failed every other boot. | fixed |
| [Z584](Z584-a-failed-sync-ended-an-owner-before-it-looked-for-damage.md) | A failed sync ended an owner before it looked for damage. | fixed |
| [Z585](Z585-a-sample-held-back-its-answer-during-a-healing.md) | A sample held back its answer during a healing. | fixed |
| [Z586](Z586-a-close-read-the-cache-where-data-is-journalled.md) | A close read the cache where data is journalled. | fixed |
| [Z587](Z587-verify-failed-on-a-disk-that-went-read-only.md) | `volume verify` failed on a disk that had turned read-only. | fixed |
| [Z590](Z590-safe-to-stop-forgot-a-drain-after-a-recovery.md) | After a recovery in the middle of a drain, `safe-to-stop` let a needed store stop. | fixed |
| [Z591](Z591-a-replaced-owner-leaves-no-proof.md) | An owner that is replaced or terminated just after an ack leaves no proof of it. | fixed, but for a kill that no launch or store outlives |
| [Z592](Z592-an-old-backup-was-called-forked.md) | After a healing, a plain backup was refused as `forked`. | fixed |
| [Z593](Z593-an-owner-with-copies-hung-on-tight-stores.md) | With three copies, an owner hung after a recovery if its stores had no room. | fixed |
| [Z594](Z594-hosts-that-missed-a-drain-vouch-for-the-old-state.md) | Hosts that missed a lost drain vouch for the old state. | fixed |
| [Z595](Z595-a-refused-plan-exited-with-0.md) | `stores plan` exited with 0 though silent stores had kept it from planning. | fixed |
| [Z600](Z600-any-user-learns-whether-the-program-failed.md) | Any user learns whether a mounted program has failed. | fixed with Z427 |
| [Z601](Z601-a-threads-exit-left-its-process-alive.md) | A thread's failing exit left its process alive. | fixed |
| [Z602](Z602-a-shells-exit-became-a-segfault.md) | A shell's failing exit became a segmentation fault. | fixed |
| [Z603](Z603-a-boot-took-back-synced-bytes.md) | A boot took back bytes that were synced and served. | fixed |
| [Z604](Z604-a-damaged-file-with-a-cut-write-stayed.md) | A damaged file that ended in a cut write could not be removed. | fixed |
| [Z605](Z605-a-right-guess-left-a-timer-behind.md) | A right last guess left a timer that ended a later lockout. | fixed |
| [Z610](Z610-a-keeper-on-a-wildcard-address-went-unheard.md) | A keeper on a wildcard address went unheard. | fixed |
| [Z611](Z611-a-plan-passed-over-a-recovered-cells-revocation.md) | A plan passed over a recovered cell's revocation. | fixed |
| [Z612](Z612-an-unheard-founder-holds-up-the-activation.md) | An unheard founder holds up the activation. | fixed |
| [Z613](Z613-the-next-recovery-deletes-the-evidence.md) | The next recovery deletes the evidence. | fixed |
| [Z614](Z614-a-hook-for-errors-hid-a-commit-in-doubt.md) | SQLAlchemy's hook for errors hid a commit that was in doubt. | fixed |
| [Z620](Z620-the-rule-for-room-and-the-reserve-disagreed.md) | A checkpoint could not use the reserve that the rule had counted. | fixed, with Z624 |
| [Z621](Z621-volumes-under-one-quota-ended-each-other.md) | Small volumes under one quota ended each other. | fixed |
| [Z622](Z622-a-write-was-refused-after-room-had-come-back.md) | A write was refused long after room had come back. | fixed, but for [a quota](Z651-a-quota-that-is-freed-still-refuses-a-write.md) |
| [Z625](Z625-refused-writes-starved-the-spill.md) | Refused writes starved the spill that would have made their room. | fixed |
| [Z630](Z630-a-drain-waits-beside-a-store-of-0.7.md) | A drain's last loop waits for good beside a store of 0.7. | fixed |
| [Z631](Z631-a-failed-write-did-not-read-the-disk-for-damage.md) | After a failed write, nothing read the disk for damage. | fixed |
| [Z632](Z632-a-close-gives-up-on-a-slow-disk.md) | A close gives up on a slow disk, and the samples then exit with 0. | fixed |
| [Z640](Z640-a-slow-rewrite-counts-as-stalled.md) | After a recovery, an owner on slow links exits though its stores are taking its rewrite. | fixed |
| [Z650](Z650-the-last-way-out-refused-every-deletion.md) | The room that is kept for a last deletion refused every deletion. | fixed in part; see [Z661](Z661-the-first-deletion-is-still-refused.md) |
| [Z651](Z651-a-quota-that-is-freed-still-refuses-a-write.md) | Under a quota, a write was refused long after room had come back. | fixed |
| [Z661](Z661-the-first-deletion-is-still-refused.md) | With a few blocks free, a small volume's first deletion was still refused. | fixed |
| [Z670](Z670-a-volume-overfills-a-btrfs-quota.md) | A small volume sometimes overfilled a Btrfs quota, and then refused deletions. | fixed, though which of its routes the failing run took is not known |
| [Z720](Z720-a-redial-in-the-middle-of-a-record-stops-a-volume.md) | A redial in the middle of a record stopped a volume. | fixed |
| [Z730](Z730-a-store-needs-a-descriptor-for-each-volume.md) | A store needed a descriptor for each volume. | fixed |
| [Z750](Z750-writes-were-slower-than-in-0.7.md) | Writes were slower than in release 0.7. | fixed, but for about 3% of a fleet's CPU |
| [Z751](Z751-a-proof-passed-for-room-being-made.md) | The proof of an ack passed for room that was being made. | fixed |
| [Z770](Z770-the-nodes-text-logs-stalled-their-syncs.md) | The nodes' text logs stalled their syncs. | fixed |
| [Z780](Z780-a-development-meshs-recovery-raced.md) | `dev --recover` failed if one cell opened before another was planned. | fixed |
| [Z800](Z800-a-container-that-binds-the-parent-acks-under-a-new-disk.md) | A container that bound the parent folder acked under a new disk. | fixed |
| [Z801](Z801-a-reader-on-a-full-disk-leaves-no-proof.md) | A proof that could not be left was never tried again. | fixed |
| [Z802](Z802-a-relaunch-passes-if-the-container-has-the-same-path.md) | A relaunch in a replaced directory passed if the container had the machine's own path. | fixed |
| [Z803](Z803-a-long-write-was-refused-with-room-to-spare.md) | A long write ended a mounted program whose space was half empty. | fixed where the write can fit |
| [Z804](Z804-stores-that-outlive-an-ack-do-not-prove-it.md) | Stores that outlived an ack did not prove it if the cell had died. | fixed, as far as a store has heard of the ack |
| [Z805](Z805-a-chmod-makes-stores-forget-their-acks.md) | A store that counted as a new disk forgot the acks that it had noted. | fixed |
| [Z810](Z810-no-takeover-once-spares-of-0.7-stand-in.md) | No takeover once spares of release 0.7 stand in. | fixed, and never released |
| [Z811](Z811-a-long-transaction-stops-the-beats.md) | A long transaction stops the beats. | fixed, and never released |
| [Z812](Z812-an-empty-record-stops-reads.md) | An empty record stops an idle owner's reads. | fixed, and never released |
| [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md) | Empty records cost an idle volume its data in a recovery from old logs. | fixed, and never released |
| [Z820](Z820-an-idle-full-volume-took-a-shared-quota.md) | An idle full volume took a shared quota, and ended its neighbours. | fixed |
| [Z821](Z821-hosts-kept-a-given-up-cells-charter.md) | Stores kept a retired volume if their hosts had known its cell. | fixed |
| [Z822](Z822-a-proxy-dialled-a-names-old-address.md) | A proxy dialled the old address of a name that had moved. | fixed |
| [Z823](Z823-a-nearly-outgrown-space-fences-and-cannot-write.md) | A launch with a nearly outgrown space fences the owner, and cannot write. | fixed |
| [Z830](Z830-a-restored-directory-past-the-512th-got-receipts.md) | Past the 512th volume, a store gave receipts from a directory that was put back. | fixed |
| [Z831](Z831-a-restarted-store-was-ready-with-no-copy.md) | A restarted store passed `/readyz`, though it had no copy. | fixed |
| [Z840](Z840-the-benchmark-called-copies-in-two-zones-mended.md) | The benchmark called three copies in two zones mended. | fixed |
| [Z850](Z850-a-running-store-sealed-a-restored-backup.md) | A running store sealed a backup that had been copied over it. | fixed |
| [Z851](Z851-a-first-write-removed-the-inherited-proof.md) | A first write removed the inherited proof before it had made its own. | fixed |
| [Z852](Z852-a-first-write-cuts-off-an-owners-proof.md) | A first write cuts off an owner's proof before it has made its own. | fixed |
| [Z855](Z855-unknown-stand-ins-depose-an-idle-owner.md) | Two stand-ins that an idle owner has not heard of let a standby depose it. | fixed, and never released |
| [Z870](Z870-a-spare-vouched-for-a-segment-that-it-was-deleting.md) | A spare vouched for a segment that it was deleting. | fixed |
| [Z880](Z880-a-long-transaction-keeps-its-owner-from-dialling-a-restarted-store.md) | A long transaction keeps its owner from dialling a restarted store. | fixed, and never released |
| [Z881](Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md) | Spares that outstay their homes' restarts let a standby depose an idle owner. | fixed, and never released |
| [Z882](Z882-an-empty-record-starts-merges-and-stops-reads.md) | An empty record starts a reader's merges, which stop its reads. | fixed, and never released |
| [Z883](Z883-no-takeover-from-spares-of-0.7-without-a-home.md) | No takeover from spares of release 0.7 if the standby reaches no home. | fixed |
| [Z885](Z885-only-one-of-a-directorys-paths-was-watched.md) | A container acked under a new disk, if the machine had its directory at two paths. | fixed |
| [Z886](Z886-unmounting-an-unused-path-ended-a-program.md) | Unmounting a path that a container never used ended its program. | fixed |
| [Z887](Z887-a-second-volume-launched-under-a-new-disk.md) | A container's first launch of a second volume passed under a new disk. | fixed |
| [Z890](Z890-a-mount-id-that-was-used-again-hid-a-new-disk.md) | A mount id that was used again hid a new disk. | fixed |
| [Z891](Z891-a-restarted-platform-refused-honest-containers.md) | A restarted platform with its own mounts refused honest containers. | fixed |
| [Z892](Z892-a-second-path-hides-a-move-of-the-bound-one.md) | A second path hides a move of the bound one. | fixed, and a stated limit for a program that may not look at the path |
| [Z894](Z894-renaming-a-mount-points-parent-goes-unseen.md) | Renaming a folder above a mount point goes unseen. | fixed |
| [Z895](Z895-renaming-the-source-of-a-mount-ends-a-program.md) | Renaming the source of a mount above a volume's disk ends a container's program. | fixed |
| [Z910](Z910-an-idle-spare-passed-for-a-host-with-the-new-export.md) | An idle spare passed for a host with the new export. | fixed |
| [Z911](Z911-a-seed-dropped-the-proof-of-a-lost-ack.md) | A seed dropped the proof of a lost ack. | fixed |
| [Z912](Z912-a-lost-seeding-let-the-one-copy-manifest-boot.md) | A recovery that lost a volume's first launch with copies let its old manifest boot. | fixed. The host's check needs the new export, and the runbook's last step covers a host that lacks it. |
| [Z913](Z913-a-restored-move-brought-a-fenced-owner-back.md) | A restored move brought a fenced owner back. | fixed at level 8 |
| [Z915](Z915-a-standby-missed-a-recovery-between-two-moves.md) | A standby that missed a recovery between two moves took over on the old state. | fixed |
| [Z920](Z920-a-busy-log-proved-none-of-its-acks.md) | A busy bare program that appended to a log proved none of its acks. | fixed |
| [Z921](Z921-an-unsynced-trim-lost-a-volume.md) | A trim that was never synced lost a volume on ext4 with no journal. | fixed |
| [Z922](Z922-a-removed-file-came-back-and-stopped-every-boot.md) | A removed file came back after a power cut, and stopped every boot. | fixed |
| [Z923](Z923-a-transaction-of-tiny-keys-passed-the-limit-on-memory.md) | A transaction of tiny keys took sixteen times its size in memory. | fixed |
| [Z924](Z924-a-checkpoints-removal-passed-for-a-quota.md) | On a disk that was half empty, a deletion was `too_large`. | fixed |
| [Z930](Z930-a-seed-replaced-a-stores-newer-log.md) | `volume seed` replaced a store's newer log with a backup's. | fixed |
| [Z931](Z931-safe-to-stop-counted-a-store-that-no-successor-could-use.md) | `safe-to-stop` counted a store that no successor could use. | fixed |
| [Z932](Z932-rotating-a-backup-by-hard-links-stopped-writes.md) | Rotating a backup by hard links stopped a large volume's writes. | fixed |
| [Z933](Z933-a-seed-with-the-manuals-space-took-no-write.md) | A volume that was seeded with the manual's space took no write. | fixed |
| [Z934](Z934-a-hung-disk-filled-its-stores-memory.md) | A hung disk filled its store's memory. | fixed |
| [Z935](Z935-safe-to-stop-counted-a-store-with-no-room-for-a-checkpoint.md) | `safe-to-stop` counted a store with no room for a checkpoint. | fixed |
| [Z936](Z936-upgrading-a-platform-stops-its-hosts-store.md) | After the runbooks for platforms or relays, a host's store cannot restart. | fixed |
| [Z950](Z950-a-quota-ended-a-program-that-rebuilt-an-index.md) | A quota ended a program that rebuilt another SQLite's index. | fixed |
| [Z951](Z951-sorts-on-several-threads-passed-the-limit-on-memory.md) | `VACUUM` beside a sort passed 512 MiB. | fixed |
| [Z952](Z952-long-segments-cost-room-under-a-hidden-quota.md) | Under a hidden quota, a load on slow syncs is refused early. | fixed |
| [Z990](Z990-a-store-vouched-past-a-log-that-it-could-not-read.md) | A store vouched for a recovered head past a log that it could not read. | fixed |
| [Z991](Z991-a-spare-was-called-while-every-disk-was-slow.md) | A spare was called while every disk was slow. | fixed |
| [Z1000](Z1000-a-disk-that-failed-only-reads-got-no-spare.md) | A disk that failed only reads got no spare. | fixed |
| [Z1001](Z1001-replacing-a-disk-went-on-after-a-failed-copy.md) | The steps to replace a disk went on after a failed copy. | fixed |
| [Z1020](Z1020-a-flapping-link-deposes-an-idle-owner.md) | A link that comes back for a moment lets a standby depose an idle owner. | fixed, and never released |
| [Z1021](Z1021-a-pulse-makes-reads-wait-for-the-cells-disks.md) | A pulse makes reads wait for the cell's disks. | fixed, and never released |
| [Z1022](Z1022-a-close-waits-for-a-pulse.md) | A close waits for a pulse or an idle owner's reading. | fixed, and never released |
| [Z1023](Z1023-a-hung-tunnel-deposes-an-idle-owner.md) | A hung tunnel lets a standby depose an idle owner. | fixed, and never released |
| [Z1024](Z1024-a-transaction-that-begins-in-an-outage-loses-the-volume.md) | A long transaction that begins in an outage of the cell loses the volume. | fixed, and never released |
| [Z1030](Z1030-a-second-launch-forgot-a-containers-path.md) | A second launch in a container forgot the path that it had been given. | fixed |
| [Z1031](Z1031-a-seed-refused-a-volumes-own-backup.md) | `volume seed` refused a volume's own backup. | fixed |
| [Z1032](Z1032-a-seed-with-segments-took-no-write.md) | A seed with segments and the manual's space took no write. | fixed |
| [Z1040](Z1040-another-user-could-not-open-a-hooks-output.md) | Another user's command could not open a hook's output. | fixed |
| [Z1041](Z1041-the-recorded-check-overwrote-a-healed-log.md) | The recorded check overwrote a healed log, and blamed the product. | fixed |
| [Z1042](Z1042-a-btrfs-clone-passed-for-the-home.md) | A clone of a Btrfs resumed with no adoption, and a recovery from the originals lost writes. | fixed |
| [Z1050](Z1050-an-outage-of-half-a-minute-resets-a-well-client.md) | An outage of half a minute resets a well client. | fixed |
| [Z1051](Z1051-a-listing-never-ends.md) | A listing never ends if the program makes later names as it lists. | fixed |
| [Z1052](Z1052-a-seekdir-deadlocks-the-mount.md) | A `seekdir` deadlocks the whole mount. | fixed |
| [Z1070](Z1070-revoked-stores-were-excused-with-their-proof.md) | Revoked stores were excused from vouching, though they had the proof. | fixed |
| [Z1072](Z1072-small-volumes-got-a-full-store-counted.md) | Small volumes got a store counted that had no room for their logs. | fixed |
| [Z1073](Z1073-an-overhang-pinned-room-on-xfs.md) | On XFS, a segment's overhang pinned its speculative room. | fixed |
| [Z1080](Z1080-a-setting-reaches-the-pools-next-thread.md) | In SQLAlchemy, a setting reached the pool's next thread. | fixed |
| [Z1081](Z1081-a-sort-that-fits-in-memory-takes-the-last-room.md) | A sort that fitted in memory took a volume's last room. | fixed |
| [Z1082](Z1082-a-refused-temporary-table-leaves-the-volume-full.md) | A refused temporary table kept the volume full. | fixed |
| [Z1083](Z1083-a-large-closure-takes-two-timeouts.md) | A closure that wrote much took two timeouts. | fixed |
| [Z1085](Z1085-a-large-update-times-out-on-slow-syncs.md) | On slow syncs, a large `UPDATE` timed out beside a spill. | fixed |
| [Z1110](Z1110-a-path-through-sys-packs-and-cannot-start.md) | A program that is named through `/sys/..` packs and cannot start. | fixed |
| [Z1130](Z1130-a-busy-owner-cut-off-from-its-cell-keeps-its-standby-out.md) | A busy owner that is cut off from its cell keeps its standby out. | fixed, and never released |
| [Z1140](Z1140-a-changed-btrfs-kept-a-panicked-node-parked.md) | After `btrfs device add` under a running node, a panic no longer resumed. | fixed |
| [Z1141](Z1141-a-confined-enclave-believed-its-own-mounts.md) | A confined enclave in a container believed its own mounts over the machine's. | fixed |
| [Z1150](Z1150-a-seekdir-to-the-start-shifts-later-marks.md) | A `seekdir` to the start shifts the handle's other marks. | fixed |
| [Z1152](Z1152-a-given-up-cells-generation-was-used-again.md) | A given-up cell's generation was used again. | fixed |

## The work on 0.7

| Bug | What happened | State | Test |
|---|---|---|---|
| [X600](X600-an-unmounted-disk-marks-a-successor-as-torn.md) | One run beside an unmounted disk marked a sound successor as torn. | fixed | `damage_is_accepted_in_place_of_a_successor_only_once_its_files_are_removed` |
| [Z4](Z4-a-recovery-node-never-read-a-late-disk.md) | A recovery node never read a disk that was mounted late, and then deleted its log. | fixed | `a_disk_that_is_mounted_after_the_plan_is_read_and_replaces_that_plan` |
| [Z1](Z1-parked-nodes-resumed-on-copies.md) | Parked nodes resumed on copies, and acked beside their old logs. | fixed | `parked_members_resume_on_copies_only_once_those_are_adopted` |
| [Z2](Z2-a-node-in-old-log-forgot-its-old-disk.md) | A node in `old_log` forgot its old disk once its peers were healthy. | fixed | `a_copy_that_a_waiting_launch_is_given_serves_neither_that_launch_nor_the_next` |
| [Z3](Z3-a-node-acked-on-a-disk-that-its-path-had-left.md) | A node acked on a disk that its data path had left. | fixed | `nor_does_a_waiting_launch_that_cannot_follow_resume_and_ack_where_it_is` |
| [X460](X460-a-full-new-disk-lost-the-list.md), [X220](X220-a-left-read-only-disk-keeps-a-cell-down.md), [X523](X523-a-deleted-directory-that-is-in-use.md), [X541](X541-a-link-to-another-directory.md) | The lists of left disks were lost, or kept a node down. | fixed; the lists are gone | `a_copy_that_a_waiting_launch_is_given_serves_neither_that_launch_nor_the_next` |
| [X484](X484-no-seal-if-the-directory-must-grow.md) | No log was sealed on a full disk if the directory had to grow. | fixed | `a_log_is_sealed_though_its_directory_cannot_grow` |
| [X550](X550-a-renamed-directory-stays-lost.md) | A node stayed `lost` though a link led to its renamed directory. | fixed | `nodes_go_on_in_their_directories_once_a_link_leads_to_the_new_names` |
| [X554](X554-a-data-path-that-leads-nowhere.md) | Nothing warned of a data path that led nowhere. | fixed | `a_data_path_that_leads_nowhere_is_an_obstacle_to_a_restart` |
| [X462](X462-status-blamed-restarts-beside-parked-voters.md) | `status` said that a majority had restarted, beside parked voters. | fixed, but for a directory that missed the order | `known_issue_nor_by_a_mesh_directory_that_missed_the_shrinking` |
| [Z5](Z5-new-skipped-a-registered-name.md) | `--new` gave a second tenant a name that its own directory had created. | fixed | `a_finished_name_is_new_only_to_its_request` |
| [X455](X455-a-name-of-0.5-passes-for-new.md) | A name that 0.5 created passed for new in another directory. | fixed from level 7 | `a_name_that_was_entered_with_no_ticket_is_not_new` |
| [N03](N03-new-signed-a-name-in-use.md) | A killed `--new` could be repeated only in its own directory, and racing commands could both succeed. | fixed; a lone cell's unbooted names are a limit | `a_killed_command_is_finished_elsewhere_only_with_its_request` |
| [N06](N06-one-name-in-two-unicode-forms.md) | An ASCII name passed beside another directory's twin. | new names are ASCII; older twins are a limit | `no_new_volume_program_or_prefix_goes_beyond_ascii` |
| [S40](S40-a-drain-signed-for-any-id-that-its-cell-listed.md) | A drain could move a forged record while the true cell was down. | fixed; a limit with `--unasked` | `no_volume_moves_while_the_cell_that_may_know_better` |
| [X590](X590-a-raw-off-and-on-leave-the-keys-off.md), [X591](X591-a-script-between-off-and-on-cascades.md) | In SQLAlchemy, foreign keys stayed off, or stayed on and deleted child rows. | fixed | `test_the_drivers_own_connection_loses_no_rows_and_no_keys` |
| [X592](X592-a-raw-user-version-outlasts-its-rollback.md) | A raw `PRAGMA user_version` outlasted its rollback. | fixed | `test_sqlalchemy_refuses_the_drivers_autocommit` |
| [X333](X333-a-hooks-mark-outlived-it.md), [X361](X361-a-hook-that-raised-puts-others-in-doubt.md) | SQLAlchemy's mark of a running hook outlived it. | fixed; the patch is gone | `test_importing_the_dialect_replaces_nothing_of_sqlalchemys` |
| [X332](X332-a-hooks-own-call-to-the-volume.md) | A hook's own call to the volume hid a saved commit. | fixed in `transact`, and a limit outside it | `test_a_hooks_own_call_to_the_volume_is_put_in_doubt_only_by_a_closure` |
| [Z6](Z6-a-copied-table-inherited-an-avoided-index.md) | A copied table inherited an index that queries were meant to avoid. | fixed | `a_bulk_copy_of_its_table_does_not_inherit_it` |
| [Z8](Z8-a-full-vault-could-not-sign.md) | A full `vault` with a daily limit could not sign. | fixed | In `samples.rs` |
| [Z9](Z9-btrfs-and-quotas-stopped-a-volume.md) | On Btrfs, or under a quota, a volume stopped for good. | fixed | By hand |
| [Z10](Z10-memory-was-kept-after-deletions.md) | An enclave kept the memory of deleted values. | fixed | By hand |
| [Z11](Z11-killed-launches-left-empty-files.md) | Killed launches left empty files for ever. | fixed | `the_next_launch_removes_strays_and_the_segments_of_dead_readers` |
| [X593](X593-the-check-of-fts-calls-the-programs-format.md) | The check of a restored FTS table called the program's `format()`. | fixed | `so_they_can_whichever_functions_the_program_has_removed_or_replaced` |
| [X442](X442-unreported-damage-to-an-idle-log.md) | An owner acked on after damage, or ended and lost a volume that its memory had. | a key-value owner heals; damage that is not healed in time is a limit | `kv_heals_before_it_acks_a_write_and_before_it_exits_at_the_end_of_its_input` |
| [X481](X481-unsynced-bytes-damaged-through-a-mapping.md) | A bare program acked bytes that were damaged before their sync. | fixed | `nor_if_that_came_through_a_mapping` |
| [X330](X330-a-backup-ended-an-owner-whose-child-writes.md), [X482](X482-a-reader-that-opens-for-writing.md) | A backup, a new date or a reader ended a bare owner. | fixed | `a_backup_a_new_date_or_a_write_of_the_same_bytes_stops_nothing` |
| [J31](J31-short-records-over-a-long-one.md) | Short records over a long one ended a bare owner. | fixed | `short_records_may_follow_a_long_one_that_was_taken_back` |
| [X305](X305-an-unlocked-log-with-reserved-room.md) | No successor booted beside an unlocked log. | fixed, for an appender of 0.7 | `appends_keep_no_successor_out_though_their_owner_is_closed_or_fenced` |
| [X306](X306-a-taken-back-append-with-no-notice.md) | A taken-back append ended a successor. | fixed, for a predecessor of 0.7 | `a_predecessor_may_take_back_what_the_head_lacks` |
| [Z30](Z30-a-query-on-a-full-disk-ended-the-instance.md) | A query on a full disk ended the instance. | fixed | `a_query_ends_no_instance_however_little_room_the_disk_has` |
| [Z31](Z31-an-fts-table-answered-from-its-old-words.md) | An FTS table answered from its old words. | fixed | `an_fts_table_is_read_but_not_searched_or_changed_until_it_is_rebuilt` |
| [Z120](Z120-an-fts-table-over-a-view-kept-its-old-words.md) | An FTS table over a view kept its old words. | fixed | `so_can_those_that_a_view_or_a_generated_column_has_made_into_text` |
| [Z32](Z32-a-function-on-one-connection-decides-an-index.md) | A function that one connection replaces decides an index for all. | documented limit | `a_connection_without_the_stand_in_misses_what_that_has_indexed` |
| [Z33](Z33-a-repaired-index-stayed-set-aside-on-other-connections.md) | A repaired index stayed set aside on other connections. | fixed | `every_connection_writes_again_once_another_has_repaired_the_only_such_index` |
| [Z34](Z34-a-shared-connection-is-closed-under-its-user.md) | A pool's one shared connection is closed under its user. | open | |
| [Z35](Z35-a-session-with-binds-refuses-too-many-settings.md) | A session with `binds` refuses settings that it could keep. | open | |
| [Z36](Z36-sqlalchemys-floor-keeps-an-index-set-aside.md) | SQLAlchemy's `floor` keeps a sound index set aside. | open | |
| [Z40](Z40-a-close-ended-on-a-replaced-log.md) | A close ended on a failed trim, before it looked for damage. | fixed | `an_owner_heals_its_files_before_it_acks_a_write_or_closes` |
| [Z41](Z41-a-healing-removed-another-volumes-log.md) | A healing removed another volume's log. | fixed | `a_healing_destroys_no_file_of_a_volume_that_has_taken_its_emptied_directory` |
| [Z42](Z42-a-healing-keeps-filling-a-shared-disk.md) | A healing keeps filling a shared disk. | fixed | `a_healing_that_has_filled_its_disk_writes_nothing_more_until_that_has_more_room` |
| [Z43](Z43-a-dropped-write-ends-a-healing.md) | A dropped write ends a healing that waits for room. | fixed | `an_ignored_write_fails_the_calls_and_the_close_still_heals` |
| [Z50](Z50-a-forgotten-include-lost-the-volume.md) | A forgotten `include` lost the volume. | fixed | `no_state_is_acked_on_damaged_bytes_of_a_log_that_its_draft_did_not_include` |
| [Z51](Z51-the-reread-saw-pages-that-were-not-synced.md) | The reread was satisfied by pages that were not synced. | fixed | `bytes_that_another_has_put_back_after_the_sync_are_synced_again` |
| [Z52](Z52-an-old-c-program-fenced-and-died.md) | A C program of 0.6 fenced the running instance, and then died. | fixed | `test_no_call_goes_while_the_soname_stays` |
| [Z53](Z53-a-take-back-of-0-6-ended-its-successor.md) | A program of 0.6 that took back an append ended its successor. | fixed | `a_predecessor_of_release_0_6_may_take_back_an_append` |
| [Z54](Z54-an-unflushed-buffer-is-not-synced.md) | Bytes in a buffer round a writer are not synced. | limit | None |
| [Z55](Z55-btrfs-refuses-an-append-to-reserved-room.md) | On a full Btrfs, an append to reserved room is refused. | limit | None |
| [Z60](Z60-a-read-only-disk-with-no-log-kept-a-node-in-old-log.md) | A read-only disk with no log kept a node in `old_log`. | fixed | `a_node_acks_again_once_its_path_has_come_back_from_a_read_only_disk` |
| [Z61](Z61-a-missing-mesh-directory-stopped-the-acks.md) | A missing mesh directory stopped the acks. | fixed | `a_node_needs_no_directory_that_its_path_only_enters_and_leaves` |
| [Z62](Z62-a-second-launch-kept-the-first-out.md) | A second launch kept the first out of their directory. | fixed | `a_node_comes_back_to_a_directory_that_its_second_launch_never_left` |
| [Z63](Z63-a-launch-got-another-directory-than-its-watch.md) | A launch got another directory than its watch. | fixed | `a_node_logs_where_its_path_leads_though_that_led_elsewhere_during_its_launch` |
| [Z64](Z64-an-empty-home-file-made-a-copy.md) | An empty `.home` file made a member's own directory a copy. | fixed | `a_home_file_that_found_no_room_does_not_make_the_directory_a_copy` |
| [Z65](Z65-an-upgrade-forgot-a-listed-copy.md) | An upgrade forgot a copy that 0.6 had listed. | fixed | `a_copy_that_0_6_knew_of_must_be_adopted_after_the_upgrade` |
| [Z68](Z68-a-home-loses-its-numbers.md) | On some file systems a member's own directory must be adopted. | open |  |
| [Z69](Z69-a-log-line-denied-acks-again.md) | A log line said again that a node acks nothing. | fixed | `a_node_says_when_it_may_ack_on_a_new_directory_and_never_denies_it` |
| [Z70](Z70-a-killed-creation-left-its-manifest-and-its-note.md) | A killed `--new` left its manifest, and its name passed for new. | fixed; a limit with the same `--out` | `a_command_that_may_have_left_a_manifest_is_finished_only_in_that_place` |
| [Z71](Z71-a-restored-note-counted-as-its-command.md) | A restored backup let a finished `--new` run again. | fixed | `a_restored_backup_does_not_let_a_finished_command_run_again` |
| [Z72](Z72-a-note-of-0.6-shared-its-ticket.md) | A note of 0.6 gave away a name that another directory had finished. | fixed | `a_note_of_0_6_gives_away_no_name_that_another_directory_has_finished` |
| [Z73](Z73-a-verifiers-volume-admitted-any-program-name.md) | A verifier's volume admitted a new program beyond ASCII. | fixed | `a_volume_that_a_verifier_created_admits_no_new_program_beyond_ascii` |
| [Z74](Z74-a-recovery-takes-a-new-zone-beyond-ascii.md) | A recovery takes a new zone beyond ASCII. | open | |
| [Z90](Z90-a-standby-opened-records-under-another-header.md) | A standby opened records under another header than the head covers. | fixed | `it_opens_no_record_under_another_header_than_the_head_covers` |
| [Z91](Z91-inventories-use-up-the-room-for-deletions.md) | Inventories use up the room for deletions sooner. | fixed | `launches_that_each_delete_a_key_take_no_more_room_than_one_would` |
| [Z190](Z190-quick-spares-take-the-votes-of-a-sound-majority.md) | Quick spares take the votes of a sound majority. | fixed | two_quick_voters_and_a_spare_take_no_vote_from_the_majority |
| [Z191](Z191-a-slow-voter-gets-no-permit-to-stop.md) | A slow voter gets no permit to stop. | open | |
| [Z192](Z192-the-benchmark-passes-without-mending.md) | The benchmark can pass though copies do not mend, or standbys depose live owners. | fixed | `a_copy_that_is_never_mended_fails_the_run_with_no_bound` |
| [Z240](Z240-hostile-links-used-up-stores-and-programs.md) | A hostile host's links could use up a store's descriptors, memory and time, and a program's. | fixed | `a_host_cannot_keep_the_links_of_its_dead_stores_open`, `a_boot_that_fetches_any_length_on_one_stores_word_is_caught` |
| [Z242](Z242-a-callers-messages-keep-a-store-busy.md) | A caller's messages could keep a store's disk busy without end. | fixed | `an_owner_that_gives_one_file_two_hashes_has_it_read_once_for_each` |
| [Z241](Z241-a-subverted-owner-can-bloat-a-stores-index.md) | An owner whose enclave has been broken into can fill its stores' memory. | documented limit | |
| [Z200](Z200-a-refused-boot-fences-a-large-volumes-owner.md) | A refused boot fences a large volume's owner. | fixed | `a_boot_that_has_found_a_segment_gone_fences_nobody_unless_a_merge_has_replaced_it` |
| [Z210](Z210-a-failing-instance-removed-segments-that-it-read.md) | A failing instance removed segments that its reads used. | fixed | `no_crash_or_waking_predecessor_loses_a_write_or_shows_a_wrong_value` |
| [Z211](Z211-a-full-volume-under-a-quota-could-not-boot.md) | A full volume under a quota could not boot. | fixed | `the_room_under_a_quota_is_the_same_whether_or_not_the_reserve_fits` |
| [Z290](Z290-a-proxy-stayed-with-a-silent-owner.md) | A proxy stayed with an owner that was frozen or cut off, though a standby had taken over. | fixed | `a_proxy_leaves_a_silent_owner_for_its_successor_on_another_host` |
| [Z291](Z291-a-promoted-standby-does-not-wait-for-its-mirror.md) | A promoted standby on a mirror fences the owner, and is then refused. | fixed | `a_promoted_standby_on_a_mirror_boots_or_fences_nobody` |
| [Z292](Z292-a-spill-can-fail-when-another-fills-the-disk.md) | A spill can end its instance when another program fills the disk. | fixed | `nor_does_a_spill_and_no_write_is_lost_meanwhile` |
| [Z340](Z340-a-hung-read-outlasted-its-timeout.md) | A call whose read of a segment hung outlasted its timeout. | fixed | `every_call_whose_read_hangs_ends_as_unavailable_and_the_volume_goes_on` |
| [Z341](Z341-a-stream-took-2000-long-rows-at-once.md) | An `asyncio` stream took 2,000 rows at once, however long they were. | fixed | `test_a_stream_of_long_rows_takes_little_memory` |
| [Z293](Z293-a-repeated-log-proved-no-ack.md) | After deletions on a full disk, a recovery that lost them went unnoticed. | fixed | `a_recovery_that_loses_such_launches_revives_no_key` |
| [Z66](Z66-a-copy-at-a-running-nodes-path.md) | A copy at a running node's data path is an old disk. | fixed | `a_recovery_does_not_take_the_copy_that_a_running_node_was_given_for_its_log` |
| [Z67](Z67-a-copy-of-a-log-of-0.6-resumes.md) | A copy of a log of 0.6 resumes. | documented limit | `limit_a_copy_of_a_log_of_0_6_resumes_and_a_recovery_from_the_original_loses_writes` |
| [Z80](Z80-a-late-disk-with-a-successors-logs-stopped-nothing.md) | A late disk that held only a successor's logs stopped no plan. | fixed | `a_late_disk_with_only_a_better_successors_logs_stops_the_plan_that_would_drop_it` |
| [Z81](Z81-a-founder-that-could-not-follow-counted-as-heard.md) | A founder that could not follow its path counted as heard. | fixed | `so_it_does_for_a_founder_that_cannot_follow_its_path_to_the_true_disk` |
| [Z82](Z82-a-plan-on-damage-hurried-past-a-reading-node.md) | A plan that rested on damage went on while a node read the true disk. | fixed | `a_plan_that_rests_on_damage_waits_for_a_silent_seat_though_that_gave_it_an_intact_log` |
| [Z83](Z83-accept-damage-passes-a-silent-seat-at-once.md) | After the confirmation, `--accept-damage` passes a silent seat at its first run. | fixed | `after_the_confirmation_accepted_damage_passes_only_a_silence_that_has_been_shown` |
| [Z84](Z84-late-disks-hid-a-confirmed-successors-logs.md) | Late disks hid a confirmed successor's logs, and nothing said so. | fixed | `a_confirmed_successor_whose_logs_late_disks_have_hidden_leaves_a_way_on` |
| [Z85](Z85-recover-outran-a-mount.md) | `recover` outran a mount that came just before it. | fixed | `so_does_one_that_is_mounted_just_before_the_command` |
| [Z13](Z13-run-failed-in-a-container.md) | `run` failed in a container. | fixed | `a_program_in_a_container_keeps_its_volume_through_the_platforms_socket` |
| [Z12](Z12-a-moved-standby-waited-in-silence.md) | A moved standby waited in silence. | fixed |  |
| [Z17](Z17-a-new-machine-in-an-old-seat-joined-in-silence.md) | A new machine in an old seat stayed `joining`. | fixed | `a_new_machine_in_an_old_seat_is_told_why_it_cannot_join` |
| [Z18](Z18-a-late-founder-never-joined.md) | A late founder never joined. | fixed | `a_founder_that_starts_after_the_proposal_joins_once_it_has_the_charter` |
| [Z19](Z19-revocations-slowed-every-command.md) | Revocations slowed every command. | fixed | `a_floor_that_is_named_after_its_content_is_read_once_but_looked_for_each_time` |
| [Z20](Z20-devs-hint-raised-an-alarm.md) | The command that `dev` suggested raised an alarm after the README's. | fixed | `the_command_that_dev_suggests_works_after_the_readmes` |
| [Z100](Z100-an-interrupted-attack-went-on.md) | An interrupted `attack` went on while its files were removed, and exited 1. | fixed | `it_stops_before_its_files_go_however_often_it_is_signalled` |
| [Z101](Z101-a-test-assumed-which-seat-starts-a-successor.md) | A test assumed which seat starts a successor. | fixed, in the test | `seats_that_claim_a_majority_and_give_no_proof_get_only_the_timeout` |
| [Z102](Z102-a-test-took-a-crowded-platforms-refusal-for-a-fault.md) | A test took a crowded platform's refusal for a fault. | fixed, in the test | `half_sent_requests_cost_a_platform_little_and_keep_no_launch_out` |
| [Z160](Z160-making-room-ended-a-mount.md) | A volume that was making room ended its mount. | fixed | `a_caller_that_cannot_wait_is_told_at_once_of_a_refusal_that_has_no_figures` |
| [Z161](Z161-a-close-waited-for-merges-that-it-had-stopped.md) | A close waited for merges that it had stopped. | fixed | `a_close_or_a_destruction_finishes_the_writes_that_wait_for_merges` |
| [Z162](Z162-a-full-volume-refused-to-shrink-a-value.md) | A full volume with segments refused to shrink a value. | fixed, for a transaction that reads the value | `a_full_disk_takes_a_write_that_shrinks_a_value_which_it_has_read` |
| [Z163](Z163-a-first-spill-counted-its-table-twice.md) | A first spill counted its table twice, and refused writes. | fixed | `a_first_spill_refuses_no_write_in_the_room_that_a_checkpoint_needed` |
| [Z164](Z164-roots-chown-could-follow-an-enclosures-link.md) | Root's `chown` could follow a link that an enclosure had made. | fixed | |
| [Z165](Z165-clone-gave-a-mounted-program-a-user-namespace.md) | `clone` could give a mounted program a user namespace. | fixed | `the_program_has_only_its_pack_and_nothing_of_its_hosts` |
| [Z167](Z167-large-sql-on-a-full-disk.md) | On a full disk, a large `DELETE` is never taken, and a sort stays in memory. | fixed | `a_deletion_that_a_full_disk_cannot_hold_is_told_so_and_smaller_ones_work`, `a_sort_that_outgrows_its_memory_goes_to_the_volume_or_is_refused_for_want_of_room` |
| [Z166](Z166-a-full-mount-cannot-remove-files.md) | A mounted volume on a full disk could not remove files. | fixed | `a_volume_with_no_room_takes_a_removal_and_a_record` |
| [Z260](Z260-removing-a-mounted-file-took-quadratic-time.md) | Removing a large mounted file took quadratic time. | fixed | `removing_a_file_reads_few_of_its_blocks` |
| [Z14](Z14-node-could-not-load-a-measured-script.md) | `run node --file s.js` could not load the script. | fixed | `node_loads_a_measured_script` |
| [Z15](Z15-a-reader-hid-a-configs-writer.md) | A reader of the config hid its writer from a relay. | fixed | `a_reader_that_opens_the_file_just_before_a_writer_does_not_hide_it` |
| [Z16](Z16-no-time-over-ipv4-with-bindv6only.md) | Lockouts did not end if `net.ipv6.bindv6only` was 1. | fixed | `a_server_is_reached_over_ipv4_though_the_hosts_sockets_are_for_ipv6_only` |
| [Z168](Z168-calls-time-out-on-a-nearly-full-disk.md) | Calls time out on a nearly full disk. | fixed | `no_write_times_out_however_slow_merges_are_and_however_many_wait_before_it` |
| [Z140](Z140-spares-undid-a-freeze.md) | Spares undid a freeze, so a volume booted old or empty, and the frozen copies were deleted. | fixed | `spares_do_not_vouch_for_a_head_that_the_homes_know_to_be_behind` |
| [Z141](Z141-damaged-segments-were-counted.md) | `volume copies` counted segments that were damaged while their store was stopped. | fixed | `a_restart_doubts_exactly_the_segments_that_have_changed_since_they_were_hashed` |
| [Z142](Z142-a-retired-volumes-standby-never-ended.md) | A retired volume's standby never ended. | fixed | `a_standby_ends_once_its_volume_is_retired` |
| [Z143](Z143-a-small-space-filled-for-good.md) | A volume with copies and a small space filled, and then could not delete. | fixed | `a_volume_with_the_least_space_serves_on_when_full_and_can_be_emptied` |
| [Z144](Z144-stores-asked-a-cell-that-was-gone.md) | A stopped volume's stores asked a cell that was gone, and never mended. | fixed | `stores_find_a_stopped_volume_whose_cell_has_been_given_up` |
| [Z145](Z145-stores-believe-a-retired-signing-key.md) | Stores believed a retired signing key. | fixed | `an_older_key_fills_no_empty_store_and_leads_none_astray_though_its_idle_volume_is_mended` |
| [Z146](Z146-stray-files-stop-a-stores-mending.md) | Stray files stop one store's mending. | fixed | `a_stray_log_does_not_hide_the_head` |
| [Z147](Z147-a-lost-record-is-not-counted.md) | `volume copies --fewer-than` omits a volume whose record a recovery has lost. | fixed | `a_volume_whose_whole_record_was_lost_is_listed_with_no_copies` |
| [Z180](Z180-a-launch-that-only-reads-leaves-the-old-group-in-power.md) | After drains with no write, dropped hosts can still get a write acked, and lose the volume. | fixed | `a_launch_that_only_reads_shuts_out_the_older_manifests` |
| [Z181](Z181-the-count-ignores-the-owners-group.md) | `safe-to-stop` says safe, and the writes of an owner with an old manifest then stop. | fixed | `copies_are_counted_in_the_owners_group_and_a_standby_ends_once_its_own_is_replaced` |
| [Z182](Z182-a-merge-gives-a-volume-a-group-that-lacks-it.md) | A merge gives a volume a group that has none of its files, or lowers its space. | fixed | `a_merge_takes_the_group_that_the_head_names_and_the_greater_space` |
| [Z183](Z183-signing-copies-too-early-strands-a-volume-of-0.6.md) | A volume of 0.6 that is signed with copies can be neither seeded nor upgraded. | fixed | `a_volume_gets_a_manifest_with_one_copy_until_its_head_names_a_group` |
| [Z270](Z270-a-group-of-four-outlived-no-zone.md) | In a group of four hosts, no standby took over when the larger zone was lost. | fixed | `a_standby_acks_within_two_seconds_of_a_zones_death_in_a_group_of_any_size` |
| [Z272](Z272-a-revoked-owner-keeps-its-standbys-out.md) | An idle owner on a revoked host keeps its standbys out. | open, until the host is drained | `draining_a_revoked_host_deposes_the_idle_owner_that_still_runs_there` |
| [Z273](Z273-a-large-sql-load-is-slow-on-slow-syncs.md) | A large SQL load with random keys is slow on a disk with slow syncs. | open | |
| [Z274](Z274-an-owner-that-carried-on-could-not-move-back.md) | An owner that had carried on after a recovery never followed its volume back to that cell. | fixed | `an_owner_that_has_carried_on_follows_its_volume_away_and_back` |
| [Z271](Z271-a-store-that-the-cell-refuses-was-counted.md) | The tools counted a revoked or retired store as a copy. | fixed | `a_revoked_host_gets_no_new_volume_and_loses_its_place` |
| [Z310](Z310-a-slow-start-lost-the-agents-greeting.md) | A program that started slowly never followed its volume out of a drained cell. | fixed | `the_agents_greeting_cannot_come_before_the_volume_listens` |
| [Z350](Z350-nodes-took-checks-for-replays.md) | Nodes took a mounted program's checks of its owner for replays, and rationed them. | fixed | `checks_and_writes_count_up_together_and_each_is_sent_once` |
| [Z351](Z351-a-vacuum-made-a-volume-look-empty.md) | After a `VACUUM`, a large volume estimated its size at 0, and limited its temporary files by that. | the limit is fixed | `a_vacuum_fits_though_the_volumes_estimate_of_its_size_is_too_small` |
| [Z352](Z352-the-guides-balancer-dropped-a-busy-owner.md) | The guide's HAProxy reset every client of an owner whose writes took 250 ms. | fixed in the guide | None |
| [Z353](Z353-standbys-beside-lost-or-full-stores.md) | No standby takes over with half of a group down, and two full stores can depose an owner. | open | None |
| [Z380](Z380-a-host-could-wind-redis-back-with-a-torn-write.md) | A host could wind back the guide's Redis, by cutting one write short. | fixed for the guide's Redis | `the_guides_redis_keeps_the_writes_after_a_torn_transaction` |
| [Z381](Z381-stat-ran-ahead-of-a-write.md) | On a mount, `stat` can show a size that a map cannot reach yet. | open | |
| [Z320](Z320-stores-drowned-a-slow-cell-in-reads.md) | A whole fleet with copies took up to 100 s to boot. | fixed | `a_slow_cell_is_sent_each_read_once_and_only_a_few_at_a_time` |
| [Z321](Z321-a-slow-cell-deposed-live-owners.md) | Standbys deposed live owners while the cell was slow. | fixed | `a_slow_cell_makes_no_epoch_vacant` |
| [Z322](Z322-a-stalled-volume-took-all-of-a-stores-readers.md) | One volume's stalled reads kept a store from serving the others' reads and boots. | fixed | `a_stalled_volume_holds_up_no_other_volumes_reads_writes_or_boots` |
| [K101](K101-a-recovery-from-old-logs.md), [A08](A08-log-cut-short.md), [A17](A17-an-abandoned-founding-is-finished.md), [K03](K03-verdicts-counted-only-the-configs-seats.md), [K30](K30-giving-up-a-cell-forgot-its-revocations.md), [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md), [K105](K105-a-given-up-cell-gave-a-name-a-second-volume.md), [F62](F62-a-withdrawn-revocation-blocks-a-recovery.md), [X113](X113-an-older-sqlite-added-other-digits-to-an-image.md), [A12](A12-fenced-write-stopped-a-loader.md) | Each needs a fact that no surviving party has, a compromised cell, or a wrong word from the operator. | limits | [The page of limits](../../docs/understand/limits.md) names them. |

## The work on 0.6

This table is as of release 0.6, so the one above overrides it, and the tests of mechanisms that were since deleted are gone. Those that were not wholly fixed come first.

| Bug | What happened | State | Test |
|---|---|---|---|
| [A06](A06-a-vacant-seat-counts-as-a-missing-log.md) | A founder that never wrote keeps its vote under a hostile or 0.4 leader. | unchanged: roots.md suggests nothing, and the journal has the proof | known_issue_a_founder_that_never_wrote_and_kept_its_vote_counts_as_a_lost_disk, crates/succession/tests/planning.rs |
| [A08](A08-log-cut-short.md), M44 | A log's lost end that no peer witnessed passes for whole (exception 2). | no fix is possible: journal/marks.md, "Why an unwitnessed end stays a limit" | `a_log_that_lost_just_its_last_frames_has_the_very_files_that_it_had_before_them` |
| [A12](A12-fenced-write-stopped-a-loader.md) | A host that deleted the `.gaps` file got a fenced instance's unacked file listed as part of a bare state. | fixed, but for gaps that an earlier release never recorded | `a_host_that_withholds_the_latest_record_of_the_gaps_gets_no_stray_listed`, `a_state_with_no_files_needs_no_record_and_its_loader_ends_on_no_stray`, `no_file_in_a_gap_is_listed_however_many_launches_follow` |
| [A17](A17-an-abandoned-founding-is-finished.md), A18 | A quorum of holders who have lost their records can put an abandoned founding to use beside the true cell. | tried without success (proof in the journal) | `known_issue_holders_who_have_lost_their_records_can_put_a_second_founding_to_use` |
| [A29](A29-limiter-spent-attempts.md) | Each outage can cost a limiter's account an attempt. | no bug: P168 allows it, and a refund would give a host a guess | Those in crates/programs/src/limiter/tests.rs |
| [A40](A40-a-leaked-key-uses-up-every-revocation.md), the rest | No volume moves between two cells that a leaked key has filled. | open; reasoned on paper, nothing built (six new keys get round it) | `known_issue_a_filled_cell_can_take_on_the_revocations_of_another` |
| [D08](D08-local-user-hangs-the-platform.md), the rest | A user shuts out its own launches. | open; nothing built | `known_issue_a_user_shuts_out_none_of_its_own_launches` |
| [F22](F22-resend-made-a-false-fence.md), the rest | Exit 3, not 4, after a move and `set-program`. | open; nothing built (the same record in both cases) | `known_issue_an_owner_that_sleeps_through_a_move_and_a_new_program_is_fenced` |
| [F62](F62-a-withdrawn-revocation-blocks-a-recovery.md) | Holders who wrongly agree to `--revocation-withdrawn` let a thief's log in. | tried without success (proof in the journal) | `known_issue_signers_who_wrongly_call_a_revocation_withdrawn_let_a_forged_log_in` |
| [H16](H16-a-confined-thread-cannot-pin-itself.md), V81 | Older, lesser faults. | not reached | See the known issues. |
| [H17](H17-a-move-into-a-closed-cell.md) | If the new cell closes as a move begins, neither cell serves the volume until its recovery. | no fix without a fork (proof in the journal) | `known_issue_a_volume_is_served_though_its_new_cell_closes_as_the_move_begins` |
| [J43](J43-verify-does-not-judge-a-bare-volume.md) | `volume verify` gives no verdict on a bare volume. | partly fixed: the new `run --verify` gives one | `a_program_that_keeps_its_own_files_judges_its_disk_and_claims_nothing`, `known_issue_verify_does_not_judge` |
| [J64](J64-a-halt-beside-an-old-log-never-ended.md) | A majority stays closed while its old disks are read-only. | tried without success (on paper) | known_issue_a_majority_goes_on_with_new_disks_though_the_old_ones_stay_read_only |
| [J65](J65-a-platform-restart-killed-a-launch.md), the rest | A launch killed at its handover exits 1, not 3. | open; nothing built (the one idea is wrong for 0.4's programs) | `known_issue_so_does_one_that_is_killed_at_its_handover` |
| [J84](J84-spares-closed-a-cell-with-slow-disks.md) | A cell of three closes if a voter and the incoming spare are both killed during a change. | tried without success (survivors cannot tell it from a cut) | known_issue_a_voter_and_a_spare_that_stop_during_a_change_of_voters_close_the_cell, lab/sim/src/tests/bad_disks.rs |
| [K03](K03-verdicts-counted-only-the-configs-seats.md), K31 | `status` says CLOSED, and a halt exits 0, while seats that neither the config nor any node in reach knows of still serve. | tried without success (proof in the journal) | `known_issue_seats_that_no_node_in_reach_has_heard_of_are_overlooked` |
| [K101](K101-a-recovery-from-old-logs.md) | A recovery from disks that are all equally old, or forged, loses acked writes, and forks the cell if old nodes still run. | tried without success (proof in the journal) | `known_issue_a_recovery_from_equally_old_disks_loses_acked_writes` |
| [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md), the rest | A revocation can still be missed if earlier tools also gave the unfinished install, if a cell is recovered from old logs in an unmerged directory, or if the only known tagged cell is compromised. | open; reasoned on paper, nothing built | `limits_that_remain` |
| [K105](K105-a-given-up-cell-gave-a-name-a-second-volume.md), the rest | With 0.4's tools, a compromised cell can give a name a second volume, or capture one after a retirement. | open; no code of this release takes part | `limits_that_remain` |
| [K117](K117-a-boot-times-out-on-very-slow-disks.md) | A boot times out on very slow disks. | partly fixed, as before; a second attempt weakened P178 and was undone | `known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks` |
| [K119](K119-late-founders-runs-that-never-opened.md) | Two runs with late founders never opened their cell. | explained by a repeat; no fault of the product | `a_parked_founder_resumes_beside_one_that_has_yet_to_get_the_secret` |
| [K120](K120-the-benchmark-failed-in-a-handshake.md) | The benchmark failed in a handshake beside a recovery; two boots ended `unavailable`; one try hung. | handshake fixed; the boots and the hang did not recur, cause unknown | `the_first_boots_of_bare_sessions_wait_for_a_recovery_to_end` |
| [K121](K121-only-two-of-the-benchmarks-reports-were-kept.md) | Only two of a failed run's reports were kept. | explained by a repeat: all are T72 | `a_later_head_may_show_a_claim_whose_answer_a_recovery_cut_off` |
| [K126](K126-three-seeds-were-put-down-to-the-simulator.md) | Three seeds were put down to the simulator. | replayed; they were its own faults | None new |
| [K134](K134-the-largest-model-was-not-finished.md) | The largest model was stopped unfinished. | all large models ended clean at 0984f010; the planted ack of *Near majority* was not repeated | `swap_in_freeze` |
| [N03](N03-new-signed-a-name-in-use.md), one cell | In a mesh of one cell, two directories can both sign an unbooted name as new. | open; no fix while a lone cell's manifests are signed offline | `known_issue_a_lone_cell_knows_of_a_name_that_another_directory_has_signed` |
| [N03](N03-new-signed-a-name-in-use.md), the retry | A `--new` that is killed after its last entry can be repeated only in its own directory. | tried without success (on paper: the cell cannot tell it from one that ended) | `known_issue_a_command_that_is_killed_after_its_last_entry_is_retried_elsewhere` |
| [N21](N21-a-confined-program-lost-name-lookups.md), D08 | Name lookups without the right to mount; a user shuts out its own launches. | open; each known fix would open a hole, nothing built | `known_issue_name_lookups_outlast` |
| [S40](S40-a-drain-signed-for-any-id-that-its-cell-listed.md), the rest | A drain can move a forged record while the true cell is down. | partly fixed: open only if the new cell never had the volume (P141 forbids more) | `a_drain_replaces_no_redirect_that_leads_to_a_silent_cell`, `no_volume_is_moved_by_name_onto_another_record_of_it`, `known_issue_a_drain_doubts_the_register_though_the_cell_that_knows_better_is_down` |
| [T71](T71-a-resume-waits-for-a-dozen-syncs.md) | A resume needs twelve syncs in a row. | tried without success (overlap would leave eight; undone) | known_issue_a_resumed_log_starts_with_a_few_syncs |
| [V42](V42-resumed-members-split-the-vote.md) | After an unpaced stop, calls can wait over 300 ms. | tried without success (quicker elections failed the search for harmful delays, and were undone) | `known_issue_slow_reads_of_the_logs` |
| [W22](W22-a-hung-owner-kept-half-the-connections.md), the rest | An owner that hangs through two takeovers gets connections again. | tried without success (fillers, undone) | `known_issue_a_listener_that_hangs_through_two_takeovers` |
| [W44](W44-an-agent-loaded-a-half-copied-config.md), the rest | A copy that is killed at a cell's end drops the next cell. | no fix exists beside P117 (same system calls as an edit) | `known_issue_a_copy_that_is_killed_at_a_cells_end_drops_no_cell` |
| [X50](X50-a-permit-outlives-a-resume.md) | A permit stays open after its node has resumed. | not a bug, by my reading (ending it could take two voters down; see its journal file) | `a_resumed_member_keeps_its_permit_and_shows_the_version_that_it_runs` |
| [X65](X65-a-rollback-discards-an-objects-change.md) | A repeated SQLAlchemy closure drops a change that was made outside it. | no bug: SQLAlchemy's own backend does the same | `test_sqlalchemy` |
| [X113](X113-an-older-sqlite-added-other-digits-to-an-image.md) | Reals that an older SQLite stores as text keys in a backup are not found after restore. | FTS part fixed; key part tried without success (its file shows that no fix exists), so its script still exits 1 | known_issue_a_text_key_that_an_older_sqlite_made..., and reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted, crates/sqlite/tests/sealed/backups.rs |
| [X211](X211-two-releases-leave-a-pipe-failed.md) | A failed transaction that ends in two `RELEASE`s of one name stays failed | tried without success (earlier; journal/failed-savepoints.md shows that no safe rule exists) | `known_issue_balanced_releases_of_one_name_end_a_failed_transaction` |
| [X220](X220-a-left-read-only-disk-keeps-a-cell-down.md) | A waiting node that left a read-only disk acks nothing until that is unmounted and the node restarted. | tried without success (acking is X152's loss) | known_issue_a_waiting_launch_serves_on_a_copy_though_the_old_disk_stays_read_only, crates/cli/tests/cluster/parking/disks.rs |
| [X305](X305-an-unlocked-log-with-reserved-room.md) | No successor booted beside an unlocked log with reserved room, or a fenced appender. | partly fixed: open for an appender with no notice (0.5, a closed `Owner`) | `known_issue_an_unlocked_log_whose_owner_has_closed`, `nor_do_they_if_the_log_has_reserved_room_or_its_maker_is_fenced_already` |
| [X306](X306-a-taken-back-append-with-no-notice.md) | A taken-back append ends a successor that has no notice. | partly fixed (after later launches); the rest reasoned on paper, nothing built | `a_predecessor_may_take_back_an_append_though_other_launches`, `known_issue_a_predecessor_that_has_closed` |
| [X330](X330-a-backup-ended-an-owner-whose-child-writes.md) | A backup beside a child that writes, or `touch -m`, ended a bare owner. | fixed, but for `touch -m` between a write and its sync (same report as X303's damage) | `an_owner_whose_child_writes_goes_on`, `an_owner_goes_on_when_just_the_date`, `known_issue_an_owner_goes_on_when_the_date_of_unsynced_bytes_is_set` |
| [X333](X333-a-hooks-mark-outlived-it.md) | SQLAlchemy's mark of a running hook outlived it. | partly fixed (X361 is left) | `test_a_session_whose_hook_has_raised_is_not_kept_alive` |
| [X391](X391-a-permit-was-granted-beside-a-slow-voter.md) | A permit can be granted beside a voter whose syncs take up to a second. | fixed | a_voter_with_a_slow_disk_is_named_and_no_permit_is_granted_until_it_is_quick_again |
| [X455](X455-a-name-of-0.5-passes-for-new.md) | A name that 0.5 created passes for new in another directory, until it boots. | open | `known_issue_a_name_that_was_never_taken_is_not_new` |
| [X460](X460-a-full-new-disk-lost-the-list.md) | A full new disk and a restart forgot the disk that was left. | partly fixed; the fix in 14f66bbc had no tester, and was undone | `the_list_outlasts_a_failure_to_write_its_file` |
| [X462](X462-status-blamed-restarts-beside-parked-voters.md) | `status` said that a majority had restarted, beside parked voters. | partly fixed; the fix in 009c38f8 had no tester, and was undone | `known_issue_a_cell_that_has_shrunk_is_not_said_to_have_restarted_beside_parked_voters` |
| [X481](X481-unsynced-bytes-damaged-through-a-mapping.md) | Damage to unsynced bare bytes through a mapping or `truncate(2)` is acked (a rest of X303; in 0.5). | open; nothing built (same reports as `touch`, or a child) | `known_issue_an_intruders_bytes_are_refused_if_they_came_through_a_mapping` |
| [X482](X482-a-reader-that-opens-for-writing.md) | A reader that opens for writing, between a child's write and its sync, ends a bare owner (not in 0.5). | open; a cost of X303's and X441's fix | `known_issue_a_child_may_write_beside_a_reader_that_opens_for_writing` |
| [X484](X484-no-seal-if-the-directory-must-grow.md) | No log is sealed on a full disk if the directory must grow. | open; the fix in 14f66bbc had no tester, and was undone | none |
| [X521](X521-a-hooks-daemon-holds-up-a-rollout.md) | A failed hook's `ssh-agent` holds up the next rollout. | open; the fix in 6dcba8b6 had no tester, and was undone | None in the project. The finder's script shows it |
| [X522](X522-no-output-frees-the-lock.md) | Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`. | open; the fix in 6dcba8b6 had no tester, and was undone | None in the project. The finder's script shows it |
| [X523](X523-a-deleted-directory-that-is-in-use.md) | A node stays in `old_log` while a process is in the deleted directory. | open; the fix in 14f66bbc had no tester, and was undone | None in the project. The finder's script shows it |
| [X541](X541-a-link-to-another-directory.md) | A link from a left path to another directory keeps a node in `old_log`. | open; the fix in 14f66bbc had no tester, and was undone | None in the project. The finder's script shows it |
| [X550](X550-a-renamed-directory-stays-lost.md) | A node stayed `lost` though a link led to its renamed directory | open; the fix in 50daee0b had no tester, and was undone | None |
| [X551](X551-a-launch-on-a-full-disk-promoted-nobody.md) | No standby took over from a launch that had begun on a full disk. | partly fixed (not if the owner never has room) | `a_standby_takes_over_from_a_launch_that_began_on_a_full_disk`, `known_issue_an_owner_that_never_had_room` |
| [X554](X554-a-data-path-that-leads-nowhere.md) | Nothing warned of a data path that led nowhere | open; the fix in e70bbecd had no tester, and was undone | None |
| [X590](X590-a-raw-off-and-on-leave-the-keys-off.md) | A raw `OFF` and `ON` can leave a pooled connection's foreign keys off. | not reached | `test_known_issue_pragmas_hold_on_the_drivers_own_connection` |
| [X591](X591-a-script-between-off-and-on-cascades.md) | A script between a late `OFF` and its `ON` cascades. | not reached | `test_known_issue_pragmas_hold_on_the_drivers_own_connection` |
| [X592](X592-a-raw-user-version-outlasts-its-rollback.md) | A raw `PRAGMA user_version` outlasts its rollback. | not reached | `test_known_issue_pragmas_hold_on_the_drivers_own_connection` |
| [X593](X593-the-check-of-fts-calls-the-programs-format.md) | The check of a restored FTS table calls the program's `format()`. | not reached | `test_known_issue_an_fts_table_is_rebuilt_without_a_function` |
| [X600](X600-an-unmounted-disk-marks-a-successor-as-torn.md) | An unmounted disk marks a sound successor as torn, so it can be abandoned with an acked write. | not reached | None |
| [Y60](Y60-give-up-called-a-parked-cell-lost.md), the rest | `--lost` takes a parked cell whose nodes are all stopped. | open; nothing built (a keeper has no port) | `known_issue_a_parked_cell_whose_nodes_are_all_stopped_is_not_lost` |
| [Y91](Y91-voters-on-uneven-links-kept-turning-requests-away.md) | Voters on uneven links keep turning requests away. | tried without success (its fix was undone with V42's, and not tried alone) | `known_issue_so_it_is_whenever_the_links_turn_uneven` |
| [Y92](Y92-two-second-launches-held-the-longest-logs.md) | Two second launches hold the longest logs, so the cell never has a leader (seed 31189418). | tried without success (the fix caused X500 and was undone) | `known_issue_a_voter_with_a_short_log_comes_to_lead_if_it_alone_reaches_a_majority` |
| [Y157](Y157-links-in-a-loop-stop-a-bare-boot.md) | A bare boot ends `unavailable` while its files are linked in a tight loop, and may have fenced a busy owner. | tried without success (on paper: each way could ack on bytes that are not durable) | `known_issue_a_takeover_ends_though_a_file_is_linked`, `known_issue_a_boot_whose_file_is_linked` |
| [A38](A38-a-weak-key-takes-every-order-number.md) | A leaked key took every order number, under a fast clock or from an offline key. | fixed | `a_leader_with_a_fast_clock_lets_no_weaker_key_take_every_number` |
| [A40](A40-a-leaked-key-uses-up-every-revocation.md) | A new cell could be born with no room for a revocation. | fixed | `a_new_key_can_revoke_machines_in_a_cell_that_inherited_from_two_filled_ones` |
| [C08](C08-python-aborted-at-exit.md), the rest | A C++ collation that throws aborts the program. | fixed | test_a_program_outlives_an_exception_in_a_callback, bindings/tests/test_c.py |
| [D01](D01-padded-lists-of-signatures.md), the rest | With 16 seats and full floors, a plan may not fit a message. | fixed | the_fullest_plan_fits_with_the_most_logs_on_each_disk, crates/protocol/tests/protocol/sizes.rs |
| [D05](D05-replays-were-charged-to-their-victim.md) | Replays of a machine's old launches held up its boots. | fixed (for programs of 0.6, with clocks within 30 s) | `a_recording_of_many_launches_does_not_hold_up_their_machines_boots` |
| [F15](F15-stalled-cell-muted-a-host.md) | A stalled cell muted a host of over a thousand programs. | fixed | `an_agent_of_very_many_programs_sends_a_stalled_cell_too_little_to_be_muted` |
| [F83](F83-crash-blames-chance.md) | The attack `crash` called a correct program with a biased coin broken. | fixed | `nor_is_one_whose_rare_outcome_at_first_falls_only_on_crashed_volumes` |
| [G23](G23-a-move-slept-after-an-outage.md) | A move resumed up to a minute after an outage. | fixed | `a_batch_is_sent_again_within_seconds_of_an_outages_end` |
| [H36](H36-an-appending-owner-of-0-3-kept-successors-out.md) | No successor booted beside a bare owner that appends to an unlocked log. | fixed | `appends_to_a_log_that_has_no_lock_keep_no_successor_out` |
| [H37](H37-a-refused-bare-boot-fenced-its-owner.md), H47 | A bare boot beside a busy owner lost its files, or ran out of descriptors. | fixed | `an_owner_keeps_just_the_files_that_a_boot_is_to_load` |
| [H38](H38-a-full-disk-kept-its-retired-files.md) | On a full disk, the removal of a retired file ended a successor. | fixed | `the_removal_of_a_file_that_could_not_be_listed_stops_no_successor` |
| [H46](H46-a-lagging-copy-fenced-a-bare-owner.md), J32 | A boot on a sound mirror that lags was refused as `stale` at once. | fixed in 0.6; since 0.7 no boot waits for a mirror | `a_copy_that_always_lags_is_refused_and_fences_nobody` |
| [H96](H96-a-copy-that-takes-each-file-once-fences.md) | A boot on a mirror that had two heads by luck fenced a busy owner, and was refused. | fixed | `a_copy_that_is_updated_in_passes_of_any_pace_boots_or_fences_nobody`, `a_copy_that_takes_each_file_once_boots_or_fences_nobody` |
| [J20](J20-a-copy-that-stalled-after-the-fence.md) | A copy that stalled after the fence left no owner. | fixed: only a promoted standby fences from a mirror | `a_mirror_that_has_every_write_deposes_a_busy_owner_only_if_it_is_promoted` |
| [J21](J21-a-log-is-copied-again-under-a-boot.md) | A key-value boot ended `io` if a mirror rewrote a log under its sync. | fixed | `a_boot_looks_again_if_its_copy_starts_a_log_afresh_before_the_sync` |
| [J26](J26-an-old-instances-cut-ended-its-successor.md) | An old bare instance that took back an append ended its successor. | fixed | `a_predecessor_may_take_back_what_the_head_lacks` |
| [J80](J80-a-change-of-voters-waited-out-an-outage.md) | A change of voters gave votes to dead spares, and then no recovery could be planned. | fixed | `spares_that_have_just_died_get_no_votes`, `most_of_the_new_voters_lose_their_disks_as_the_change_begins` |
| [K102](K102-a-log-below-level-5-can-lose-an-acked-frame.md) | Below level 5, a power cut and one spoilt block can lose an acked frame in silence. | fixed for new cells; no fix is possible for a cell of 0.4 until its upgrade ends | `a_new_cell_has_them_from_its_first_checkpoint` |
| [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md) | A revocation missed a half-installed cell to which 0.4's tools had moved a volume. | fixed | `a_cell_itself_sends_nothing_to_one_whose_install_has_not_finished` |
| [K105](K105-a-given-up-cell-gave-a-name-a-second-volume.md) | A given-up cell that ran on gave a tagged name a second volume. | fixed | `a_lone_cell_creates_no_name_that_ends_like_a_tag` |
| [K106](K106-queries-used-an-index-that-was-not-mended.md) | Queries used an old index that could not be made right. | fixed | `no_query_uses_an_index_that_could_not_be_checked`, `nor_a_unique_one_in_which_two_rows_now_have_the_same_key` |
| [K107](K107-an-image-lacked-fts-words.md) | An image from inside a transaction had a malformed FTS index. | fixed | `an_image_from_inside_a_transaction_has_the_words_that_fts_has_yet_to_write`, `a_check_of_an_fts5_table_sees_another_connections_write` |
| [K108](K108-damage-in-the-middle-went-unseen.md), X102 | An owner acked on after damage to a log that it was writing, if it had no fanotify. | fixed with and without fanotify (X442 is what is left) | `damage_that_comes_during_the_owners_own_write_stops_the_next`, `nothing_is_acked_after_another_process_has_damaged_a_long_log_that_is_still_open` |
| [K113](K113-a-lost-voter-during-a-change-of-voters-closes-the-cell.md) | A cell stayed closed if it lost a voter while another seat's vote was passing on. | fixed | a_cell_of_three_outlives_a_lost_voter_while_another_seats_vote_passes_on, lab/sim/src/tests/parking/struck_swaps.rs; crates/cli/tests/cluster/parking/second_launches.rs |
| [K118](K118-status-lines-were-untrue.md) | The journal's `Status` lines disagreed with the known issues. | fixed | None |
| [K125](K125-two-failures-went-away-untraced.md) | Seed 4009915 and a wait of 211 ms had gone away untraced. | fixed earlier; both replayed and traced | `a_copy_is_still_hedged_once_its_first_link_has_given_the_request_up` |
| [K129](K129-a-liar-excused-any-failed-recovery.md) | In the simulator, a lying disk excused any failure of a recovery. | fixed | `a_lost_cell_leaves_the_other_cells_volumes_to_be_checked` |
| [K130](K130-one-recovery-excused-every-fence.md) | In the simulator, one recovery excused every wrongful fence and unbootable volume. | fixed | `a_recovery_excuses_only_the_fencing_of_its_own_cells_earlier_owners`, `only_its_own_destruction_excuses_a_volume_that_does_not_boot` |
| [K131](K131-a-dropped-baton-passed-in-most-seeds.md) | In over half of the simulator's seeds, a keeper could drop a voter's baton unseen. | fixed | `a_voters_dropped_baton_is_caught_in_a_run_that_may_lose_its_majority` |
| [K132](K132-bench-passed-when-a-node-crashed.md) | The history checker took any failed boot for a rival, and `bench` overlooked crashes of clones and relays. | fixed (the checker still knows only keys and values) | `a_boot_that_failed_before_an_owner_began_or_for_its_disk_is_no_rival_of_it`, `a_clone_a_gateway_or_an_agent_that_crashes_by_itself_fails_the_run` |
| [K139](K139-tests-had-become-weaker.md), K140 | Tests had become weaker, and CI skipped checks. | fixed | `a_heavy_cell_sends_no_late_copies`, `a_rebuilt_program_takes_over_its_volumes_in_a_cell_of_0_5` |
| [L20](L20-a-restore-forked-a-volume-that-had-moved-on.md) | `resend --delivered` passed over given-up cells, and could wind a volume back. | fixed | `no_restore_passes_over_a_cell_that_was_given_up` |
| [L26](L26-an-offline-directory-never-learns-of-its-move.md), the rest | An untagged offline directory never learns of a move. | fixed for a first move; later ones cannot be ordered | `known_issue_an_untagged_offline_directory_learns_of_a_second_move` |
| [L71](L71-an-idle-program-is-stranded-by-a-drained-cell.md) | An idle program was stranded by a drained cell. | fixed for drains and retirements; open if the old cell dies after a move by name, or the program is cut off | `an_idle_program_follows_its_volume_out_of_a_drained_cell`, `known_issue_an_idle_program_follows_its_volume_though_the_old_cell_has_stopped` |
| [L80](L80-a-large-transaction-wedges-a-full-volume.md) | After one large write or a backlog, a disk of three times the data had no room for a checkpoint. A volume that had filled its disk took no deletion. | fixed | `large_transactions_and_long_backlogs_stay_within_the_room`, `a_volume_that_has_filled_its_disk_still_deletes_keys`, `a_database_that_has_filled_its_disk_still_deletes_rows` |
| [L81](L81-kept-files-are-not-counted.md) | A small volume needed up to 18 MiB more than its room after a crash. | fixed | `a_small_volume_stays_within_its_room_after_a_crash_before_a_removal` |
| [M50](M50-a-review-never-got-over-four-seconds.md) | Two lying hosts delay `recover` by minutes, whatever --timeout says. | fixed | seats_that_claim_a_majority_and_give_no_proof_get_only_the_timeout, crates/cli/tests/cluster/recovery/one_host.rs |
| [N03](N03-new-signed-a-name-in-use.md), the retry | A cut-off `--new` could be retried only in its own directory. | fixed (if the cell falls silent at the very last step: exit 0 with a warning, and N03 stays open for that name) | `a_directory_that_was_cut_off_has_lost` |
| [N03](N03-new-signed-a-name-in-use.md) | `--new` took for new an unbooted name that another directory had entered. | fixed | `a_name_that_another_directory_entered_is_not_new_before_its_first_boot` |
| [N03](N03-new-signed-a-name-in-use.md), a race | Two directories that had both sent an entry both got the name. | fixed | `of_two_directories_that_both_sent_an_entry_only_one_succeeds` |
| [N06](N06-one-name-in-two-unicode-forms.md), the rest | An ASCII name passed beside another directory's twin. | fixed for Greek and Cyrillic; open for mixtures and other scripts | `known_issue_so_is_one_whose_twin_has_words_of_several_scripts` |
| [N07](N07-a-claim-outranked-a-tombstone.md) | One cell's claim to a lost cell's volume was believed. | fixed | `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word` |
| [N09](N09-a-dns-outage-stopped-a-cell.md), the rest | A relay or node that started during an outage of DNS found no peer. | fixed | `nodes_and_relays_start_during_an_outage_of_the_name_server` |
| [N19](N19-a-second-launch-left-nobody-serving.md) | Two volumes of one user that were given one port both got it. | fixed | `another_volume_is_refused_the_port_before_it_claims`, `confined_services_share_a_port_only_on_one_volume`, `test_only_launches_on_one_volume_share_a_port` |
| [O60](O60-a-restarted-minority-was-called-a-majority.md) | `status` named a recovery for restarted spares, while a firewall hid the voters. | fixed | `restarted_nodes_call_for_a_recovery_only_if_the_refusing_seats_could_not_serve` |
| [Q02](Q02-a-late-pending-floor-was-raised-in-silence.md), N04, K08, K33 | A recovery carried out a withdrawn revocation, even one that its holders never saw. | fixed | `but_it_is_not_carried_out_if_it_had_been_withdrawn`, `after_any_withdrawal_a_recovery_waits_for_the_operators_choice` |
| [R83](R83-a-revoked-writer-stopped-with-no-refusal.md) | The test of a revocation could miss one ack after the receipt. | fixed, in the test | `a_host_is_revoked_under_load_and_stays_so_in_a_new_cell_and_after_a_move` |
| [S20](S20-a-resumed-node-on-a-full-disk-lost-its-baton.md) | SIGTERM to nodes with full disks halted them, and closed the cell. | fixed | `nodes_whose_disks_are_full_park_and_resume_once_there_is_room` |
| [S41](S41-a-client-missed-the-floors-of-a-mesh-directory.md) | A client with only the `floors` folder believed a machine whose revocation was pending. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [T70](T70-reconcile-took-a-view-for-a-receipt.md) | `status` and `order submit` called a revocation enforced before it held. | fixed (`status`: from level 6) | `a_view_alone_does_not_show_that_a_revocation_holds` |
| [U02](U02-the-attack-with-cloned-nodes-races-for-no-baton.md) | `park-clones` seldom raced two launches for one baton. | fixed (it caught a patched keeper 3 of 3 times) | `a_careful_program_holds_against_every_attack` |
| [V40](V40-a-seat-counted-on-a-member-that-was-gone.md) | A cell that parked while two seats were changing stayed closed if one old log was unreadable. | fixed | either_of_two_changing_seats_can_do_without_its_old_members_log, lab/sim/src/tests/parking/struck_swaps.rs |
| [V82](V82-a-nodes-memory-does-not-level-off.md) | A node's memory did not level off under steady boots. | fixed (heap holes, no leak; capped stores still fill slowly, and no run reached all caps) | `entries_of_every_size_are_kept_whole_in_a_few_blocks_that_go_with_them` |
| [V83](V83-a-parked-majority-is-lost.md) | A late `Forget` erased a voter's baton. | fixed | `a_late_order_to_forget_spares_the_baton_of_a_later_launch` |
| [V84](V84-a-test-lost-a-clone.md) | A test of clones allowed a dismissal without seeing its cause. | fixed | `five_clones_of_a_node_race_for_its_seat_and_share_one_vote` |
| [W1](W1-an-inner-release-ended-a-failed-transaction.md) | An inner `RELEASE` ended a failed transaction, and its rest was saved. | fixed | `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction`, `nor_does_that_of_the_savepoint_which_has_failed_it` |
| [W2](W2-a-backup-had-the-wrong-page-size.md) | A backup succeeded and was corrupt, unless pages had 4,096 bytes. | fixed | `an_image_is_whole_whatever_page_size_its_connection_has_last_seen` |
| [W3](W3-an-unprepared-write-began-a-transaction.md) | A write that could not be prepared left a transaction open, and later work was lost. | fixed | `a_write_that_cannot_be_prepared_begins_no_transaction`, `test_each_program_ends_as_it_does_with_sqlite3` |
| [W4](W4-a-commit-succeeded-after-a-scripts-had-failed.md) | A commit succeeded straight after a script's had failed. | fixed | `a_commit_after_a_failed_one_gives_its_error_by_whichever_way_either_comes`, `test_no_commit_succeeds_straight_after_a_failed_one` |
| [W5](W5-a-standby-trusted-an-earlier-sync.md) | A standby acked on top of files that had been copied again, and a power cut lost the volume. | fixed | `a_standbys_write_outlasts_a_power_cut_though_its_files_were_copied_again`, `each_sync_of_a_boot_rereads_all_of_a_file_whoever_has_it_locked`, `a_predecessors_repair_that_ends_during_the_boots_sync_stops_no_append` |
| [W6](W6-a-resumed-member-forgot-its-marks.md) | A resumed member forgot its marks, so a recovery took an old log for whole and lost acked writes. | fixed | `hundreds_of_seeds_with_keepers_keep_every_promise_and_reach_their_hard_states`, `audit_first_checkpoint` |
| [W7](W7-a-halt-took-silent-keepers-for-empty-ones.md) | `recover halt` exited 0, and `status` said CLOSED, of a cell whose keepers were only slow. | fixed | `a_cell_whose_keepers_are_slow_is_neither_closed_nor_halted` |
| [W8](W8-proof-check-read-no-floors.md) | `proof check --authority` believed a revoked machine's proof. | fixed | `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught`, `a_client_takes_no_mesh_directory_for_one_without_floors` |
| [W9](W9-a-check-believed-any-volume.md) | `proof check` and `attest` believed any volume by default. | fixed | `attest_gives_a_pin_only_for_the_expected_program`, `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught` |
| [W10](W10-a-stop-dropped-a-taken-request.md) | A graceful stop dropped a taken request after 10 s, and the right PIN then locked the account. | fixed | `a_stop_waits_for_each_request_that_it_has_taken_however_long_the_mesh_stalls` |
| [W11](W11-a-restored-backup-changed-its-digits.md) | A restored backup turned real numbers into other text. | fixed | `a_database_keeps_its_digits_whichever_sqlite_has_had_its_image` |
| [W12](W12-a-converter-got-other-digits.md) | A converter read an old database's 0.3 as 0.30000000000000004. | fixed | `test_a_converter_gets_the_text_that_its_database_makes_of_a_real` |
| [W13](W13-a-closure-that-closed-its-tx-committed.md) | A closure that tried to close its `tx` committed. | fixed | `a_closure_that_tries_to_close_its_tx_writes_nothing` |
| [W14](W14-an-asyncio-close-dropped-sql-calls.md) | An `asyncio` volume's `close` dropped the SQL calls in flight. | fixed | `test_a_volumes_close_waits_for_the_earlier_sql_calls` |
| [W15](W15-a-host-added-code-to-a-pack.md) | A host ran its own code in a pack. | fixed | `test_no_library_searches_a_folder_of_the_hosts` |
| [W16](W16-give-up-called-a-serving-cell-lost.md) | `cell give-up --lost` accepted a recovered cell that serves. | fixed | `a_cell_that_a_colleague_has_recovered_is_not_given_up_as_lost` |
| [W17](W17-rollout-passed-a-crashing-canary.md) | `rollout` passed a canary whose nodes all kept crashing. | fixed | `a_canary_whose_nodes_crash_together_and_resume_stops_the_rollout` |
| [W18](W18-a-rebalance-ignored-a-later-cordon-or-floor.md) | A running rebalance ignored a later cordon or floor. | fixed | `a_rebalance_stops_once_its_new_cell_is_cordoned_or_full_or_has_a_higher_floor` |
| [W19](W19-a-merge-took-damaged-files.md) | `config merge` copied in damaged files. | fixed | `a_trusted_copy_with_a_damaged_file_changes_nothing` |
| [W20](W20-a-stalled-keeper-lost-its-baton.md) | A keeper that stalled for a few seconds lost its baton. | fixed | `a_keeper_that_stalls_as_its_node_wants_the_baton_loses_nothing` |
| [W21](W21-stops-during-a-resume-filled-the-disk.md) | Stops during a resume filled the disk, so the node never started. | fixed | `a_member_resumes_on_a_disk_that_its_unfinished_resumes_have_filled` |
| [W22](W22-a-hung-owner-kept-half-the-connections.md) | After a takeover, the paused owner still got half of all new connections. | fixed | `a_hung_owner_gets_no_connection_once_its_standby_serves`, `the_newest_listener_gets_every_connection` |
| [W23](W23-datagrams-hid-a-dead-connection.md) | Datagrams hid a dead connection to a gateway, and nothing booted. | fixed | `replies_by_datagram_do_not_keep_an_agent_on_a_dead_connection` |
| [W24](W24-a-standby-held-removed-files.md) | A standby held its owner's removed files open, which filled the disk. | fixed | `a_standby_keeps_no_file_open_whose_room_its_owner_may_need`, `a_write_waits_for_the_room_of_a_removed_file_that_a_standby_is_reading` |
| [W24](W24-a-standby-held-removed-files.md), the rest | A standby that was paused within a read kept that file's room. | fixed | `a_standby_that_is_paused_within_a_read_keeps_no_room_but_a_hard_link_keeps_its_data` |
| [W25](W25-a-strict-umask-stranded-the-standby.md) | `volume promote` under a strict umask failed, and the standby then never took over. | fixed | `a_promotion_can_be_read_by_the_standbys_user_whatever_the_umask` |
| [W26](W26-a-move-to-a-lost-cell-blocked-its-source.md), the rest | A move to a lost cell kept its alert firing. | fixed | `a_move_to_a_lost_cell_can_be_ended_and_its_volume_stays_out_of_service` |
| [W27](W27-a-stuck-move-waited-for-an-unrelated-cell.md) | A stuck move waited for an unrelated cell. | fixed | `a_stuck_move_is_finished_while_an_unrelated_cell_is_down` |
| [W28](W28-a-half-installed-cell-took-volumes.md) | A half-installed cell took volumes. | fixed | `holders_may_enrol_in_copies_of_their_own` |
| [W29](W29-three-long-tests-of-the-simulator-failed.md) | A hostile leader could stop a well voter from serving, and one stalled disk could keep a seat empty for seconds. | fixed (three causes; limits unchanged) | `a_voter_whose_term_has_run_ahead_still_gets_committed_entries_from_its_peers`, `a_stalled_disk_that_its_node_does_not_report_keeps_no_seat_empty` |
| [W30](W30-a-lockout-never-ended-in-a-full-volume.md) | In a full volume, `limiter`'s lockout never ended. | fixed | `a_volume_with_no_room_for_a_timer_still_judges_the_last_attempt_and_ends_each_lockout_in_time` |
| [W31](W31-a-burst-of-callers-was-reset.md) | In a burst of 400 connections from a named caller, a third were cut. | fixed | `a_crowd_of_strangers_keeps_no_caller_out` |
| [W32](W32-a-temporary-table-locked-out-writers.md) | A write to a temporary table locked out every other writer. | fixed | `only_a_write_to_the_sealed_database_takes_its_lock` |
| [W33](W33-two-retired-cells-could-not-be-given-up-elsewhere.md) | A second workstation could not give up two retired cells. | fixed | `silent_retired_cells_are_given_up_only_after_a_directory_that_heard_them` |
| [W34](W34-a-cordon-forgot-the-limit-on-records.md) | A cordon forgot the limit on records. | fixed | `the_end_of_a_cordon_lifts_no_limit` |
| [W35](W35-a-check-refused-a-true-pack.md) | `proof check --image` and `attest --image` refused a true pack. | fixed | `a_proof_shows_and_pins_all_that_its_program_ran` |
| [W36](W36-a-stuck-log-stranded-the-standby.md) | A standby whose standard error was a full pipe never took over. | fixed | `a_standby_takes_over_though_nobody_reads_its_log` |
| [W37](W37-a-carriage-return-made-a-twin.md) | A name with a carriage return signed an empty twin. | fixed | `a_stray_line_end_or_space_makes_no_twin` |
| [W38](W38-rollout-skipped-nodes-that-were-taken-back.md) | A resumed `rollout` skipped nodes that had been taken back. | fixed | `a_node_that_restarts_after_its_cell_is_done_stops_the_rollout_and_is_done_again` |
| [W39](W39-rollout-took-an-old-keeper-for-a-new-one.md) | `rollout` took an old keeper for its successor. | fixed | `a_keeper_is_done_only_while_the_one_that_its_hook_started_runs` |
| [W40](W40-an-ended-lockout-refused-a-first-guess.md) | A lockout that had ended refused each launch's first guess. | fixed | `a_launch_knows_at_once_that_a_wait_has_ended` |
| [W41](W41-a-pack-called-a-changed-file-not-modified.md) | Django in a pack answered "not modified" for a changed file. | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [W42](W42-a-stopped-rollouts-hook-ran-beside-the-next.md) | A stopped rollout's hook ran beside the next rollout, so two seats were down. | fixed | `no_rollout_touches_a_cell_while_a_stopped_ones_hook_still_runs` |
| [W43](W43-a-reload-dropped-a-link-for-a-name-with-no-address.md) | A reload dropped a working link for a name with no address. | fixed | `a_name_with_no_address_displaces_nothing_and_holds_up_no_other_change` |
| [W45](W45-a-pack-dropped-an-empty-folder.md) | A pack dropped an empty folder. | fixed | `test_a_pack_has_its_empty_folders_and_the_usual_builtins` |
| [W46](W46-a-pack-had-no-exit.md) | A packed program had no `exit`. | fixed | `test_a_pack_has_its_empty_folders_and_the_usual_builtins` |
| [W47](W47-a-draft-outlived-a-returned-seat.md) | `recover` kept a draft though a returned seat showed its logs to be old, and a deleted key signed again. | fixed | `a_seat_that_returns_and_shows_the_plans_logs_old_stops_that_plan` |
| [W48](W48-a-draft-outlived-a-mounted-disk.md) | The same loss, when a seat's true disk was mounted after the draft. | fixed | `a_plan_is_drafted_again_when_a_seat_that_offered_nothing_has_its_disk_back` |
| [W49](W49-backups-outvoted-damaged-logs.md) | Old backups beside damaged logs made a lossy plan with no `--accept-damage`. | fixed | `logs_of_replaced_voters_vouch_for_no_later_log` |
| [W50](W50-a-crash-let-a-node-ack-beside-its-old-log.md) | A node that crashed during a change of disks resumed, and acked beside its old log. | fixed | `a_node_that_crashes_beside_its_old_log_ends_its_member` |
| [W51](W51-a-repeated-sqlalchemy-closure-saved-half.md) | A repeated SQLAlchemy closure saved the debit without the payment. | fixed | `test_sqlalchemy` |
| [W52](W52-djangos-executemany-saved-the-last-row.md) | Django's `executemany` saved a generator's last row every time. | fixed | `test_django` |
| [W53](W53-an-asyncio-write-saved-later-bytes.md) | An acked `asyncio` SQL write saved a buffer's later bytes. | fixed | `test_a_call_saves_the_values_that_it_was_given` |
| [W54](W54-an-asyncio-deletion-ran-late.md) | An `asyncio` `delete_database` ran only when awaited, and erased a later commit. | fixed | `test_a_deletion_of_a_database_has_its_place_among_the_calls`, `test_no_call_overtakes_the_end_of_its_volume` |
| [W55](W55-an-edited-image-passed-for-checked.md) | A copy that was edited in memory came back with a wrong index. | fixed | `an_image_that_was_edited_under_its_stamp_has_its_indexes_checked` |
| [W56](W56-a-busy-immediate-write-left-a-transaction.md) | A busy write under `IMMEDIATE` left a transaction open. | fixed | `a_busy_write_leaves_open_only_a_deferred_transaction_whose_queries_take_no_lock`, `test_a_busy_write_leaves_open_only_a_deferred_transaction` |
| [W57](W57-executemany-from-its-own-cursor-copied-nothing.md) | `executemany` from its own cursor succeeded, and copied nothing. | fixed | `test_executemany_takes_the_rows_of_its_own_cursor` |
| [W58](W58-sqlalchemy-saved-what-was-rolled-back.md) | Under `autocommit=False` with no isolation level, SQLAlchemy saved what was rolled back. | fixed | `test_sqlalchemy_rolls_back_under_autocommit_false_at_any_isolation_level` |
| [W59](W59-an-asyncio-error-in-doubt-had-no-cause.md) | An `asyncio` `executemany` in doubt passed for SQLite's own error. | fixed | `test_a_failure_of_the_volume_is_sqlite3s_error_with_the_true_flags` |
| [W60](W60-order-submit-exited-2-and-carried-the-order-out.md) | `order submit` exited 2, and had carried the order out. | fixed | `on_a_machines_copy_an_order_succeeds_or_is_not_sent` |
| [W61](W61-an-agent-panicked-after-a-reload.md) | An agent panicked after its gateways changed. | fixed | `an_agent_serves_on_through_any_changes_to_its_gateways_and_nodes` |
| [W62](W62-another-user-hung-the-keeper.md) | Any local user could hang a keeper. | fixed | `another_users_call_is_refused_though_it_carries_a_socket_that_never_closes` |
| [W63](W63-a-node-said-that-it-could-park-too-soon.md) | A node said that it could park before it could. | fixed | `a_node_does_not_say_that_it_can_park_while_its_log_would_not_let_it` |
| [W64](W64-a-node-with-a-hung-disk-could-not-be-restarted.md) | A node whose disk hung could not be stopped, or started on another. | fixed | `a_node_whose_process_cannot_end_leaves_its_ports_to_one_on_another_disk` |
| [W65](W65-one-slow-clock-kept-accounts-locked.md) | One slow clock among three time servers kept accounts locked. | fixed | `a_slow_clock_is_outvoted_by_a_far_server` |
| [W66](W66-a-dead-name-server-held-up-the-time.md) | A dead name server held up every time server. | fixed | `a_query_of_the_time_needs_no_name_server_that_it_can_do_without` |
| [W67](W67-a-stuck-log-stopped-the-clock.md) | With a full pipe for standard error, a short outage of time stopped every lockout from ending. | fixed | `a_standby_takes_over_though_nobody_reads_its_log` |
| [W68](W68-a-caller-that-read-nothing-kept-its-place.md) | A caller that stopped reading kept its place in the HTTPS server for ever. | fixed | `a_caller_that_reads_no_answer_loses_its_connection` |
| [W69](W69-a-forked-worker-kept-the-standby-waiting.md) | A forked worker kept the standby waiting after its owner's `close`. | fixed | `the_lock_goes_with_the_mark_though_a_child_of_fork_has_the_file_open` |
| [W70](W70-a-long-pattern-overflowed-the-stack.md) | A long `LIKE` pattern overflowed the stack of the sample `sql`. | fixed | `the_longest_pattern_that_sqlite_takes_is_answered` |
| [W71](W71-a-load-filled-its-own-backlog.md) | A large load filled its own backlog, failed, and kept its room. | fixed | `a_load_waits_for_a_slow_disk_before_it_has_filled_the_backlog` |
| [W72](W72-freed-pages-counted-when-used-again.md) | A large backup could not be restored after its rows were deleted. | fixed | `freed_pages_that_are_used_again_do_not_count_and_nobody_sees_them_before_the_commit` |
| [W73](W73-a-survivor-ended-new-boots.md) | A node that outlived a recovery ended a quarter of new boots. | fixed | `a_welcome_by_a_node_that_has_outlived_a_recovery_only_delays_a_boot` |
| [W74](W74-a-busy-timeout-became-zero.md) | A busy timeout with a decimal point waited for nothing. | fixed | `a_busy_timeout_is_the_number_that_its_pragma_shows` |
| [W75](W75-tiny-chunks-took-much-memory.md) | A body in tiny chunks took 33 times its size in memory. | fixed | `a_body_in_tiny_chunks_takes_little_more_memory_than_its_size` |
| [W76](W76-a-refused-head-had-no-json.md) | A request whose head was refused got no error in JSON. | fixed | `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` |
| [W77](W77-a-stall-of-every-disk-caused-an-election.md) | A short stall of the whole network could cause an election. | fixed | `a_short_stall_that_ends_last_on_the_leaders_links_causes_no_election` |
| [X01](X01-a-recovery-nodes-end-overtook-the-baton.md) | A recovery node's order to end overtook the baton, so the old cell resumed beside its successor. | fixed | `a_recovery_node_ends_a_member_that_parks_while_it_starts` |
| [X20](X20-an-interrupted-call-kept-some-rows.md) | An interrupted `execute_many` kept some rows, with neither flag. | fixed | `an_interrupt_between_the_writes_of_one_call_rolls_back_the_earlier_ones` |
| [X21](X21-pythons-attempt-was-not-in-doubt.md) | Python's `Lockout.attempt` spent an attempt, and failed not in doubt. | fixed | `test_a_failure_of_the_volume_while_a_guess_is_judged_is_in_doubt` |
| [X22](X22-a-standby-overtook-a-launch-that-had-fenced.md) | A standby took the volume from a launch that had just fenced the owner, and that launch failed. | fixed | `the_end_of_a_fenced_owner_leaves_its_timeout_to_the_launch_that_fenced` |
| [X23](X23-a-refused-savepoints-clean-up-ended-the-outer-transaction.md) | From C, a refused savepoint's clean-up ended the outer transaction. | fixed | `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction` |
| [X24](X24-a-crash-left-a-lockout-unstarted.md) | A crash after `limiter`'s last charge left a lockout that no launch started. | fixed | `the_write_that_spends_the_last_attempt_starts_the_lockout` |
| [X25](X25-a-killed-boot-needed-room-for-a-copy.md) | One kill during a boot stopped every later write, on a disk with no room for a second copy of the largest file. | fixed | `files_that_a_killed_boot_left_in_doubt_need_no_room_for_a_copy` |
| [X40](X40-a-waiver-went-on-from-a-lossy-successor.md) | `recover --waiver` went on from an abandoned successor that lacked acked writes. | fixed | `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes` |
| [X41](X41-a-recovery-left-out-a-revocation-for-every-cell.md) | A recovery left out a revocation that was pending for every cell. | fixed | `a_recovery_has_a_revocation_that_was_submitted_to_another_cell` |
| [X42](X42-a-revocation-was-noted-only-in-a-machines-copy.md) | A revocation submitted from a machine's copy never reached the mesh directory. | fixed | the same |
| [X43](X43-a-lost-orders-receipt-blocked-recoveries.md) | A merged receipt for an order that a recovery had lost blocked every later recovery. | fixed | `the_receipt_for_an_order_that_a_recovery_lost_blocks_no_later_recovery` |
| [X44](X44-recover-all-passed-over-a-cell.md) | `recover --all` exited 0 from a directory that lacked a closed cell. | fixed | `all_cells_are_not_called_recovered_from_a_directory_that_lacks_one` |
| [X45](X45-a-recovery-node-missed-its-keeper.md) | A recovery node missed its keeper, the old cell resumed, and the next recovery lost its later writes. | fixed | `a_recovery_node_in_another_directory_still_ends_its_seats_parked_member` |
| [X46](X46-one-confirmation-chose-a-lossy-successor.md) | One holder's confirmation did the same. | fixed | `nor_does_one_holders_confirmation_choose_it` |
| [X47](X47-a-draft-outlived-its-seats.md) | `recover` never asked a seat that was listed after its draft. | fixed | `a_seat_that_is_listed_after_the_draft_is_asked_too` |
| [X48](X48-a-draft-outlived-a-deleted-revocation.md) | `recover` carried out a pending revocation whose file had been deleted after the draft. | fixed | `the_guide_drops_a_draft_once_its_pending_revocation_has_been_deleted` |
| [X49](X49-a-majority-below-the-node-floor-served-on.md) | A node floor was accepted though a majority ran below it, one of them paused. | fixed | `a_voter_that_is_down_counts_against_a_floor_and_a_spare_does_not` |
| [X60](X60-a-scripts-syntax-error-ended-the-instance.md) | A syntax error in a script's last pragma ended the instance. | fixed | `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused` |
| [X61](X61-short-launches-never-stamped-a-second-rule.md) | Short launches never stamped a second rule's spends. | fixed | `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too` |
| [X62](X62-a-later-rule-refused-its-first-call.md) | A rule that was made later refused its first call. | fixed | `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too` |
| [X63](X63-an-older-launch-gave-a-later-date.md) | Beside the old release, a new pack still answered "not modified". | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [X64](X64-a-packed-file-seemed-outdated.md) | A packed file seemed older than its source. | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [X70](X70-a-node-resumed-on-an-empty-disk.md) | A waiting node resumed on a new, empty disk, and acked beside its old log. | fixed | `a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members` |
| [X71](X71-a-killed-hooks-command-ran-beside-the-next-rollout.md) | A killed hook's command ran on beside the next rollout. | fixed | nor_if_that_command_has_an_input_of_its_own, crates/cli/tests/cluster/placement/rolling.rs |
| [X72](X72-a-node-parked-with-a-deleted-log.md) | A node parked with a log that had just been deleted (caused by the fix of S20). | fixed | `a_check_finds_deleted_segments_whether_or_not_the_disk_has_failed` |
| [X73](X73-a-keeper-of-0.5-still-loses-its-baton.md) | A stalled keeper of 0.5 still loses its baton if its node is stopped. | fixed once the keepers are restarted (no node can mend it) | as W20 |
| [X80](X80-one-lost-floor-locked-other-keys-out.md) | One offline floor that lost its number locked every weaker key out. | fixed | `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order` |
| [X81](X81-a-refused-twin-took-every-number.md) | A leaked key took every number by giving the same order first. | fixed | `a_key_cannot_put_off_its_retirement_by_giving_that_order_first` |
| [X82](X82-an-old-redirect-bore-out-a-claim.md) | An old redirect bore out a claim to a lost cell's volume. | fixed | `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word` |
| [X83](X83-a-program-of-0.5-took-a-lost-record-for-a-new-volume.md) | A program of 0.5 took a lost record for a new volume. | fixed | `a_session_bars_a_tagged_name_only_until_the_cells_state_does` |
| [X84](X84-a-half-installed-cell-took-volumes-from-a-cell-of-0.5.md) | A half-installed cell took volumes from a cell of 0.5. | fixed | `holders_may_enrol_in_copies_of_their_own` |
| [X85](X85-submit-called-a-pending-revocation-not-pending.md) | `order submit` called a pending revocation not pending. | fixed | `no_host_hides_that_a_revocation_is_only_pending` |
| [X86](X86-order-submit-moved-a-program-under-a-later-floor.md) | `order submit` moved a program under a floor that rose during its question. | fixed | `a_submitted_move_stops_at_a_floor_that_rose_during_its_question` |
| [X87](X87-an-old-cordons-note-lifted-a-later-limit.md) | An old cordon's note lifted a later limit. | fixed | `the_end_of_a_cordon_lifts_no_limit` |
| [X88](X88-a-host-made-status-call-a-revocation-enforced.md) | A host made `status` call a revocation enforced. | fixed | `no_host_hides_that_a_revocation_is_only_pending` |
| [X90](X90-a-slow-returned-seat-was-passed-over.md) | A returned seat that answered half a second late was passed over, and a deleted key signed. | fixed | `so_does_one_that_answers_slowly_and_then_goes_away_again` |
| [X91](X91-a-plain-draft-got-past-the-waivers-guard.md) | One plain draft let a waiver go on from the lossy successor again. | fixed | `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes` |
| [X92](X92-a-lost-orders-receipt-hid-the-successors.md) | A lost order's receipt kept the successor's out of a merge, and a retired volume came back. | fixed | `nor_does_it_keep_out_the_successors_receipt_of_the_same_number` |
| [X93](X93-a-disproved-plan-was-carried-out.md) | A plan that a returned seat had disproved was carried out once that seat restarted. | fixed | the same test |
| [X94](X94-a-withdrawal-dropped-a-wanted-revocation.md) | Withdrawing another order dropped a wanted revocation. | fixed | `a_withdrawal_drops_no_revocation` |
| [X95](X95-a-withdrawn-revocation-was-called-gone-and-carried-out.md) | A withdrawn revocation was called gone, and a recovery carried it out. | fixed | `after_any_withdrawal_a_recovery_waits_for_the_operators_choice` |
| [X96](X96-a-deleted-revocation-stayed-in-the-clients-floors.md) | A revocation that was taken back stayed in the clients' floors. | fixed | `the_clients_floors_lose_a_revocation_once_its_file_is_deleted` |
| [X97](X97-a-halt-missed-keepers-of-another-directory.md) | `recover halt` exited 0 beside keepers of another data directory. | fixed | `nodes_that_are_started_in_other_directories_than_their_keepers_are_not_called_empty` |
| [X98](X98-a-mistaken-floor-hid-a-merged-one.md) | A mistaken pending floor hid a colleague's lower one from a merge. | fixed | `a_higher_floor_that_is_only_pending_hides_none_of_the_copys` |
| [X100](X100-a-bare-boot-did-not-sync-the-record-of-gaps.md) | A bare boot never synced the record of gaps, and a power cut lost a volume that had just been moved. | fixed | `test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh` |
| [X101](X101-a-bare-owner-missed-cp-a.md) | A bare owner acked on top of closed files that `cp -a` had written again. | fixed | `nothing_is_acked_after_damage_to_the_middle_of_a_closed_file` |
| [X103](X103-a-hard-link-ended-an-owner-with-no-descriptor.md) | After a backup by hard links, a write ended an owner that had no descriptor to spare. | fixed | `an_append_needs_no_descriptor_even_after_a_backup_by_hard_links` |
| [X104](X104-current-floors-lacked-a-pending-revocation.md) | A client with a current copy of `floors` still believed a machine whose revocation was pending. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [X110](X110-staged-writes-got-an-old-commits-error.md) | Under `autocommit=False`, one failed commit failed every later transaction that only staged. | fixed | `a_commit_of_newly_staged_writes_is_no_retry` |
| [X111](X111-a-refused-release-counted.md) | A refused `RELEASE` counted, so its clean-up ended the outer transaction. | fixed | `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` |
| [X112](X112-readers-waited-beside-an-index-with-duplicates.md) | Beside an old index with duplicates, readers waited for the write lock. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` |
| [X114](X114-queries-still-trusted-old-indexes.md) | Queries still trusted an old index in two ways. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it`, `a_connection_that_lacks_an_old_indexs_function_does_not_search_by_its_other_terms` |
| [X115](X115-duplicates-that-release-0.5-left-were-not-found.md) | A `UNIQUE` index that release 0.5 had mended was never checked for duplicates. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` |
| [X116](X116-rolled-back-rows-stayed-on-free-pages.md) | Rows that were rolled back to a savepoint stayed on free pages. | fixed | `rows_that_were_rolled_back_to_a_savepoint_are_not_left_on_free_pages` |
| [X120](X120-a-retry-of-new-signed-a-volume-in-use.md) | A retry of `--new` signed a volume that was in use. | fixed | `a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry` |
| [X121](X121-a-bystanders-key-was-locked-out.md) | A key that had taken no number from another was locked out after one order. | fixed | `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order` |
| [X122](X122-a-limited-keys-lost-volume-was-called-new.md) | A limited key's lost volume was called new. | fixed | `a_limited_keys_program_compares_its_disk_once_the_cell_awaits_entries` |
| [X123](X123-a-slow-lookup-failed-the-first-query.md) | With a slow name server, each launch's first query of the time failed. | fixed | `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs` |
| [X124](X124-new-refused-a-name-that-it-had-created.md) | `--new` refused a name that it had itself created. | fixed | `two_jobs_in_one_directory_may_share_a_name` |
| [X125](X125-a-relay-lost-sight-of-a-replaced-directory.md) | A relay whose directory was replaced loaded a half-copied config. | fixed | `a_cell_is_added_and_taken_away` |
| [X130](X130-status-wiped-a-pending-revocation.md) | `status` wiped a pending revocation from a new copy of `floors` in an older mesh directory. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [X131](X131-a-stuck-output-kept-a-service-from-serving.md) | An HTTPS standby whose standard output was stuck claimed the volume, and never served. | fixed | `a_successor_serves_though_nobody_reads_its_output` |
| [X132](X132-a-strangers-headers-took-much-memory.md) | A stranger's head of empty headers took 25 times its size in memory. | fixed | `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` |
| [X132](X132-a-strangers-headers-took-much-memory.md), W76, the rest | A caller's empty headers took much memory; a bad head after HTTP/1.0 got no JSON. | fixed | `a_callers_empty_headers_take_little_memory`, `a_bad_head_after_a_request_in_http_1_0_is_told_why` |
| [X133](X133-a-mixed-deletion-waited-for-a-checkpoint.md) | While no checkpoint fitted, a deletion still failed if it named an absent key or left a tombstone. | fixed | `keys_can_be_deleted_while_no_checkpoint_fits` |
| [X134](X134-a-repair-in-place-filled-holes.md) | A file in doubt that had a hole could not be repaired on a disk with little room. | fixed | `a_file_in_doubt_needs_no_room_for_its_holes` |
| [X135](X135-touch-ends-an-owner-of-a-huge-file.md) | `touch` on an earlier launch's huge or open file ended a bare owner, and damage that kept its date went unseen. | fixed | `an_owner_goes_on_when_an_earlier_launchs_huge_file_is_touched` |
| [X136](X136-a-hung-owner-on-a-narrower-address.md) | A hung owner kept every connection from a successor on a wider address. | fixed for HTTPS and `listen_all`; tried without success for a program with one socket | `a_hung_owner_gets_no_connection_from_a_standby_on_a_wider_address`, `known_issue_a_newer_listener_on_a_wider_address` |
| [X140](X140-a-waiver-gave-up-a-successor-that-served.md) | `recover --waiver` gave up a successor that had served. | fixed | `a_waiver_does_not_give_up_a_successor_that_has_served` |
| [X141](X141-an-older-log-stopped-a-lossless-successor.md) | A returned seat's older log was said to hold more than a lossless successor. | fixed | `an_older_log_that_returns_does_not_stop_a_successor_that_lacks_nothing` |
| [X142](X142-a-refused-successor-was-adopted.md) | A first `recover` with nodes down goes on from a successor that lacks writes. | fixed | a_first_run_with_the_nodes_down_does_not_go_on_from_a_confirmed_successor, crates/cli/tests/cluster/recovery/late_logs.rs |
| [X143](X143-a-new-draft-voided-an-objection.md) | A new draft of a disproved plan voided the objection to it. | fixed | `a_seat_that_has_stopped_a_plan_stops_the_next_if_its_disk_is_gone_again` |
| [X144](X144-another-cells-recovery-passed-a-withdrawal.md) | Another cell's recovery carried out a withdrawn revocation. | fixed | `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell` |
| [X145](X145-a-draft-outlived-a-merged-withdrawal.md) | A saved draft carried out a revocation whose withdrawal had been merged. | fixed | `and_in_one_that_merges_the_withdrawal_after_its_draft` |
| [X146](X146-boots-hang-beside-two-survivors.md) | Beside two nodes that had outlived a recovery, some boots hung until their timeout. | fixed | `a_boot_that_has_seen_the_successors_activation_takes_no_further_welcome_from_a_survivor`, `nodes_that_have_outlived_a_recovery_get_no_hello_while_the_successor_serves` |
| [X150](X150-a-replaced-node-on-a-hung-disk-kept-its-ports.md) | A node that a spare had replaced kept its ports while its disk hung. | fixed | none in the project (needs a frozen file system) |
| [X151](X151-a-keeper-that-stops-beside-a-hung-disk-blocks-the-next.md) | A keeper that was stopped beside a hung disk never ended. | fixed | a_keeper_that_is_stopped_beside_a_hung_disk_makes_way_for_the_next, crates/cli/tests/cluster/parking/disks.rs (root, fsfreeze) |
| [X152](X152-a-node-resumed-on-a-copy-beside-its-old-log.md) | A waiting node resumed on a copy of its log, and acked beside the old one. | fixed | `a_waiting_launch_that_resumes_on_a_copy_deletes_the_log_on_the_disk_that_it_left` |
| [X153](X153-a-stall-of-every-disk-can-end-in-an-election.md) | A stall of every disk could cause an election as it ended. | fixed | `a_stall_of_every_disk_keeps_a_leader_whose_disk_comes_back_last` |
| [X160](X160-deleting-a-duplicate-corrupted-its-index.md) | Deleting one of two rows that share a key in a mended index corrupted it. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X161](X161-a-release-that-the-mesh-failed-counted.md) | An inner `RELEASE` that the mesh had failed counted, so its retry ended the outer transaction. | fixed | `no_release_ends_a_failed_transaction_that_has_nested_its_name` |
| [X162](X162-a-reader-hid-duplicates-during-the-mending.md) | A reader that connected during the mending marked an index as free of duplicates. | fixed | `a_reader_that_connects_during_the_mending_does_not_hide_its_duplicates` |
| [X163](X163-a-rename-brought-back-an-avoided-index.md) | Renaming a table brought back its avoided index. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X164](X164-readers-wait-beside-an-index-whose-function-fails.md) | Beside an index whose function keeps failing, a reader waits for the lock. | fixed | a_reader_waits_for_no_writer_beside_an_index_whose_function_keeps_failing, crates/sqlite/tests/sealed/other_versions.rs |
| [X165](X165-a-mended-database-stopped-deferring-keys.md) | A database that was once mended switched `defer_foreign_keys` off. | fixed | `a_look_at_a_mended_database_leaves_foreign_keys_deferred` |
| [X166](X166-a-release-that-a-script-skipped-counted.md) | A `RELEASE` that a failed script had skipped counted, so a clean-up ended the outer transaction. | fixed | `no_release_ends_a_failed_transaction_that_has_nested_its_name` |
| [X167](X167-a-long-name-failed-a-loads-commit.md) | In a database with a very long name, a load that also freed pages failed at its commit. | fixed | `the_keys_of_a_long_name_do_not_fail_a_load_that_rewrites_its_rows` |
| [X170](X170-queries-of-the-time-kept-each-other-open.md) | While two names failed to resolve, queries of the time kept each other open. | fixed | `a_query_of_the_time_waits_for_no_other_lookup` |
| [X171](X171-a-lockout-waited-for-a-needless-lookup.md) | After a lost datagram, a lockout waited for a lookup that the quorum did not need. | fixed | `a_query_of_the_time_waits_for_no_other_lookup` |
| [X172](X172-orders-round-a-lost-number-locked-a-key-out.md) | A key with an order on each side of a lost number was locked out. | fixed | `a_key_with_orders_on_both_sides_of_a_lost_number_is_not_held_back` |
| [X173](X173-a-recopied-directory-loads-half-a-config.md) | A relay loads half a config from a new directory. | fixed if the relay owns the file or is root; open (no test: it needs two users) under the shipped units if root owns it | `a_copy_that_stalls_in_a_new_directory_is_at_work` |
| [X174](X174-a-second-panic-excuses-a-crash.md) | In bench, a panic that killed nothing excuses a real crash. | fixed (209b19ae) | a_node_that_is_told_twice_to_panic_excuses_only_one_crash, lab/bench/src/mesh/usage.rs |
| [X190](X190-the-order-of-constraints-hid-a-generated-column.md) | With `UNIQUE` before `NOT NULL` or `AS`, deleting a duplicate still corrupted a mended index. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X191](X191-a-reused-savepoint-needs-a-rollback.md) | A failed outermost RELEASE needs a ROLLBACK after an inner savepoint of that name has finished. | fixed | an_inner_savepoint_that_was_released_in_time_lets_the_outermost_end_a_failed_transaction, same file |
| [X192](X192-advice-that-could-not-be-followed.md) | The manual said to correct rows that cannot be changed. | fixed | None, since only the manual changed |
| [X193](X193-a-refusal-named-the-wrong-cell.md) | A recovery's refusal named the wrong cell. | fixed | `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell` |
| [X194](X194-a-slow-lookup-beside-a-dead-server.md) | With one time server down, a slow lookup of another failed each launch's first query. | fixed | `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs` |
| [X195](X195-sound-indexes-are-avoided-too.md), the rest | Beside a UNIQUE generated column with duplicates, sound ones are scanned. | fixed | so_is_one_beside_another_such_column_that_has_duplicates, crates/sqlite/tests/sealed/other_versions.rs |
| [X196](X196-a-repeated-release-in-a-pipe-saved-half.md) | In the sample `sql`, a repeated inner `RELEASE` saved half a transaction. | fixed | `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` |
| [X200](X200-a-waiver-went-back-and-forth.md) | `recover --waiver` went back and forth between two identities for ever. | fixed | `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good` |
| [X201](X201-apply-carries-out-a-deleted-revocation.md) | `recover apply` carries out a withdrawn revocation whose file is deleted. | fixed | and_in_one_that_merges_the_withdrawal_after_its_draft, crates/cli/tests/cluster/recovery/spent_orders.rs |
| [X202](X202-a-doubt-stays-on-file.md) | A doubt of a successor stays on file though nothing is lost. | fixed | no_course_drops_a_write_that_was_on_offer_or_doubts_a_sound_successor, crates/succession/tests/unfinished_model/mod.rs |
| [X203](X203-a-waiver-went-back-to-less.md) | `recover --waiver` gave up a lossless successor for old logs that held less. | fixed | `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good` |
| [X210](X210-a-repeated-write-and-release-save-half.md) | In the sample `sql`, a repeated write and inner RELEASE save half a transaction. | fixed | a_repeated_inner_step_lets_no_later_write_commit, crates/sqlite/tests/sealed/transactions.rs; and the seeded stories.rs |
| [X230](X230-the-tools-counted-the-foundings-voters.md) | After `order voters`, status and recover misjudge a parked cell. | fixed | two_parked_voters_are_no_majority_of_a_cell_that_has_grown, crates/cli/tests/cluster/parking/recoveries.rs |
| [X231](X231-a-halt-believed-a-stale-count-of-voters.md) | A halt exits 0 on a stale survivor's count of voters. | fixed | one_survivors_count_of_five_voters_does_not_make_two_silent_seats_a_minority, crates/cli/tests/cluster/recovery/halts.rs |
| [X232](X232-a-member-parked-on-a-full-disk-showed-as-down.md) | A seat that was parked on a full disk showed as down, and recover did not refuse. | fixed | members_that_wait_for_room_are_shown_as_parked_and_are_not_recovered, crates/cli/tests/cluster/parking/disks.rs |
| [X233](X233-a-restart-forgot-the-disk-that-a-waiting-node-had-left.md) | A restart made a waiting node forget the disk that it had left, so it acked beside its old log. | fixed | so_does_a_later_launch_on_that_copy, crates/cli/tests/cluster/parking/disks.rs |
| [X234](X234-a-replaced-voter-was-counted.md) | `recover` counts a replaced voter. | fixed | a_voter_that_was_replaced_unawares_makes_no_majority_with_a_parked_one, crates/cli/tests/cluster/parking/recoveries.rs |
| [X235](X235-a-halt-excused-a-node-that-had-just-joined.md) | A halt exits 0 though a node that had just joined refused it. | fixed | a_node_that_joins_between_its_status_and_the_order_is_not_called_empty, crates/cli/tests/cluster/recovery/halts.rs |
| [X240](X240-django-6s-bulk-calls-failed-in-a-closure.md) | Django 6's bulk calls failed inside `transact`. | fixed | `test_djangos_bulk_calls_work_in_a_closure_though_it_would_ask_for_a_limit` |
| [X241](X241-a-hooks-failure-said-that-nothing-was-saved.md) | A commit hook's failure said that nothing was saved. | fixed | `test_a_hook_that_fails_after_the_commit_does_not_say_that_nothing_was_saved` |
| [X242](X242-a-stall-ended-sqlalchemys-autocommit.md) | After a stall, writes on a SQLAlchemy `AUTOCOMMIT` engine succeeded and were not saved. | fixed | `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh` |
| [X243](X243-a-stall-emptied-sqlalchemys-pool.md) | With SQLAlchemy 2.0, a stall emptied the pool for good. | fixed | `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh` |
| [X244](X244-sqlalchemy-hid-a-doubt.md) | After a takeover, SQLAlchemy reported a saved write as not in doubt. | fixed | `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh` |
| [X245](X245-a-stall-in-a-migration-left-foreign-keys-off.md) | A stall during Django's `migrate` left foreign keys off, or the connection stuck. | fixed | `test_django_is_as_before_once_an_outage_has_failed_a_migration` |
| [X246](X246-after-a-busy-migration-nothing-was-saved.md) | After `migrate` had met a busy lock, that thread's writes succeeded and none was saved. | fixed | `test_so_it_is_once_a_lock_has_failed_one` |
| [X247](X247-a-stall-turned-djangos-json-off.md) | A stall or a busy lock turned Django's JSON support off. | fixed | `test_django_takes_no_lock_for_a_lack_of_json` |
| [X248](X248-a-closures-script-kept-foreign-keys-on.md) | A closure's script cannot turn foreign keys off, and deletes rows. | fixed (asyncio's page_size too) | a_script_that_counts_on_turning_foreign_keys_off_is_refused_in_a_closure, crates/sqlite/tests/sealed/closures.rs |
| [X249](X249-restore-took-a-cut-image.md) | `restore` takes a cut image, and ignores query_only. | fixed (serializing an empty database still takes the lock, as SQLite's own routine does) | an_image_that_lacks_a_few_bytes_is_refused, crates/sqlite/tests/sealed/backups.rs |
| [X250](X250-an-install-carried-out-a-withdrawn-revocation.md) | The second `cell install`, and `machine enrol`, carried out a withdrawn order. | fixed | `no_later_install_or_enrolment_carries_out_a_withdrawn_order` |
| [X251](X251-give-up-forgot-a-withdrawal.md) | `cell give-up` forgot a withdrawal, and the next cell inherited the revocation. | fixed | `a_new_cell_waits_at_a_revocation_that_was_withdrawn_in_a_given_up_one` |
| [X252](X252-a-rollout-passed-over-a-cell.md) | rollout exited 0 from a directory that lacked a cell. | fixed | all_cells_are_not_called_recovered_from_a_directory_that_lacks_one, crates/cli/tests/cluster/recovery/bundles.rs |
| [X253](X253-a-lone-cells-revocation-missed-a-merged-cell.md), the rest | A revocation that 0.5 left pending missed a merged cell. | fixed (0.5's pending `--all-cells` floor stays one cell's: nothing on file tells it from a plain one) | `a_revocation_that_release_0_5_left_pending` |
| [X253](X253-a-lone-cells-revocation-missed-a-merged-cell.md) | A lone cell's pending revocation never reached a cell that was merged in. | fixed | `a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later` |
| [X260](X260-a-narrow-rows-deletion-was-refused.md) | On a nearly full disk, the deletion of a narrow row was refused. | fixed | `so_does_one_that_updates_have_filled_and_whose_rows_are_narrow` |
| [X261](X261-a-small-volume-spent-the-room-for-deletions.md) | A small volume spent the room for deletions on puts. | fixed | `only_a_deletion_is_acked_on_a_disk_that_is_nearly_full` |
| [X262](X262-roots-blocks-counted-as-full.md) | A program of root's failed its writes, though it could use ext4's reserved blocks. | fixed | `root_may_use_the_blocks_that_ext4_keeps_for_it` |
| [X263](X263-updates-took-the-room-for-deletions.md) | SQL updates used up the room for deletions. | fixed | `so_does_one_that_updates_have_filled_and_whose_rows_are_narrow` |
| [X264](X264-xfs-preallocation-counted-as-full.md) | On XFS, the room for deletions ended a program that had three times its data. | fixed | `root_may_use_the_blocks_that_ext4_keeps_for_it` |
| [X266](X266-a-plain-commits-hook-said-rolled-back.md) | A hook of SQLAlchemy's plain `commit` still failed as `rolled_back`. | fixed | `test_a_hook_that_fails_after_the_commit_does_not_say_that_nothing_was_saved` |
| [X267](X267-a-hung-owner-kept-its-files-room.md) | A hung owner kept the room of removed files, and its successors failed with `io`. | fixed | `a_hung_owner_keeps_no_room_of_the_files_that_its_successor_removes` |
| [X270](X270-a-supervisor-of-0-5-starts-no-second-launch.md) | Under supervisors of 0.5, a cell of five could stay closed where 0.5 opened. | fixed | two_changing_seats_outlive_a_lost_voter_whichever_supervisors_are_of_0_5, lab/sim/src/tests/parking/struck_swaps.rs |
| [X271](X271-status-said-resuming-while-the-second-launch-lacked-its-log.md) | status said "is resuming" while the second launch lacked its log. | fixed | status_says_what_a_seat_lacks_that_was_restarted_on_an_empty_disk, crates/cli/tests/cluster/parking/second_launches.rs |
| [X280](X280-the-only-copy-in-a-successor-was-passed-over.md) | `recover` passes over a half confirmed successor that alone has a write. | fixed | an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over, crates/cli/tests/cluster/recovery/late_logs.rs |
| [X281](X281-a-later-draft-filed-no-objection.md) | A log that only a later draft has read does not stop a lossy successor. | fixed | a_log_that_only_a_later_draft_has_seen_still_stops_a_successor, same file |
| [X282](X282-going-on-carried-out-a-withdrawn-revocation.md) | Going on from a successor carries out its withdrawn revocation. | fixed | and_in_one_that_merges_it_before_the_confirmation, crates/cli/tests/cluster/recovery/spent_orders.rs |
| [X283](X283-a-stall-at-a-migrations-commit-broke-migrate.md) | A stall at a migration's commit made Django's `migrate` fail at every later launch. | fixed | `test_a_migration_and_its_record_are_one_commit` |
| [X284](X284-a-stall-left-constraint-checks-off.md) | A stall as Django entered `constraint_checks_disabled` left foreign keys off. | fixed | `test_django_is_as_before_once_an_outage_has_failed_a_migration` |
| [X285](X285-a-pipes-inner-release-did-not-count.md) | In a pipe, a released inner savepoint still needs a ROLLBACK. | fixed | an_inner_release_in_a_pipe_counts_unless_the_gate_fails_it, crates/sqlite/tests/sealed/transactions.rs |
| [X286](X286-a-panic-that-a-kill-overtook.md) | In `bench`, a panic that a kill overtook excused a real crash. | fixed | `a_panic_that_a_kill_overtakes_excuses_no_crash` |
| [X290](X290-a-lone-cells-floor-missed-a-merged-cell.md) | A lone cell's pending floor for all cells missed a merged cell. | fixed | `a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later` |
| [X291](X291-a-second-workstation-forgot-a-withdrawal.md) | A second workstation forgot a withdrawal at a give-up. | fixed (its script now stops, exit 2, at `cell propose`'s refusal) | `a_new_cell_waits_at_a_revocation_that_was_withdrawn_in_a_given_up_one` |
| [X292](X292-machine-enrol-refused-an-enforced-floor.md), the rest | With several cells, a merge made `machine enrol` refuse an enforced floor. | fixed | `no_merge_widens_an_order_or_calls_an_enforced_one_withdrawn` |
| [X293](X293-a-cached-address-displaced-a-link.md) | A cached address displaced a relay's working link. | fixed | `an_address_on_file_displaces_no_link` |
| [X294](X294-clients-of-0-5-missed-what-status-added.md) | Clients of 0.5 missed the revocation that `status` added. | fixed | `clients_get_a_revocation_that_every_cell_has_and_the_directory_lacks` |
| [X295](X295-a-program-never-returns-from-a-cell-out-of-reach.md) | A program never returned from a cell that its agent lacks. | fixed | `a_program_returns_from_a_cell_that_its_agent_lacks` |
| [X296](X296-a-merge-undid-a-move.md) | A merge of an older copy undid a move in the register. | fixed (by undoing L26's fix) | `known_issue_an_untagged_offline_directory_learns_of_a_second_move` |
| [X300](X300-a-filler-got-every-connection.md), X304 | Filler sockets got every connection, and doubled with each launch. | fixed by undoing | none: the code is gone |
| [X301](X301-a-wide-service-took-an-unrelated-servers-connections.md) | An HTTPS service on a wide address took an unrelated server's connections. | fixed (only an address that this volume has reserved) | `a_service_on_a_wider_address_leaves_an_unrelated_server_its_connections` |
| [X302](X302-an-owner-listed-files-that-it-had-retired.md) | Another's boot made a bare owner list files that it had retired. | fixed | `an_owner_keeps_just_the_files` |
| [X303](X303-damage-before-the-sync-was-acked.md) | A bare owner acks bytes that another process damaged before their sync. | fixed under limited keys too; tried without success without fanotify, or if that process keeps the file open for longer than the draft (proof: journal/damage-under-an-owner.md) | `no_bytes_are_acked_that_an_intruder_wrote`, `known_issue_an_intruders_bytes` |
| [X307](X307-a-damaged-checkpoint-replaced-sound-files.md) | Without fanotify, an owner removed its sound files for a damaged checkpoint. | fixed | `no_file_is_removed_for_a_checkpoint_with_damage_that_was_not_reported` |
| [X308](X308-holes-are-hashed.md) | A bare launch hashed holes. | fixed for holes; data is still reread after `cp -al` (a recorded cost) | `no_hole_is_read_by_a_sync_a_boot_or` |
| [X310](X310-an-empty-disk-got-no-list-of-left-disks.md) | A waiting node that got an empty disk, and was restarted before the copy, forgot the old disk. | fixed | so_does_a_later_launch_on_that_copy, crates/cli/tests/cluster/parking/disks.rs |
| [X311](X311-go-on-from-never-finished.md) | `recover` never finishes while it has --go-on-from. | fixed | an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over, crates/cli/tests/cluster/recovery/late_logs.rs |
| [X312](X312-a-stale-count-made-a-lost-cell-look-resumable.md) | A survivor that missed `order voters 5` makes a lost cell look resumable. | fixed | nor_does_one_that_has_missed_the_growth_of_its_cell, crates/cli/tests/cluster/parking/recoveries.rs |
| [X313](X313-a-failing-disk-counted-as-taken-out.md) | A left disk that gave I/O errors counted as taken out. | fixed | no_launch_starts_while_that_disk_gives_errors, crates/cli/tests/cluster/parking/disks.rs |
| [X314](X314-a-hook-that-trapped-its-signal-freed-the-lock.md) | A killed hook that trapped the signal freed the rollout's lock. | fixed | nor_if_the_hook_traps_the_signal, crates/cli/tests/cluster/placement/rolling.rs |
| [X315](X315-a-node-of-0-5-was-not-started-again-on-a-full-disk.md) | With an image of 0.5, the new supervisor exited on a full disk (caused by X232's fix). | fixed | a_node_that_exits_on_a_full_disk_is_launched_again_once_there_is_room, crates/cli/tests/cluster/node/disks.rs |
| [X320](X320-an-asyncio-scripts-page-size-was-still-ignored.md) | An asyncio script's page_size is ignored. | fixed | test_a_script_sets_the_layout_of_a_new_database, bindings/tests/sqlite/test_asyncio_sql.py |
| [X321](X321-a-busy-threw-away-acks.md) | After one "busy", a program threw away the acks under way. D05's fix caused it. | fixed | `an_ack_that_is_under_way_still_counts_after_a_resend_has_been_dated` |
| [X322](X322-one-network-stall-in-thirty-caused-an-election.md) | One short stall of the network in thirty still caused an election. | fixed (0 of 168 with its script) | `nor_does_one_after_which_the_links_at_first_work_only_one_way` |
| [X331](X331-a-deletion-beside-an-update-was-refused.md) | In a disk's last MiB, a DELETE beside an UPDATE is refused. | fixed (a lone shrinking UPDATE stays refused, so its script exits 1) | so_it_does_beside_an_update_that_adds_nothing, crates/cli/tests/cluster/full_disks.rs |
| [X332](X332-a-hooks-own-call-to-the-volume.md) | A SQLAlchemy hook's own call to the volume fails with no doubt after the commit. | fixed | test_nor_does_a_sessions_hook_that_calls_the_volume, bindings/tests/sqlite/test_frameworks.py |
| [X334](X334-deferred-sql-counts-as-empty.md) | A Django migration finds `deferred_sql` false. | fixed | test_a_migration_sees_its_deferred_statements, bindings/tests/sqlite/test_frameworks_after_failures.py |
| [X340](X340-ctrl-c-ends-the-watcher.md) | Ctrl-C at `rollout` frees its lock beside a hook's background command. | fixed | a_watcher_outlasts_ctrl_c_and_holds_no_pipe_of_the_rollout, crates/cli/tests/cluster/placement/rolling.rs |
| [X341](X341-the-watcher-holds-the-rollouts-pipe.md) | After a failed hook, a pipe from `rollout` stays open. | fixed | a_watcher_outlasts_ctrl_c_and_holds_no_pipe_of_the_rollout, crates/cli/tests/cluster/placement/rolling.rs |
| [X342](X342-the-list-keeps-a-directory-from-being-renamed-back.md) | The list of left disks kept the old directory from being renamed back. | fixed | a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members, crates/cli/tests/cluster/parking/disks.rs |
| [X343](X343-a-disk-that-the-node-holds-cannot-be-unmounted.md) | A left disk could not be unmounted, as the advice said. | fixed | one_that_cannot_delete_that_log_acks_nothing_until_it_is_restarted_without_that_disk, same file |
| [X344](X344-a-closed-mount-point-keeps-a-seat-down.md) | A closed mount point kept a seat down after the unmount. | fixed | an_unmounted_disk_is_forgotten_though_its_mount_point_is_closed, crates/supervisor/src/left_dirs.rs |
| [X345](X345-a-wrong-id-asks-to-end-a-confirmed-successor.md) | With a wrong id, --go-on-from asks to end a confirmed successor's nodes. | fixed | an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over, crates/cli/tests/cluster/recovery/late_logs.rs |
| [X350](X350-a-draft-of-two-files-acked-damage.md) | A draft of two files acked damaged bytes. | fixed | `nor_are_they_if_the_draft_began_a_second_file` |
| [X351](X351-a-stale-mark-widened-an-order.md) | A stale mark widened a later order for one cell to all. | fixed | `no_old_note_or_mark_of_a_lone_cell_changes_a_later_order` |
| [X351](X351-a-stale-mark-widened-an-order.md), the rest | A merge revived a stale mark, and widened an order. | fixed | the same |
| [X352](X352-machine-enrol-took-a-floor-that-one-cell-withdrew.md) | `machine enrol` took a signer floor that one of two cells had withdrawn. | fixed | `no_later_install_or_enrolment_carries_out_a_withdrawn_order` |
| [X353](X353-a-relay-left-its-link-for-a-dead-name.md) | A relay left its link for a name whose lookup hangs. | fixed | `nor_is_one_whose_lookup_hangs` |
| [X354](X354-a-relay-kept-dropped-seats.md) | (had no test) | fixed | `a_relay_drops_a_cell_though_it_never_saw_its_config_being_written` |
| [X360](X360-a-purge-and-an-update-filled-the-disk.md) | Updates beside a `DELETE` of no row used up the room for deletions. | fixed by undoing | `nor_does_one_that_only_shortens_a_value` |
| [X361](X361-a-hook-that-raised-puts-others-in-doubt.md) | After a hook has raised, other sessions' failures are in doubt. | fixed (and so is all of X333) | test_nor_does_it_put_other_sessions_in_doubt, same file |
| [X370](X370-a-hooks-daemon-holds-up-a-rollout.md) | After Ctrl-C, a hook's daemon held up the next rollout. | fixed | a_daemon_that_an_interrupted_hook_has_started_holds_up_no_rollout, crates/cli/tests/cluster/placement/rolling.rs |
| [X371](X371-sigterm-to-a-rollouts-group-frees-its-lock.md) | SIGTERM to a rollout's process group freed its lock beside a hook's command. | fixed | no_signal_to_a_rollouts_group_frees_its_lock_beside_a_hooks_command, same file (also X340's test now) |
| [X380](X380-sigabrt-inside-a-stop-gate.md) | SIGABRT to a thread that held a lock kept its node from parking. | fixed | a_thread_that_is_sent_sigabrt_goes_on, crates/cli/tests/cluster/parking/mod.rs |
| [X390](X390-a-node-on-a-slow-disk-never-rejoined.md) | A restarted node on a slow disk never got its seat back. | fixed | `a_restarted_node_gets_its_seat_back_however_long_its_log_takes_to_begin` |
| [X392](X392-a-resumed-node-was-said-to-run-its-old-version.md) | A node that resumed on a new version was said to run its old one. | fixed | `an_upgrade_of_every_node_at_once_fails_no_call_and_a_downgrade_gets_no_baton` |
| [X393](X393-no-log-was-sealed-on-a-full-disk.md) | No log was sealed on a full disk. | fixed | `a_log_is_sealed_on_a_full_disk_by_its_node_or_its_keeper` |
| [X394](X394-an-emptied-file-failed-an-older-boot.md) | A boot of 0.5 beside an owner of 0.6 now and then ended `io`. | fixed, unless the file takes over a thousandth of the free room (a recorded cost) | `a_file_whose_room_does_not_matter_stays_whole_for_its_readers` |
| [X400](X400-sqlalchemy-ignored-foreign-keys-off.md) | SQLAlchemy ignores `PRAGMA foreign_keys = OFF`, and a rebuild deletes rows. | fixed | test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild, bindings/tests/sqlite/test_frameworks.py |
| [X401](X401-django-took-a-uri-for-a-name.md) | Django takes a URI for the name of another database. | fixed | test_django_takes_no_uri_for_the_name_of_another_database, same file |
| [X402](X402-the-example-dropped-bytes.md) | The example `sealed_file` dropped bytes at a short write. | fixed | `a_short_write_to_a_sealed_file_moves_and_drops_no_other_byte` |
| [X403](X403-a-small-volume-could-not-delete.md) | A volume under 512 KiB could not delete on a nearly full disk. | fixed | `a_small_vault_deletes_a_key_and_says_so_again_though_no_checkpoint_fits` |
| [X404](X404-a-repeated-delete-ended-the-vault.md) | A repeated `delete` ended `vault` on a nearly full disk. | fixed | `a_small_vault_deletes_a_key_and_says_so_again_though_no_checkpoint_fits` |
| [X415](X415-a-refused-retirement-stayed-pending.md) | A recovery carried out a refused `cell retire`. | fixed | `a_refused_retirement_leaves_nothing_pending` |
| [X416](X416-status-passed-over-a-cell.md) | `status` called a mesh healthy, and passed over a cell that its directory lacked. | fixed | `a_directory_from_before_a_cell_calls_the_mesh_neither_healthy_nor_balanced` |
| [X417](X417-a-clone-could-not-replace-a-lost-cell.md) | A clone from git could not replace a lost lone cell. | fixed | `nothing_rests_on_an_empty_folder` |
| [X418](X418-git-rm-left-a-revocation-in-the-clients-floors.md) | After `git rm`, a revocation stayed in the clients' floors. | fixed | the same |
| [X420](X420-a-drain-missed-incoming-volumes.md) | A drain called a cell empty while a volume was on its way in. | fixed | `no_cell_is_called_empty_while_a_volume_is_on_its_way_in` |
| [X421](X421-verify-condemned-sound-disks.md) | After an upgrade, `volume verify` exited 5 for every sound disk. | fixed | `a_verifier_that_is_signed_for_another_binary_condemns_no_disk` |
| [X422](X422-a-withdrawn-set-program-stayed-in-the-register.md) | A withdrawn offline `set-program` still gave the volume away in the register. | fixed | `a_volume_stays_its_programs_if_the_order_that_gives_it_away_is_withdrawn` |
| [X430](X430-a-waiver-went-on-to-no-log.md) | A waiver goes on to a successor that has no log. | fixed | a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers, crates/cli/tests/cluster/recovery/unconfirmed.rs |
| [X431](X431-one-confirmation-led-to-too-few-logs.md) | One confirmation takes the cell on to a successor with too few logs. | fixed | one_confirmation_does_not_take_the_cell_on_to_too_few_logs, same file |
| [X432](X432-abandon-activated-its-successor.md) | `recover --abandon` activates the successor that it names. | fixed | the_holders_are_not_asked_to_confirm_one_that_is_to_be_abandoned, same file |
| [X433](X433-a-vacant-seat-hid-a-successor.md) | A successor with a vacant seat that alone holds a write is passed over. | fixed | one_log_is_enough_to_go_on_from_one_with_a_vacant_seat, same file |
| [X434](X434-going-on-overrode-a-receipt.md) | Going on from a successor overrides a receipt. | fixed | no_flag_takes_the_cell_on_to_one_that_lacks_an_order_with_a_receipt, same file |
| [X440](X440-a-closing-on-made-the-next-rebuild-cascade.md) | A migration's closing `foreign_keys = ON` makes the next rebuild delete rows. | fixed | test_that_pragma_works_just_where_it_does_on_sqlalchemys_own_driver, bindings/tests/sqlite/test_frameworks.py |
| [X441](X441-damage-through-a-redirection.md) | Damage to unsynced bytes through a shell's redirection was acked (my X330 fix caused it). | fixed | `no_bytes_are_acked_that_an_intruder_wrote` |
| [X442](X442-unreported-damage-to-an-idle-log.md) | With fanotify, a bare owner acked on after damage through a mapping or beneath an overlay. | fixed for an idle log; open if the owner's own append hides it (both APIs) | `nothing_is_acked_after_damage_to_an_idle_log_through_a_mapping_that_stays`, `known_issue_damage_that_is_not_reported_stops_the_very_next_write` |
| [X443](X443-a-joined-sessions-hook-had-no-doubt.md) | A joined session's hook fails with no doubt. | fixed | test_nor_does_that_of_a_session_which_has_joined_a_used_connection, same file |
| [X444](X444-a-column-named-content.md) | An FTS table with a column named `content` is not rebuilt. | fixed | reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted, crates/sqlite/tests/sealed/backups.rs |
| [X445](X445-shortened-words-used-up-the-room.md) | Updates that shorten a word use up the room for deletions. | fixed | nor_does_one_that_only_shortens_a_value, crates/cli/tests/cluster/full_disks.rs |
| [X446](X446-a-refused-connect-stayed-open.md) | A refused asyncio connect leaves its database open. | fixed | test_nor_does_such_a_connect_leave_its_database_open, bindings/tests/sqlite/test_asyncio_sql.py |
| [X450](X450-new-refused-a-name-that-booted-meanwhile.md) | `--new` refused its own name if that booted before the command ended. | fixed | `a_volume_may_boot_before_its_name_is_taken` |
| [X451](X451-a-retry-after-a-merge-took-no-name.md) | A `--new` that was retried after a merge never took its name. | fixed | `a_retry_takes_its_names_after_a_merge_too` |
| [X452](X452-a-merge-named-one-cell-and-meant-all.md) | A merge asked about one cell, and filed a revocation for all. | fixed | `a_revocation_that_release_0_5_left_pending_reaches_a_cell_that_is_merged_in` |
| [X453](X453-an-order-for-one-cell-answered-for-all.md) | Giving a withdrawn revocation again to one cell revived it for all. | fixed | `a_withdrawn_revocation_that_is_given_to_one_cell_stays_in_question_for_the_others` |
| [X454](X454-a-revocation-for-all-went-with-a-folder.md) | A pending revocation for all cells was lost with a given-up cell's folder. | fixed | `a_revocation_for_every_cell_outlives_the_folder_of_a_given_up_one` |
| [X456](X456-enrol-refused-a-floor-that-0.5-gave-again.md) | `machine enrol` refused a withdrawn floor that 0.5 had given again. | fixed | `a_machine_gets_a_withdrawn_floor_that_release_0_5_has_given_again` |
| [X457](X457-a-twin-with-a-digit-was-missed.md) | A Greek or Cyrillic twin was missed if its word had a digit or a capital I. | fixed | `a_cell_is_asked_for_twins_with_digits_and_capitals` |
| [X461](X461-a-hidden-subdirectory-was-forgotten.md) | A log in a subdirectory under a new mount was forgotten. | fixed | `a_directory_that_a_mount_hides_is_not_taken_for_that_mount` |
| [X463](X463-the-checker-excused-too-many-refusals.md) | The checker excused refusals that no later write explains. Y90's fix caused it. | fixed | same test as Y90 |
| [X464](X464-a-command-under-su-passed-for-a-daemon.md) | A hook's command under `su -c` passed for a daemon. | fixed | `a_command_with_a_session_of_its_own_does_if_it_keeps_the_hooks_output` |
| [X465](X465-a-new-directory-passed-for-the-deletion.md) | A new directory at the left path passed for the old log's deletion. | fixed | `a_deleted_directory_has_no_log_but_a_replaced_one_is_out_of_reach` |
| [X466](X466-old-log-outlasted-the-directory.md) | A node stayed in `old_log` after the old directory was deleted. | fixed | `a_deleted_directory_has_no_log_but_a_replaced_one_is_out_of_reach` |
| [X470](X470-no-sent-plan-and-no-check-of-the-receipt.md) | A directory without the sent plan goes on past its own receipt. | fixed | a_directory_that_lacks_the_plan_heeds_its_receipt_too, crates/cli/tests/cluster/recovery/unconfirmed.rs |
| [X471](X471-a-receipt-after-going-on.md) | A receipt that is merged in after the cell has gone on to a successor is passed over. | fixed | `a_late_receipt_stops_the_plan_in_a_directory_that_lacks_the_sent_one` |
| [X472](X472-each-flag-advised-the-other.md) | If a successor's only checkpoint is torn, `--go-on-from` and `--abandon` each advise the other. | fixed | `damage_is_accepted_in_place_of_a_successor_only_once_its_files_are_shown_to_be_torn` |
| [X473](X473-a-refusal-led-to-a-dead-end.md) | A holder's refusal leads a second directory to a dead end. | fixed (its script still exits 1, as it tries a waiver in place of the error's advice) | and_does_not_go_on_to_too_few_logs, same file |
| [X474](X474-the-receipt-check-refused-a-served-successor.md) | The receipt check refuses a successor that has served. | fixed | the_reports_of_most_holders_count_as_their_confirmation, same file |
| [X480](X480-a-node-on-a-hung-disk-counted-as-a-spare.md) | A node whose disk hung as it joined counted as a spare. | fixed | a_node_is_no_spare_until_its_log_has_begun, lab/sim/src/tests/bad_disks.rs |
| [X483](X483-a-slow-voter-degraded-the-cell-unnamed.md) | X391's fix degraded the cell and named no seat. | fixed by that undoing | the same |
| [X490](X490-off-and-on-left-the-keys-off.md) | A migration's OFF and ON leave foreign keys off. | fixed | test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild, bindings/tests/sqlite/test_frameworks.py |
| [X491](X491-a-merged-note-failed-later-commands.md) | A merged note of an unfinished `--new` failed later ones. | fixed | `a_merge_ends_what_the_other_directory_has_finished` |
| [X492](X492-a-retry-called-anothers-volume-new.md) | A retried `--new` took another directory's used volume for its own. | fixed | `a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry` |
| [X493](X493-cleared-payloads-used-up-the-room.md) | Updates that clear 1,100 bytes use up the room for deletions. | fixed | nor_does_one_that_only_shortens_a_value, crates/cli/tests/cluster/full_disks.rs |
| [X494](X494-a-merge-asked-about-a-proven-revocation.md) | A merge asked about a revocation that the charter proves. | fixed | `a_merge_asks_about_no_revocation_that_the_charter_proves` |
| [X495](X495-a-new-submission-answered-for-one-cell.md) | A revocation that was submitted anew still stopped another cell's recovery. | fixed | `a_revocation_that_is_submitted_anew_is_wanted_in_every_cell` |
| [X496](X496-a-withdrawal-went-with-a-folder.md) | A withdrawn revocation was carried out once its cell's folder was gone. | fixed | `a_withdrawal_outlives_the_folder_of_a_given_up_cell` |
| [X497](X497-a-release-saved-with-no-doubt.md) | A session that saves by a RELEASE is not in doubt. | fixed | test_nor_does_that_of_a_session_which_has_joined_a_used_connection, same file |
| [X500](X500-a-logs-tail-let-an-evicted-voter-lead.md) | An evicted voter could lead and fork the log. The fix of Y92 caused it. | fixed, by undoing that | None |
| [X501](X501-a-contested-boot-ran-for-ten-timeouts.md) | A contested boot ran for ten timeouts. The second fix of K117 caused it. | fixed, by undoing that | None |
| [X510](X510-a-majority-of-reports-settled-a-successor.md) | The reports of a majority that is no quorum settle a successor. | fixed | `the_reports_of_a_majority_that_is_no_quorum_settle_nothing` |
| [X511](X511-a-lost-receipt-stops-a-served-successor.md) | A lost order's receipt stops the recovery of a successor that has served. | fixed | `a_successor_that_is_known_to_have_served_is_recovered_without_the_order` |
| [X512](X512-replaced-founders-count-as-too-few-logs.md) | A successor whose founders were replaced is said to have too few logs. | fixed | `an_old_directory_goes_on_to_one_whose_founders_have_been_replaced` |
| [X520](X520-a-link-passed-for-a-mount.md) | A link at a deleted directory's path kept a cell down. | fixed | `a_link_onto_another_disk_hides_no_directory` |
| [X530](X530-a-second-off-was-ignored.md) | A second migration's `OFF` was ignored, and its rebuild deleted rows. | fixed | `test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild` |
| [X531](X531-a-triggers-deletion-does-not-count.md) | In a disk's last MiB, a row that a trigger deleted did not count | fixed | `a_row_that_a_trigger_deletes_gets_that_room` |
| [X540](X540-a-late-off-outlasts-its-transaction.md) | A failed migration left a pooled connection's foreign keys off | fixed | `test_a_migration_leaves_no_pooled_connection_without_its_keys` |
| [X552](X552-a-node-that-hung-up-passed-for-empty.md) | `status` said `CLOSED` of a parked cell whose nodes stopped between two questions. | fixed | `a_node_that_hangs_up_before_it_says_what_is_parked_is_not_called_empty` |
| [X553](X553-a-waiting-node-confirmed-its-parked-voters-halt.md) | `recover halt` exited 0 while a halted node's keeper still had its baton. | fixed | `a_waiting_node_that_halts_does_not_show_that_its_parked_voter_has_ended` |
| [X560](X560-a-script-committed-half-a-block.md) | Under `autocommit=False`, SQLAlchemy saved half of a block that was rolled back | fixed | `test_a_rollback_under_autocommit_false_undoes_the_drivers_own_calls` |
| [X561](X561-a-low-limit-skipped-the-check-of-old-indexes.md) | Under a low limit, an older SQLite's indexes were used unchecked | fixed | `no_limit_or_removed_function_keeps_an_index_from_being_mended` |
| [X562](X562-a-failed-rtree-write-left-an-old-snapshot.md) | After a failed write to an R*Tree, the next call answered from an old state | fixed | `no_snapshot_outlasts_a_statement_that_a_virtual_table_has_failed` |
| [X563](X563-case-sensitive-like-skipped-an-fts-table.md) | Under `case_sensitive_like`, another SQLite's FTS table was not rebuilt | fixed | `reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted` |
| [X580](X580-bad-arguments-under-json-logged-plain-text.md) | With `--json`, bad arguments put plain text on standard error. | fixed | `under_json_bad_arguments_are_logged_as_json` |
| [Y01](Y01-an-asyncio-script-ignored-foreign-keys.md) | An `asyncio` script's `PRAGMA foreign_keys` was ignored, so a migration deleted rows. | fixed | `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused` |
| [Y02](Y02-a-packed-file-passed-for-missing.md) | Under a limit on file sizes, a packed file passed for a missing one. | fixed | `test_a_packed_file_never_passes_for_a_missing_one` |
| [Y10](Y10-a-killed-recovery-left-its-cell-untagged.md) | A `recover` that was killed just before it tagged the successor then said that nothing was left. | fixed | `a_successor_is_asked_about_its_tag_before_its_plan_is_removed` |
| [Y20](Y20-a-failed-fetch-dropped-the-other-rows.md) | After a row that could not be decoded, a cursor dropped the rest. | fixed | `test_each_program_ends_as_it_does_with_sqlite3` |
| [Y61](Y61-the-floors-for-clients-lacked-a-revocation.md) | The floors for clients lacked a revocation that every cell enforces. | fixed | `clients_get_a_revocation_that_every_cell_has_and_the_directory_lacks` |
| [Y62](Y62-a-drain-changed-the-rule-of-recovery.md) | A drain moved volumes into a cell that forbids recovery. | fixed | `no_plan_changes_a_volumes_rule_of_recovery_unless_the_cell_is_named` |
| [Y70](Y70-a-joiner-was-evicted-for-a-dead-voter.md) | A joiner was dismissed for a voter that had just stopped. | fixed | `a_joiner_stays_though_most_voters_have_not_yet_missed_its_predecessor` |
| [Y71](Y71-a-keepers-hang-up-stopped-a-recovery-node.md) | A recovery node gave up when its keeper hung up. | fixed | `a_keeper_that_exits_with_a_call_in_its_queue_counts_as_gone` |
| [Y72](Y72-sigabrt-reached-the-thread-that-parks.md) | A node did not park if SIGABRT reached its stopping thread. | fixed | `so_does_one_whose_sigabrt_reaches_the_thread_that_parks` |
| [Y80](Y80-a-restart-forgot-a-log-under-a-mount.md) | A restarted node forgot an old log that its new disk was mounted over, and acked beside it. | fixed | a_directory_that_a_mount_hides_is_not_taken_for_that_mount, crates/supervisor/src/left_dirs.rs |
| [Y90](Y90-the-checker-blamed-a-boot-that-had-claimed.md) | The history checker blamed a boot that had rightly claimed (seeds 31024677, 31050932, 31054233). | fixed | `a_boot_may_have_claimed_before_a_later_owners_write_made_its_disk_old` |
| [Y93](Y93-the-simulator-forgot-a-cell-that-a-volume-passed-through.md) | The simulator forgot a cell that a volume had passed through (seed 31217665). | fixed, in the simulator | `a_cell_that_a_volume_has_passed_through_is_a_home_though_it_never_answered` |
| [Y110](Y110-volume-name-chose-a-cell-that-forbids-recovery.md) | `volume name` chose a cell that forbids recovery. | fixed | `no_plan_changes_a_volumes_rule_of_recovery` |
| [Y120](Y120-a-refused-asyncio-call-ran-later.md) | An asyncio SQL call that is refused for lack of a thread runs later. | fixed | test_a_call_that_is_refused_for_lack_of_a_thread_never_runs, bindings/tests/sqlite/test_asyncio_sql.py |
| [Y121](Y121-small-deletions-used-up-their-own-room.md) | A run of one-row DELETEs leaves no room to drop the table. | fixed (about 20 more launches of one DELETE each still use up the rest; no fixed room can avoid that) | a_launch_that_deletes_row_after_row_leaves_room_to_drop_the_table, crates/cli/tests/cluster/full_disks.rs |
| [Y122](Y122-a-confirmed-successor-lost-an-order-in-silence.md) | A confirmed successor that lacks a receipted order is activated in silence, and then by `--accept-damage`, against P50. | fixed | `no_flag_activates_or_recovers_such_a_one_though_a_quorum_has_confirmed_it` |
| [Y130](Y130-json-left-errors-plain.md) | With `--json`, errors and warnings on standard error were plain text. | fixed | `under_json_the_questions_and_errors_on_standard_error_are_json_too` |
| [Y131](Y131-versions-omitted-volumes-in-transit.md) | `volume versions` left out volumes in transit, and exited 0. | fixed | `no_cell_is_called_empty_while_a_volume_is_on_its_way_in` |
| [Y132](Y132-a-published-give-up-broke-commands-on-machines.md) | After a give-up was published, `events` and `volume list` exited 2 on the machines. | fixed | `a_machine_may_keep_the_charter_of_a_given_up_cell` |
| [Y133](Y133-the-budget-omitted-the-room-for-deletions.md) | A write could fail on a disk of three times the data. | fixed (the main cause was writes beside a slow removal) | `writes_stay_within_the_room_however_slowly_old_files_are_removed`, `a_small_volume_has_room_for_full_logs` |
| [Y155](Y155-a-tap-took-any-frame-for-a-write.md) | A test took the reply to a repeated request for the next write's ack. | fixed (the test's own race; no write was lost) | `a_tap_takes_no_other_frame_for_a_write_or_its_ack` |
| [Y156](Y156-a-failed-owner-left-its-checkpoint.md) | An owner on a full disk left a checkpoint that had taken all the room. | fixed | `so_is_one_that_still_waits_for_room_when_a_write_is_refused` |
