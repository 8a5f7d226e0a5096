groups:
  - name: waypost
    rules:
      - alert: WaypostNodeDown
        expr: up{job="waypost"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or remove it if it is gone for good."
      - alert: WaypostNoOwner
        expr: max(waypost_groups_ownerless) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A group has no owner, so its positions or edits wait. `waypost cluster status` says for which node."
      - alert: WaypostWaitsForAdministrator
        expr: max(waypost_cluster_waits) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Something is held back until you confirm it. `waypost cluster status` says what, and how."
      - alert: WaypostTooFewReplicas
        expr: max(waypost_cluster_groups_short) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A group has fewer than three replicas. Add a node."
      - alert: WaypostReplicaBehind
        expr: waypost_replicas_behind > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Check its disk, CPU and network."
      - alert: WaypostReplicaDamaged
        expr: increase(waypost_replicas_set_aside_total[1h]) > 0 or waypost_history_damaged > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged files, and is rebuilding them. Check its disk."
      - alert: WaypostReplicasDiverged
        expr: increase(waypost_shard_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicas disagreed, and the odd one was set aside. Keep its files, and check its memory."
      - alert: WaypostJudgingFailed
        expr: sum(increase(waypost_engine_faults_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Judging a position failed, and its device started afresh. The owner's log names it and the cause."
      - alert: WaypostOperatorNearLimit
        expr: max by (operator, limit) (waypost_limit_fill) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Operator {{ or $labels.operator \"(named only to the admin key)\" }} is near its limit {{ $labels.limit }}."
      - alert: WaypostDiskFilling
        expr: waypost_disk_free_bytes - waypost_disk_reserve_bytes < 0.1 * waypost_disk_total_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will refuse positions when its disk is full. Add space or set a retention."
      - alert: WaypostRefusingPositions
        expr: sum by (reason) (rate(waypost_shard_refusals_total{reason=~"overloaded|disk_full|blocked"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Positions keep being refused as {{ $labels.reason }}. They wait at their senders."
      - alert: WaypostSlowSaves
        expr: histogram_quantile(0.99, sum by (le) (rate(waypost_save_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Saving takes over a second at p99. Check CPU and disk syncs, or add nodes."
      - alert: WaypostSinkLagging
        expr: max by (operator, sink) (waypost_sink_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sink {{ $labels.sink }} is behind. `waypost sinks list` shows its error."
      - alert: WaypostBackupOld
        expr: >-
          min(waypost_backup_age_seconds)
          > (3 * max(waypost_backup_interval_seconds > 0) or vector(26 * 3600))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The last backup is three intervals old, or over a day if it does not repeat. See what `waypost backup` prints.
      - alert: WaypostArchiveBehind
        expr: max(waypost_archive_lag_seconds) > 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: History is not reaching the archive, so the disks are filling. The nodes' logs give the store's error.
      - alert: WaypostArchiveDamaged
        expr: increase(waypost_archive_damaged_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: An object of the archive is damaged or missing. The query that met it was told its name.
      - alert: WaypostSourceLostRecords
        expr: increase(waypost_tracker_lost_total{protocol="kafka"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: Kafka deleted positions before they were read. See `waypost sources list`.
