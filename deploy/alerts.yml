# Prometheus rules for a mesh. Each alert says what to do, and `runbook` is a page of the manual.
# They expect the nodes under the job `tallyguard-node`, each target with a `cell` label,
# agents and gateways under the job `tallyguard-relay`, and stores under `tallyguard-store`.
groups:
  - name: tallyguard-availability
    rules:
      # A host can forge its node's figures, so no one node raises the first alert or silences the next three.
      - alert: TallyguardCellClosed
        expr: >-
          max by (cell) (tallyguard_cell_condition{condition="majority_restarted"}) == 1
          unless on (cell) count by (cell) (
            up{job="tallyguard-node"} == 0
            or on (cell, instance) (
              tallyguard_applied_index > 0
              unless on (cell, instance) tallyguard_cell_condition{condition=~"majority_restarted|halted"} == 1)) > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: A majority of cell {{ $labels.cell }} has restarted. Only a recovery opens it.
          description: >-
            A majority has restarted, and fewer than two nodes are down or could resume. Keep every node's data
            directory, and follow the recovery checklist.
          runbook: docs/operate/recovery-checklist.md
      - alert: TallyguardNoLeader
        expr: >-
          max by (cell) (tallyguard_is_leader or 0 * up{job="tallyguard-node"}) == 0
          or sum by (cell) (tallyguard_has_leader) < 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Cell {{ $labels.cell }} has no leader. Restore its network; do not restart nodes.
          description: >-
            The cell has had no leader for 30 s, which nearly always means that it has no majority. Repair the network,
            or wake paused machines. Never restart a node that still runs. Start those that are already dead. If they
            are a majority, the cell is lost already, and `TallyguardCellClosed` follows.
      - alert: TallyguardOneFailureFromClosing
        expr: >-
          min by (cell) (tallyguard_failures_tolerated and tallyguard_is_leader == 1) == 0
          or quantile by (cell) (0.5, clamp_max(tallyguard_failures_tolerated, 1) and tallyguard_has_leader == 1) < 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: One more failed voter stops cell {{ $labels.cell }}.
          description: >-
            The cell has no voter left to lose, so stop no node. `tallyguard status` names the seats that are down or
            behind. Start their nodes, or add a spare seat.
      - alert: TallyguardCellDegraded
        expr: >-
          min by (cell) (tallyguard_healthy and tallyguard_is_leader == 1) == 0
          or quantile by (cell) (0.5, tallyguard_healthy and tallyguard_has_leader == 1) < 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A voter of cell {{ $labels.cell }} is down or behind, a change of voters is stuck, or the cell awaits its activation.
          description: >-
            `tallyguard status` says which of these it is. Start a voter that is down, or add a spare seat. Finish a
            founding or a recovery that awaits its activation.
      - alert: TallyguardNoMarginAfterZone
        expr: >-
          quantile by (cell) (0.5, clamp_max(tallyguard_failures_tolerated_after_zone, 1) and tallyguard_healthy == 1) < 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: A zone's loss and one crash would close cell {{ $labels.cell }}. `tallyguard status` says where to run a spare.
      - alert: TallyguardNodeDown
        expr: up{job="tallyguard-node"} == 0 or tallyguard_node_state{state="joining"} == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot join its cell."
          description: >-
            Start the node. If it runs, `tallyguard status` says why it cannot join. If its machine is gone, replace its
            seat.
      # Each end of a bad link blames the other, so only a majority's word names a node.
      - record: cell_peer:blamed_by_a_majority
        expr: >-
          count by (cell, peer) (avg_over_time(tallyguard_peer_unreached[5m]) > 0.2)
          > (count by (cell, peer) (tallyguard_peer_unreached) + 1) / 2
      - alert: TallyguardNodeCutOff
        expr: >-
          cell_peer:blamed_by_a_majority
          and on (cell, peer) label_replace(count by (cell, seat) (tallyguard_peer_unreached), "peer", "$1", "seat", "(.*)")
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Seat {{ $labels.peer }} of cell {{ $labels.cell }} runs, but most nodes cannot reach it in time. Mend its network.
          description: >-
            The node runs, but most of the others cannot reach it in time. Programs are served meanwhile. Mend its
            network: a restart does not help.
      - alert: TallyguardLinkFault
        expr: >-
          avg_over_time(tallyguard_peer_unreached[5m]) > 0.2
          unless on (cell, peer) cell_peer:blamed_by_a_majority
          unless on (cell, seat) label_replace(cell_peer:blamed_by_a_majority, "seat", "$1", "peer", "(.*)")
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The link between seats {{ $labels.seat }} and {{ $labels.peer }} of cell {{ $labels.cell }} is cut or slow. Restart neither.
          description: >-
            Both nodes run, but cannot reach each other in time. Programs are served meanwhile. Mend the link: a restart
            does not help.
      - alert: TallyguardNodeUnreached
        expr: tallyguard_links{kind="client"} == 0 and on (cell) max by (cell) (tallyguard_links{kind="client"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Agents and gateways reach other nodes of its cell, but not {{ $labels.instance }}.
          description: >-
            No relay reaches this node. Check the seat's `client` address, the firewall, and that the relays list the
            seat. Meanwhile the other voters take its load and pass on orders, and it gives up the leadership if it has
            it.
      - alert: TallyguardDiskFault
        expr: tallyguard_disk_fault == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: The disk of {{ $labels.instance }} is {{ $labels.fault }}. Mend it. Restart the node only if it stays hung or old_log, once the other voters are healthy.
          description: >-
            The node cannot store writes, or stores them slowly. Repair its disk, which needs no restart unless it stays `hung` or its old log
            stays. Then restart it once the other voters are healthy.
          runbook: docs/operate/node-disks.md#when-a-disk-fails
      - alert: TallyguardDiskTooSmall
        expr: tallyguard_disk_free_bytes + tallyguard_disk_used_bytes < tallyguard_disk_needed_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.instance }} has less room than its log may need.
          description: >-
            Make room for what the log may need.
          runbook: docs/operate/node-disks.md#size
      - alert: TallyguardCellNearlyFull
        expr: tallyguard_volumes > 0.9 * tallyguard_volume_limit
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The cell of {{ $labels.instance }} will soon refuse new volumes.
          description: >-
            Add a cell for new volumes. If you lowered the limit, you can raise it again.
          runbook: docs/operate/large-cells.md#the-limit-on-records
      - alert: TallyguardMemoryNearlyFull
        expr: tallyguard_memory_used_bytes > 0.75 * tallyguard_memory_limit_bytes
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is running out of memory. The other voters hold the same records."
          description: >-
            The node uses three quarters of its machine's memory, or of its control group's limit. The other voters hold
            the same records, and a cell whose voters run out together closes. Give them more memory, one at a time, and
            put new volumes in another cell.
          runbook: docs/operate/large-cells.md
      - alert: TallyguardCannotRestart
        expr: tallyguard_can_restart == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} would not come back after a crash. Mend that before you stop it."
          description: >-
            The node would not come back after a crash. `tallyguard status` gives the cause, and the log of `tallyguard
            node` has the details. The cause is a manifest that does not match the binary or is below a floor, a binary
            that is too old for the cell's level, a missing or old charter, a platform that is down, or a removed seat
            that still votes because no spare runs.
      - alert: TallyguardNoKeeper
        expr: tallyguard_can_park == 0 and tallyguard_applied_index > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no keeper, and could not resume if most nodes crashed together."
          description: >-
            The node could not park. Start its keeper, or restart it if a floor has risen. Below level 5, finish the
            upgrade.
          runbook: docs/operate/restarts.md
      - alert: TallyguardCoreStuck
        expr: tallyguard_core_stuck == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} makes no progress. Restart it only once the other voters are healthy."
          description: >-
            The node's main thread makes no progress. Restart that node only once `tallyguard status` shows that the
            other voters are healthy: this one already counts as a failure. Otherwise wait, and look for what stalls the
            machines.
      - alert: TallyguardPermitLeftOpen
        expr: max by (cell) (tallyguard_permit_open) == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Cell {{ $labels.cell }} has an open permit, which blocks every other planned stop.
          description: >-
            A permit has been open for an hour, and blocks other planned stops. Run `tallyguard order cancel-permit`,
            and get a new one if the node still has to stop.
      - alert: TallyguardMoveStuck
        expr: max by (cell) (tallyguard_volumes_moving) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Volumes have left cell {{ $labels.cell }}, and their new cell has not confirmed them.
          description: >-
            Volumes have left one cell, and the other has not confirmed them. They are out of service, and the old
            cell's voters log why. Mend that, or give the other cell up, and then run `tallyguard order resend-all`.
          runbook: docs/operate/cells.md#move-volumes-between-cells
      - alert: TallyguardMoveConflict
        expr: max by (cell) (tallyguard_move_conflicts) > 0
        labels: { severity: page }
        annotations:
          summary: A volume that is live in cell {{ $labels.cell }} was also live in another cell.
          description: >-
            Two cells have served one volume, and the old cell's leader logs which.
          runbook: docs/operate/cells.md#move-volumes-between-cells

  - name: tallyguard-speed
    rules:
      - alert: TallyguardLeaderUnsteady
        expr: max by (cell) (increase(tallyguard_elections_total[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: Cell {{ $labels.cell }} keeps changing its leader.
          description: >-
            The leader keeps changing. Look for a starved CPU, a lossy link or a failing disk, and replace that seat.
      - alert: TallyguardSlowDisk
        expr: histogram_quantile(0.99, rate(tallyguard_sync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The log of {{ $labels.instance }} takes over 20 ms to sync.
          description: >-
            The node's sync of a group of writes takes over 20 ms. Look for a failing disk, or for another process that
            keeps it busy, and replace the disk or the seat.
      - alert: TallyguardLogLinesLost
        expr: increase(tallyguard_log_lines_lost_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is losing log lines."
          description: >-
            Repair whatever reads or stores the process's standard error. Service is not affected.
      - alert: TallyguardOverloaded
        # Relays hold back what a slow cell cannot take, so its nodes may shed next to nothing.
        expr: >-
          sum by (cell) (rate(tallyguard_shed_total{kind="request"}[5m])) > 100
          or sum(rate(tallyguard_relay_shed_total[5m])) > 100
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }} is{{ else }}The relays are{{ end }} shedding requests. Move volumes to another cell."
          description: >-
            A cell, or all relays together, answer "busy" to over 100 requests a second. Look for nodes that lack CPU.
            Otherwise add a cell and move volumes to it.

  - name: tallyguard-relays
    rules:
      - alert: TallyguardCallsFailing
        expr: >-
          rate(tallyguard_relay_shed_total[2m])
          / (rate(tallyguard_relay_shed_total[2m]) + rate(tallyguard_relay_answered_total[2m])) > 0.05
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} answers {{ $value | humanizePercentage }} of its requests with busy."
          description: >-
            This relay answers over 5% of its requests with "busy", so programs' calls are late or fail. If many relays
            do, a cell is overloaded or down. If one does, check its network, and whether one host floods it.
      # An agent behind gateways remembers a cell that has been taken away, so another relay must still reach it.
      - alert: TallyguardRelayCutOff
        expr: >-
          tallyguard_relay_has_leader == 0 and on (cell) tallyguard_relay_has_leader == 1
          or on (instance) (up{job="tallyguard-relay"} == 1 unless on (instance) tallyguard_relay_has_leader == 1)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reaches no serving node of {{ with $labels.cell }}cell {{ . }}{{ else }}any cell{{ end }}."
          description: >-
            The relay reaches no cell, or not a cell that others reach. Check its network, and the addresses that it was
            given. Agents get round a gateway, but a host's programs depend on its agent.
      - alert: TallyguardRelayDown
        expr: up{job="tallyguard-relay"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The relay {{ $labels.instance }} is down.
          description: >-
            The relay does not run, or Prometheus cannot reach it. Start it again. Agents get round a gateway, but a
            host's programs depend on its agent.
      - alert: TallyguardRelayFull
        expr: increase(tallyguard_relay_clients_refused_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} turns clients away. Raise its limit on open files."
          description: >-
            The relay is at its limit on clients. Raise its limit on open files, or add a gateway.
          runbook: crates/host/relay/src/design.md#limits
      - alert: TallyguardHostDiskStalls
        expr: increase(tallyguard_relay_disk_stall_seconds_total[5m]) > 5
        labels: { severity: page }
        annotations:
          summary: Programs behind the agent {{ $labels.instance }} are waiting for a stalled disk.
          description: >-
            A volume with one copy takes no write while its host's disk stalls. The mesh is not at fault. Mend that
            disk, or give its volumes three copies. Any program on the host can also say this falsely.
          runbook: docs/operate/volumes.md#if-a-disk-stalls
      - alert: TallyguardForgedAnswers
        expr: increase(tallyguard_relay_complaints_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Programs behind {{ $labels.instance }} are getting forged or damaged answers.
          description: >-
            Programs complain of forged answers, which they have not acted on. Suspect a node's host, a gateway or the
            network. A host can also complain falsely.
          runbook: crates/host/relay/src/design.md#forged-answers

  - name: tallyguard-copies
    rules:
      - alert: TallyguardCopiesShort
        expr: tallyguard_store_volumes_short_of_copies > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} volumes of the store {{ $labels.instance }} lack a copy in some zone."
          description: >-
            This store lacks their latest state, could not take their next write, or reaches no store of some other
            zone. One more failure stops their writes. `tallyguard volume copies --fewer-than 3` names the volumes and
            the stores.
          runbook: docs/operate/copies.md#count-the-copies
      - alert: TallyguardStoreUnfit
        expr: tallyguard_store_unfit == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The store {{ $labels.instance }} could take no write: {{ $labels.reason }}."
          description: >-
            It counts as no copy, and could not stand in for one. Repair its disk, or its way to the mesh. If the mesh
            refuses it, its log says why: upgrade it, or drain its host if that is revoked.
          runbook: docs/operate/monitoring.md#stores
      - alert: TallyguardStoreFrozen
        expr: tallyguard_store_volumes{state="frozen"} > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The files of the store {{ $labels.instance }} prove that the mesh has lost writes.
          description: >-
            A recovery has started from old logs, unless this store's host forged the files. The store deletes
            nothing of those volumes, and gives no receipts for them. Keep its disk.
          runbook: docs/operate/recovery.md#if-a-program-reports-mesh_behind
      - alert: TallyguardStoreDown
        expr: up{job="tallyguard-store"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The store {{ $labels.instance }} is down.
          description: Start it again, on an empty disk if need be. If its host is gone for good, replace the host.
          runbook: docs/operate/copies.md#replace-or-drain-a-host
      - alert: TallyguardStoreDiskFails
        expr: >-
          max_over_time(tallyguard_store_disk_wait_seconds[10m]) > 10
          or increase(tallyguard_store_disk_failures_total[10m]) > 0
          or increase(tallyguard_store_damaged_files_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The disk of the store {{ $labels.instance }} has stalled, failed, or changed files.
          description: >-
            The other zones carry its writes, and it mends itself if it can. Its log has the errors. Give the disk
            room if it is full, and otherwise replace it.
          runbook: docs/operate/copies.md#replace-a-disk
      - alert: TallyguardStoreRefusesVolumes
        expr: increase(tallyguard_store_refusals_for_room_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The store {{ $labels.instance }} has refused a volume for a lack of room.
          description: >-
            The volumes' signed space is more than the store's capacity, or a program has passed its own. Compare the
            store's reserved bytes with its capacity, and raise the host's `capacity` if its disk allows.
          runbook: docs/operate/operations.md#set-up-the-stores

  - name: tallyguard-attacks
    rules:
      # A lost claim is left out. Its launch never ran, and two standbys may race at any takeover.
      - alert: TallyguardInstanceFenced
        expr: sum by (cell, reason) (increase(tallyguard_refused_total{reason="fenced"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Two instances of one volume ran at once in cell {{ $labels.cell }}.
          description: >-
            Two instances of one volume ran at once. Unless you replaced a running program, a host has cloned it, and
            `events` names the machine.
          runbook: docs/operate/events.md
      - alert: TallyguardBootRefused
        expr: >-
          sum by (cell, reason) (increase(tallyguard_refused_total{
            reason=~"not_attested|version_too_low|signer_retired|wrong_program|revoked|destroyed|stale|forked|missing|corrupt|mesh_behind|wrong_mesh"}[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: Cell {{ $labels.cell }} refused a program ({{ $labels.reason }}). `tallyguard events` names it.
          description: >-
            A boot ended with an alarm, such as for an old disk or a retired release. `events` names the volume and the
            machine.
          runbook: docs/write/sdk.md#errors
      - alert: TallyguardPeerRejected
        expr: increase(tallyguard_peers_rejected_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Something that is not a node of its cell spoke to the peer port of {{ $labels.instance }}.
          description: >-
            A handshake on the node's peer port failed its checks. Find the sender by its connections. Nothing that it
            sent was acted on.
      - alert: TallyguardTampering
        expr: sum by (cell, reason) (increase(tallyguard_dropped_total[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: A host is sending {{ $labels.reason }} frames to cell {{ $labels.cell }}.
          description: >-
            Requests on a node's client port failed their checks. Find the sender by its connections. Nothing that it
            sent was acted on.
