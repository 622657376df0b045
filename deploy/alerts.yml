# Prometheus rules for a mesh. docs/operate/monitoring.md says what to do about each.
# They expect the nodes under the job `tallyguard-node`, each target with a `cell` label,
# and agents and gateways under the job `tallyguard-relay`, with none.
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
      - alert: TallyguardNoLeader
        expr: >-
          max by (cell) (tallyguard_is_leader or 0 * up{job="tallyguard-node"}) == 0
          or sum by (cell) (tallyguard_has_leader) < 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Cell {{ $labels.cell }} has no leader. Restore its network; do not restart nodes.
      - alert: TallyguardOneFailureFromClosing
        expr: >-
          min by (cell) (tallyguard_failures_tolerated and tallyguard_is_leader == 1) == 0
          or quantile by (cell) (0.5, clamp_max(tallyguard_failures_tolerated, 1) and tallyguard_has_leader == 1) < 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: One more failed voter stops cell {{ $labels.cell }}.
      - alert: TallyguardCellDegraded
        expr: >-
          min by (cell) (tallyguard_healthy and tallyguard_is_leader == 1) == 0
          or quantile by (cell) (0.5, tallyguard_healthy and tallyguard_has_leader == 1) < 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A voter of cell {{ $labels.cell }} is down or behind, a change of voters is stuck, or the cell awaits its activation.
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
      - alert: TallyguardLinkFault
        expr: >-
          avg_over_time(tallyguard_peer_unreached[5m]) > 0.2
          unless on (cell, peer) cell_peer:blamed_by_a_majority
          unless on (cell, seat) label_replace(cell_peer:blamed_by_a_majority, "seat", "$1", "peer", "(.*)")
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The link between seats {{ $labels.seat }} and {{ $labels.peer }} of cell {{ $labels.cell }} is cut or slow. Restart neither.
      - alert: TallyguardNodeUnreached
        expr: tallyguard_links{kind="client"} == 0 and on (cell) max by (cell) (tallyguard_links{kind="client"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Agents and gateways reach other nodes of its cell, but not {{ $labels.instance }}.
      - alert: TallyguardDiskFault
        expr: tallyguard_disk_fault == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: The disk of {{ $labels.instance }} is {{ $labels.fault }}. Mend it. Restart the node only if it stays hung or old_log, once the other voters are healthy.
      - alert: TallyguardDiskTooSmall
        expr: tallyguard_disk_free_bytes + tallyguard_disk_used_bytes < tallyguard_disk_needed_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.instance }} has less room than its log may need.
      - alert: TallyguardCellNearlyFull
        expr: tallyguard_volumes > 0.9 * tallyguard_volume_limit
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The cell of {{ $labels.instance }} will soon refuse new volumes.
      - alert: TallyguardMemoryNearlyFull
        expr: tallyguard_memory_used_bytes > 0.75 * tallyguard_memory_limit_bytes
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is running out of memory. The other voters hold the same records."
      - alert: TallyguardCannotRestart
        expr: tallyguard_can_restart == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} would not come back after a crash. Mend that before you stop it."
      - alert: TallyguardNoKeeper
        expr: tallyguard_can_park == 0 and tallyguard_applied_index > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no keeper, and could not resume if most nodes crashed together."
      - alert: TallyguardCoreStuck
        expr: tallyguard_core_stuck == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} makes no progress. Restart it only once the other voters are healthy."
      - alert: TallyguardPermitLeftOpen
        expr: max by (cell) (tallyguard_permit_open) == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Cell {{ $labels.cell }} has an open permit, which blocks every other planned stop.
      - alert: TallyguardMoveStuck
        expr: max by (cell) (tallyguard_volumes_moving) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Volumes have left cell {{ $labels.cell }}, and their new cell has not confirmed them.
      - alert: TallyguardMoveConflict
        expr: max by (cell) (tallyguard_move_conflicts) > 0
        labels: { severity: page }
        annotations:
          summary: A volume that is live in cell {{ $labels.cell }} was also live in another cell.

  - name: tallyguard-speed
    rules:
      - alert: TallyguardLeaderUnsteady
        expr: max by (cell) (increase(tallyguard_elections_total[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: Cell {{ $labels.cell }} keeps changing its leader.
      - alert: TallyguardSlowDisk
        expr: histogram_quantile(0.99, rate(tallyguard_sync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The log of {{ $labels.instance }} takes over 20 ms to sync.
      - alert: TallyguardLogLinesLost
        expr: increase(tallyguard_log_lines_lost_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is losing log lines."
      - alert: TallyguardOverloaded
        # Relays hold back what a slow cell cannot take, so its nodes may shed next to nothing.
        expr: >-
          sum by (cell) (rate(tallyguard_shed_total{kind="request"}[5m])) > 100
          or sum(rate(tallyguard_relay_shed_total[5m])) > 100
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }} is{{ else }}The relays are{{ end }} shedding requests. Move volumes to another cell."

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
      # An agent behind gateways remembers a cell that has been taken away, so another relay must still reach it.
      - alert: TallyguardRelayCutOff
        expr: >-
          tallyguard_relay_has_leader == 0 and on (cell) tallyguard_relay_has_leader == 1
          or on (instance) (up{job="tallyguard-relay"} == 1 unless on (instance) tallyguard_relay_has_leader == 1)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reaches no serving node of {{ with $labels.cell }}cell {{ . }}{{ else }}any cell{{ end }}."
      - alert: TallyguardRelayDown
        expr: up{job="tallyguard-relay"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The relay {{ $labels.instance }} is down.
      - alert: TallyguardRelayFull
        expr: increase(tallyguard_relay_clients_refused_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} turns clients away. Raise its limit on open files."
      - alert: TallyguardForgedAnswers
        expr: increase(tallyguard_relay_complaints_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Programs behind {{ $labels.instance }} are getting forged or damaged answers.

  - name: tallyguard-attacks
    rules:
      - alert: TallyguardInstanceFenced
        expr: sum by (cell, reason) (increase(tallyguard_refused_total{reason=~"fenced|claim_lost"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Two instances of one volume ran at once in cell {{ $labels.cell }}.
      - alert: TallyguardBootRefused
        expr: >-
          sum by (cell, reason) (increase(tallyguard_refused_total{
            reason=~"not_attested|version_too_low|signer_retired|wrong_program|revoked|destroyed|stale|forked|missing|corrupt|mesh_behind|wrong_mesh"}[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: Cell {{ $labels.cell }} refused a program ({{ $labels.reason }}). `tallyguard events` names it.
      - alert: TallyguardPeerRejected
        expr: increase(tallyguard_peers_rejected_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Something that is not a node of its cell spoke to the peer port of {{ $labels.instance }}.
      - alert: TallyguardTampering
        expr: sum by (cell, reason) (increase(tallyguard_dropped_total[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: A host is sending {{ $labels.reason }} frames to cell {{ $labels.cell }}.
