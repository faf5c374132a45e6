# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a short ejection pages nobody, and lasting two-way voting does
    interval: 5s
    input_series:
      - {series: 'ledgerline_cell_voting_seats{cell="c",node="g1"}', values: "3 2 3 3 2x10"}
      - {series: 'ledgerline_cell_voting_seats{cell="c",node="g2"}', values: "3 2 3 3 2x10"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 25s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40s
        exp_samples: [{labels: '{alertname="TwoWayVoting"}', value: 1}]

  - name: the pool is low when any variant lacks a standby
    interval: 1m
    input_series:
      - {series: 'ledgerline_cell_standbys{cell="c",variant="btree"}', values: "2 0 0 0"}
      - {series: 'ledgerline_cell_standbys{cell="c",variant="lsm"}', values: "2 1 1 1"}
    alert_rule_test:
      - alertname: PoolLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {cell: c, variant: btree, severity: ticket}
            exp_annotations: {summary: c has no btree standby ready}

  - name: an audit log that is behind gets a ticket, and one that is filling pages
    interval: 1m
    input_series:
      - {series: 'ledgerline_cell_audit_log_lag_seconds{cell="c"}', values: "30 130 190"}
      - {series: 'ledgerline_cell_audit_log_backlog_ratio{cell="c"}', values: "0.1 0.3 0.6"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30s, exp_samples: []}
      - expr: count by (alertname) (ALERTS)
        eval_time: 90s
        exp_samples: [{labels: '{alertname="AuditLogBehind"}', value: 1}]
      - expr: count by (alertname) (ALERTS{severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="AuditLogFilling"}', value: 1}]

  - name: unchecked rounds are named for good
    interval: 1m
    input_series:
      - {series: 'ledgerline_cell_unchecked_rounds{cell="c",node="g1",first_round="700"}', values: "40x300"}
    alert_rule_test:
      - alertname: UncheckedRounds
        eval_time: 5h
        exp_alerts:
          - exp_labels: {cell: c, first_round: "700", severity: ticket}
            exp_annotations: {summary: "40 rounds of c, from round 700 on, rest on two seats alone"}

  - name: a failed audit shows for an hour
    interval: 1m
    input_series:
      - {series: 'ledgerline_cell_last_failed_audit_timestamp_seconds{cell="c"}', values: "0x69 4200x70"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 65m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 71m
        exp_samples: [{labels: '{alertname="AuditFailed"}', value: 1}]
      - {expr: ALERTS, eval_time: 131m, exp_samples: []}

  - name: a cell is silent when its gateways are cut off or down, but not when one is
    interval: 5s
    input_series:
      - {series: 'up{job="ledgerline",cell="cut",node="g1"}', values: "1x10"}
      - {series: 'ledgerline_gateway_hears_leader{cell="cut",node="g1"}', values: "0x10"}
      - {series: 'up{job="ledgerline",cell="down",node="g1"}', values: "0x10"}
      - {series: 'up{job="ledgerline",cell="well",node="g1"}', values: "0x10"}
      - {series: 'ledgerline_gateway_hears_leader{cell="well",node="g2"}', values: "1x10"}
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertname="NoLeader",alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{cell="cut"}', value: 1}, {labels: '{cell="down"}', value: 1}]

  - name: bad contents page at once, and a cluster that has never been verified is not overdue
    interval: 1m
    input_series:
      - {series: ledgerline_verify_bad_files, values: "0 2 2"}
      - {series: ledgerline_verify_due_timestamp_seconds, values: "0 0 0"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{alertname="ContentsDamaged"}', value: 1}]

  - name: a console that stops counting bad files is noticed, but a short gap is not
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-console"}', values: "1x40"}
      - {series: ledgerline_verify_bad_files, values: "0 stale _x8 0 stale"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ContentsUnwatched"}', value: 1}]

  - name: a run that failed raises its own alert, and a switch that is put off does after a day
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-console"}', values: "1x40"}
      - {series: ledgerline_verify_incomplete_runs, values: "1x40"}
      - {series: 'ledgerline_cell_awaits_switch{cell="c"}', values: "1x1450"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="VerifyIncomplete"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1445m
        exp_samples: [{labels: '{alertname="UpgradeUnfinished"}', value: 1}]

  - name: a store that takes no saves alerts once that has lasted
    interval: 1m
    input_series:
      - {series: 'ledgerline_contents_unsavable', values: "0 1x20"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="StoreTakesNoSaves"}', value: 1}]

  - name: collect is overdue where records lapse now, unless the trash has no contents
    interval: 1m
    input_series:
      - {series: 'ledgerline_trash_lapsed_records{cell="late"}', values: "0 0 5 9"}
      - {series: 'ledgerline_trash_bytes{cell="late"}', values: "90 90 40 0"}
      - {series: 'ledgerline_trash_lapsed_records{cell="once"}', values: "7 7 7 7"}
      - {series: 'ledgerline_trash_bytes{cell="once"}', values: "90 90 90 90"}
      - {series: 'ledgerline_trash_lapsed_records{cell="names"}', values: "0 0 5 9"}
      - {series: 'ledgerline_trash_bytes{cell="names"}', values: "0 0 0 0"}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="CollectOverdue", cell="late"}', value: 1}]
