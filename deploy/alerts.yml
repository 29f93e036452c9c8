# Alert rules for Prometheus. docs/operating.md says how to scrape, and what each metric means.
# They take each cell of a cluster to be a job whose name begins with "rookery". `make console` tests them.
groups:
  - name: rookery-fleet
    rules:
      - alert: RookeryDirectoryDown
        expr: max by (job) (rookery_leads_directory) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node leads the directory.
          action: Databases go on, but nothing is created or repaired. See `rookery fleet status`.

      - alert: RookeryUnreachable
        expr: max by (job) (up{job=~"rookery.*"}) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node can be scraped.
          action: See whether the nodes run, and whether the token of Prometheus is still good.

      - alert: RookeryReplicasAway
        expr: max by (job) (rookery_fleet_replicas_away) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} replicas are on nodes that do not answer, and are not rebuilt yet."
          action: One more failure may stop their databases. Bring the nodes back, or add some.

      - alert: RookeryReplicasMissing
        expr: max by (job) (rookery_fleet_partitions_short) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions have fewer than three replicas, as after `rookery fleet forget`."
          action: One more failure may stop or lose their databases. Add nodes, and they are rebuilt by themselves.

      - alert: RookeryZoneDown
        expr: max by (job) (rookery_fleet_zones_down) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: A whole zone is down, and its replicas are not rebuilt in zones that already have one.
          action: >-
            Bring it back, or add nodes in it or in a new zone. If it is gone for good, `rookery fleet forget`
            each of its nodes, and their replicas are rebuilt in the zones that are left.

      - alert: RookeryZonesCrowded
        expr: max by (job) (rookery_fleet_partitions_crowded) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} partitions have two replicas in one zone, and would not survive its loss."
          action: Add nodes in a third zone. The replicas then move there by themselves.

      - alert: RookeryDatabasesSlow
        expr: >-
          max by (job) (avg_over_time(rookery_fleet_databases_slow[5m]))
          > 0.05 * max by (job) (avg_over_time(rookery_fleet_databases_active[5m]))
        for: 10m
        labels: { severity: page }
        annotations:
          summary: Over 5% of the active databases have a p99 above 50 ms, within their rates.
          action: Look for a full node in the console, and see that the autopilot is on.

      - alert: RookeryFleetFull
        expr: max by (job) (rookery_fleet_nodes_short) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} nodes are too full, and no other has room."
          action: Add nodes. `rookery fleet plan` says what is short.

      - alert: RookeryNodeNotRelieved
        expr: max by (job, node, resource) (rookery_fleet_fullness_ratio) > 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.node }} stays past its ceiling for {{ $labels.resource }}."
          action: See that the autopilot is on, and read its reasons with `rookery fleet autopilot`.

      - alert: RookeryArchiveBehind
        expr: rookery_archive_lag_seconds > 300
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not archived its commits for five minutes."
          action: Its log says why. See that it can write to the place that `rookery fleet backups` shows.

      - alert: RookeryNoBackups
        expr: max by (job) (rookery_fleet_backups_off) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: No backups are scheduled, so a dropped table or the loss of most disks cannot be undone.
          action: Run `rookery fleet backups --to PLACE --every 1d`.

      - alert: RookeryBackupsNotPruned
        expr: max by (job) (rookery_fleet_backups_unpruned) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The older backups of {{ $value }} databases cannot be removed, so their place keeps growing."
          action: "`rookery fleet backups` says which, and why. Allow the nodes to delete there; if the bucket has no bulk delete, set AWS_DISABLE_BULK_DELETE=true."

      - alert: RookeryBackupsFailing
        expr: max by (job) (rookery_fleet_backups_failing) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The backups or restores of {{ $value }} databases have failed."
          action: "`rookery fleet backups` says which, and why."

      - alert: RookeryDatabasesNearlyFull
        expr: max by (job) (rookery_fleet_databases_nearly_full) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} databases have used nine tenths of their sizes."
          action: Their writes will soon be refused, unless they are resized.

      - alert: RookeryReplicasDiffer
        expr: max by (job) (rookery_replicas_differing) > 0
        labels: { severity: page }
        annotations:
          summary: The replicas of a partition do not hold the same rows.
          action: "`rookery fleet status` names the database and the node. See When copies differ, in docs/operating.md."

      - alert: RookeryMoveDiffered
        expr: max by (job) (rookery_moves_differing) > 0
        labels: { severity: ticket }
        annotations:
          summary: A split or merge was called off, since what it had copied differed from its source.
          action: "Nothing is lost. `rookery fleet status` names the database. See When copies differ, in docs/operating.md."

      - alert: RookeryWaitingForNode
        expr: max by (job, peer) (rookery_blocked_by) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Partitions wait for node {{ $labels.peer }}, or for the disk that it had."
          action: "Bring it back, or if it is gone for good, run `rookery fleet forget {{ $labels.peer }}`."

  - name: rookery-node
    rules:
      - alert: RookeryNodeNotReady
        expr: rookery_ready == 0 and rookery_replicas > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds replicas, but takes no clients."
          action: Its /readyz says why.

      - alert: RookeryNodeNotCaughtUp
        expr: rookery_caught_up == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          action: Stop no other node. `rookery fleet status` says what it waits for.

      - alert: RookeryNodeRestarting
        expr: resets(rookery_uptime_seconds[30m]) >= 3
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."
          action: Read its log. A node stops at once if its disk fails.

      - alert: RookeryReplicaSetAside
        expr: rookery_replicas_set_aside > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps replicas in files, since they may hold the last copy of some commits."
          action: Run `rookery fleet set-aside list`. Restore what you need, and remove them.

      - alert: RookeryServedFromOldDisk
        expr: rookery_served_from_old_disk > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} started on an old disk, and served before a peer could say so."
          action: >-
            If another disk of one of its partitions was old too, commits are lost. Check the databases that
            have a replica there. Restarting the node clears this alert.

      - alert: RookeryDiskFilling
        expr: predict_linear(rookery_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours."
          action: Add nodes, or drain this one.

      - alert: RookeryMemoryHigh
        expr: rookery_memory_resident_bytes > 0.95 * rookery_memory_limit_bytes
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds over 95% of its memory."
          action: Leave it more room with a lower --memory.
