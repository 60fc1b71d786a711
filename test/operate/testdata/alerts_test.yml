# For `promtool test rules`. A sample comes each minute, and the instance names the story.
rule_files: [../../../docs/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="kedge",instance="no dashboard"}', values: 0x600}

      - {series: 'kedge_up{instance="cluster died"}', values: 1 0x600}
      - {series: 'kedge_running{instance="cluster died"}', values: 1 stale}
      - {series: 'kedge_job_state{instance="cluster died",state="finished"}', values: 0x600}

      - {series: 'kedge_up{instance="finished"}', values: 1 0x600}
      - {series: 'kedge_running{instance="finished"}', values: 1 stale}
      - {series: 'kedge_job_state{instance="finished",state="finished"}', values: 0 1x600}

      - {series: 'kedge_job_state{instance="quick relaunch",state="broken"}', values: 0 1 0x600}
      - {series: 'kedge_health{instance="quick relaunch",level="critical"}', values: 0 1 0x600}

      - {series: 'kedge_job_state{instance="no spare",state="broken"}', values: 1 1 0x600}
      - {series: 'kedge_job_state{instance="no spare",state="waiting"}', values: 0 0 1x600}
      - {series: 'kedge_health{instance="no spare",level="critical"}', values: 1x600}

      - {series: 'kedge_health{instance="critical",level="critical"}', values: 1x600}
      - {series: 'kedge_health{instance="ailing",level="warning"}', values: 1x600}
      - {series: 'kedge_interval_seconds{instance="ailing"}', values: 300x600}
      - {series: 'kedge_work_at_risk_seconds{instance="ailing",loss="domain"}', values: 1000x600}
      - {series: 'kedge_work_at_risk_seconds{instance="ailing",loss="all"}', values: 8000x600}
      - {series: 'kedge_skips_in_a_row{instance="ailing"}', values: 2x600}
      - {series: 'kedge_store_up{instance="ailing"}', values: 0x600}
      - {series: 'kedge_lost_checkpoints{instance="ailing"}', values: 1x600}
      - {series: 'kedge_pins_stranded{instance="ailing"}', values: 1x600}
      - {series: 'kedge_pins_missed{instance="ailing"}', values: 1x600}
      - {series: 'kedge_blow_ups{instance="blown up"}', values: 1x600}
      - {series: 'kedge_node_late{instance="ailing",node="n1"}', values: 3x600}
      - {series: 'kedge_tier_fullest_ratio{instance="ailing",tier="disk"}', values: 0.99x600}
      - {series: 'kedge_pause_seconds_total{instance="ailing"}', values: 0+3x600}
      - {series: 'kedge_slowdown_seconds_total{instance="ailing"}', values: 0+3x600}
      - {series: 'kedge_sick_disks{instance="ailing"}', values: 1x600}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KedgeUnwatched",instance="no dashboard"}', value: 1}
          - {labels: '{alertname="KedgeNoLeader",instance="cluster died"}', value: 1}
          - {labels: '{alertname="KedgeJobStandsStill",instance="no spare"}', value: 1}
          - {labels: '{alertname="KedgeCritical",instance="critical"}', value: 1}
          - {labels: '{alertname="KedgeBlowUp",instance="blown up"}', value: 1}
      # All eleven other rules fire for the ailing job, and none has lapsed by the morning.
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 9h
        exp_samples:
          - {labels: '{instance="no dashboard"}', value: 1}
          - {labels: '{instance="cluster died"}', value: 1}
          - {labels: '{instance="no spare"}', value: 1}
          - {labels: '{instance="critical"}', value: 1}
          - {labels: '{instance="blown up"}', value: 1}
          - {labels: '{instance="ailing"}', value: 12}
  - interval: 1m
    input_series:
      - {series: 'kedge_job_state{instance="left the queue",state="stopped"}', values: 1x800}
      - {series: 'kedge_job_state{instance="came back",state="stopped"}', values: 1x600 0x100 1x100}
      - {series: 'kedge_job_state{instance="done",state="finished"}', values: 1x800}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 13h
        exp_samples:
          - {labels: '{alertname="KedgeJobNotBack",instance="left the queue"}', value: 1}
