# Example Prometheus alerts for the metrics of `kedge dashboard`. docs/operate.md says what to do about each.
groups:
  - name: kedge
    rules:
      - alert: KedgeUnwatched
        expr: up{job="kedge"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "`kedge dashboard` does not answer, so no other alert can fire."}
      - alert: KedgeNoLeader
        # Between allocations there is none either. So this needs a run that was seen, and whose end was not.
        expr: >
          kedge_up == 0 and last_over_time(kedge_running[1d]) == 1
          unless ignoring(state) kedge_job_state == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No leader answers, so nothing is being saved."}
      - alert: KedgeJobStandsStill
        expr: max without(state) (kedge_job_state{state=~"broken|waiting|out-of-nodes|gave-up"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The job should be running, and is not. `kedge status` says why."}
      - alert: KedgeJobNotBack
        # Set this to more than the job's longest wait in the queue.
        expr: max without(state) (kedge_job_state{state="stopped"}) == 1
        for: 12h
        labels: {severity: critical}
        annotations: {summary: "The job has stopped, and no allocation has resumed it. See whether one is in the queue."}
      - alert: KedgeCritical
        expr: kedge_health{level="critical"} == 1 unless ignoring(level, state) kedge_job_state{state=~"broken|waiting|out-of-nodes|gave-up"} == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Nothing can be saved, or nothing restored. Run `kedge status`."}
      - alert: KedgeWarning
        expr: kedge_health{level="warning"} == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Checkpoints are late, or less safe than they should be. Run `kedge status`."}
      - alert: KedgeWorkAtRisk
        expr: kedge_work_at_risk_seconds{loss="domain"} > ignoring(loss) (3 * kedge_interval_seconds)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "One dead rack would cost {{ $value | humanizeDuration }} of work."}
      - alert: KedgeSkipping
        expr: kedge_skips_in_a_row >= 2
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} checkpoints in a row were skipped. `kedge status` says why."}
      - alert: KedgeStoreDown
        expr: kedge_store_up == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store fails, so nothing becomes durable."}
      - alert: KedgeDurableIsOld
        # Set this to about three drains.
        expr: kedge_work_at_risk_seconds{loss="all"} > 7200
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store is {{ $value | humanizeDuration }} of work behind."}
      - alert: KedgeCheckpointLost
        expr: kedge_lost_checkpoints > 0
        labels: {severity: warning}
        annotations: {summary: "A checkpoint is lost. Run `kedge verify`."}
      - alert: KedgePinStranded
        expr: kedge_pins_stranded > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A pinned checkpoint is lost or out of reach. Bring back its nodes."}
      - alert: KedgePinMissed
        expr: kedge_pins_missed > 0
        labels: {severity: warning}
        annotations: {summary: "A checkpoint that the job wanted to keep was skipped."}
      - alert: KedgeBlowUp
        expr: kedge_blow_ups > 0
        labels: {severity: critical}
        annotations: {summary: "The model's state has gained NaNs or infinities. `kedge status` names the last clean checkpoint."}
      - alert: KedgeStraggler
        expr: kedge_node_late >= 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} held up {{ $value }} checkpoints in a row."}
      - alert: KedgeDiskFull
        expr: kedge_tier_fullest_ratio{tier="disk"} > 0.95
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A node's disk is near its cap. `kedge status` names it."}
      - alert: KedgeDiskSick
        expr: kedge_sick_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node's disk hangs or fails. `kedge status` names it."}
      - alert: KedgeCostsTooMuch
        expr: rate(kedge_pause_seconds_total[1h]) + rate(kedge_slowdown_seconds_total[1h]) > 0.02
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Pauses and slowdown take {{ $value | humanizePercentage }} of the runtime."}
