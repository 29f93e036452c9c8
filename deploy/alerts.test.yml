# Stories for `promtool test rules`. Each checks which alerts fire, and that no other does.
rule_files: [alerts.yml]
tests:
  - name: a node that is rebuilt in time wakes nobody, and one that is not does
    interval: 1m
    input_series:
      - { series: 'rookery_fleet_replicas_away{job="rookery", instance="a"}', values: "0 9x5 0x5 9x5 stale" }
      - { series: 'rookery_fleet_replicas_away{job="rookery", instance="b"}', values: "_x19 9x10" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 12m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 24m
        exp_samples: [{ labels: '{alertname="RookeryReplicasAway"}', value: 1 }]

  - name: a restart that overlaps another wakes nobody, and a wait that lasts says what to run
    interval: 1m
    input_series:
      - { series: 'rookery_blocked_by{job="rookery", instance="a", peer="db3"}', values: "1 stale _x3 1x5" }
      - { series: 'rookery_blocked_by{job="rookery", instance="b", peer="db3"}', values: "_x5 1x5" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: [] }
    alert_rule_test:
      - alertname: RookeryWaitingForNode
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, job: rookery, peer: db3 }
            exp_annotations:
              summary: Partitions wait for node db3, or for the disk that it had.
              action: Bring it back, or if it is gone for good, run `rookery fleet forget db3`.

  - name: a zone that is down wakes somebody, and once it is forgotten a ticket asks for another
    interval: 1m
    input_series:
      - { series: 'rookery_fleet_zones_down{job="rookery"}', values: "1x5 0x20" }
      - { series: 'rookery_fleet_partitions_crowded{job="rookery"}', values: "0x5 9x20" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="RookeryZoneDown"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="RookeryZonesCrowded"}', value: 1 }]

  - name: a node that has served from an old disk wakes somebody at once
    interval: 1m
    input_series:
      - { series: 'rookery_served_from_old_disk{job="rookery", instance="a"}', values: "0 0 1" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="RookeryServedFromOldDisk"}', value: 1 }]

  - name: a difference that three replicas report is one alert, at once
    interval: 1m
    input_series:
      - { series: 'rookery_replicas_differing{job="rookery", instance="a"}', values: "0 1 0" }
      - { series: 'rookery_replicas_differing{job="rookery", instance="b"}', values: "0 1 0" }
      - { series: 'rookery_replicas_differing{job="rookery", instance="c"}', values: "0 1 0" }
      - { series: 'rookery_moves_differing{job="rookery", instance="a"}', values: "0 0 1" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="RookeryReplicasDiffer"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="RookeryMoveDiffered"}', value: 1 }]

  - name: an election is no outage of the directory
    interval: 1m
    input_series:
      - { series: 'rookery_leads_directory{job="rookery", instance="a"}', values: "1 1 0 0 0 0 0 0" }
      - { series: 'rookery_leads_directory{job="rookery", instance="b"}', values: "0 0 0 1 1 0 0 0" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{ labels: '{alertname="RookeryDirectoryDown"}', value: 1 }]

  - name: one slow database in a hundred is borne, and ten are not
    interval: 1m
    input_series:
      - { series: 'rookery_fleet_databases_active{job="rookery"}', values: "100x40" }
      - { series: 'rookery_fleet_databases_slow{job="rookery"}', values: "1x20 10x20" }
    promql_expr_test:
      - { expr: "ALERTS", eval_time: 20m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="RookeryDatabasesSlow"}', value: 1 }]

  - name: a fleet without backups has a ticket until it schedules some
    interval: 1m
    input_series:
      - { series: 'rookery_fleet_backups_off{job="rookery"}', values: "1x15 0x5" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{ labels: '{alertname="RookeryNoBackups"}', value: 1 }]
      - { expr: "ALERTS", eval_time: 18m, exp_samples: [] }
