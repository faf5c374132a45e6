# docs/operating/ALERTS.md has a section for each alert, under its name.
#
# Every gateway that hears the leader reports the whole cell, so the rules take one
# value a cell. None rests on an executor's own metrics, which a liar could forge.
groups:
  - name: ledgerline
    rules:
      - alert: NoLeader
        expr: count by (cell) (up{job="ledgerline"}) unless on (cell) ledgerline_gateway_hears_leader == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No gateway of {{ $labels.cell }} hears a leader"}

      - alert: NoMajority
        expr: max by (cell) (ledgerline_cell_voting_seats) < 2
        for: 10s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} refuses requests: fewer than two seats vote"}

      - alert: TwoWayVoting
        expr: max by (cell) (ledgerline_cell_voting_seats) == 2
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} votes two ways: one more fault stops it"}

      - alert: ExecutorLied
        expr: time() - max by (cell) (ledgerline_cell_last_ejection_timestamp_seconds{reason=~"wrong|early"}) < 3600
        labels: {severity: page}
        annotations: {summary: "An executor of {{ $labels.cell }} was outvoted within the hour"}

      - alert: AuditFailed
        expr: time() - max by (cell) (ledgerline_cell_last_failed_audit_timestamp_seconds) < 3600
        labels: {severity: page}
        annotations: {summary: "An executor of {{ $labels.cell }} failed an audit within the hour"}

      - alert: TrustingOneCopy
        expr: max by (cell) (ledgerline_cell_trusting_one_copy) == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} believes one copy without a vote"}

      - alert: UncheckedRounds
        expr: max by (cell, first_round) (ledgerline_cell_unchecked_rounds) > 0
        labels: {severity: ticket}
        annotations: {summary: '{{ printf "%.0f" $value }} rounds of {{ $labels.cell }}, from round {{ $labels.first_round }} on, rest on two seats alone'}

      - alert: MonitorAlarm
        expr: max by (cell) (ledgerline_cell_alarms - ledgerline_cell_quarantine) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} has raised an alarm: see ledgerline status"}

      - alert: RequestsRefused
        expr: |
          sum by (cell) (rate(ledgerline_gateway_unvoted_requests_total[1m]))
            > 0.01 * sum by (cell) (rate(ledgerline_gateway_wait_seconds_count[1m]))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the requests to {{ $labels.cell }} get no voted reply"}

      - alert: AuditLogBehind
        expr: max by (cell) (ledgerline_cell_audit_log_lag_seconds) > 120
        labels: {severity: ticket}
        annotations: {summary: "The audit log of {{ $labels.cell }} has not been archived for over two minutes"}

      - alert: AuditLogFilling
        expr: max by (cell) (ledgerline_cell_audit_log_backlog_ratio) > 0.5
        labels: {severity: page}
        annotations: {summary: "The audit log of {{ $labels.cell }} is over half full: once it is full, users cannot write"}

      - alert: PoolLow
        expr: max by (cell, variant) (ledgerline_cell_standbys) < 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cell }} has no {{ $labels.variant }} standby ready"}

      - alert: VariantQuarantined
        expr: max by (cell) (ledgerline_cell_quarantine) == 1
        labels: {severity: ticket}
        annotations: {summary: "A variant of {{ $labels.cell }} is quarantined"}

      - alert: NodeDown
        expr: min by (cell, member) (ledgerline_cell_member_down) == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.member }} of {{ $labels.cell }} is down"}

      - alert: RebuildSlow
        expr: min by (cell, member) (ledgerline_cell_member_rebuilding) == 1
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.member }} of {{ $labels.cell }} has been rebuilding for two hours"}

      - alert: FrequentEjections
        expr: max by (cell) (increase(ledgerline_cell_ejections_total[15m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cell }} keeps ejecting executors"}

      - alert: SlowReplies
        expr: histogram_quantile(0.99, sum by (cell, class, le) (rate(ledgerline_gateway_wait_seconds_bucket[1m]))) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of a {{ $labels.class }} in {{ $labels.cell }} is over 100 ms"}

      - alert: ExpiriesLate
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(ledgerline_cell_expiry_lateness_seconds_bucket[1m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Leases in {{ $labels.cell }} end over a second late"}

      - alert: UpgradeUnfinished
        expr: max by (cell) (ledgerline_cell_awaits_switch) == 1
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cell }} has had newer rules for a day, and still follows the old"}

      # These come from the console.
      - alert: ContentsDamaged
        expr: max(ledgerline_verify_bad_files) > 0
        labels: {severity: page}
        annotations: {summary: "The contents of {{ $value }} files are damaged or missing"}

      - alert: ContentsUnwatched
        expr: count(up{job="ledgerline-console"}) unless count(ledgerline_verify_bad_files or ledgerline_verify_incomplete_runs)
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No console tells the results of verify, so damaged contents would raise no alert"}

      - alert: StoreTakesNoSaves
        expr: max(ledgerline_contents_unsavable) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "The store of contents takes no saves"}

      - alert: VerifyIncomplete
        expr: max(ledgerline_verify_incomplete_runs) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A run of verify has failed, or left paths unchecked"}

      - alert: VerifyOverdue
        # With no schedule, a run is due 30 days after the last one ended.
        expr: time() - (max(ledgerline_verify_due_timestamp_seconds) > 0 or (max(ledgerline_verify_ended_timestamp_seconds) > 0) + 30 * 86400) > 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A run of verify has not ended a week after it was due"}

      - alert: CollectOverdue
        expr: max by (cell) (increase(ledgerline_trash_lapsed_records[1d])) > 0 and max by (cell) (max_over_time(ledgerline_trash_bytes[1d])) > 0
        labels: {severity: ticket}
        annotations: {summary: "No run of collect has come for what expired from the trash of {{ $labels.cell }}"}
