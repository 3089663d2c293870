# For `promtool test rules`. The set `well` is as it should be, and in `ill` all is wrong.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="underway", set="well", instance="well"}', values: 1x1500 }
      - { series: 'up{job="underway", set="ill", instance="ill"}', values: 0x1500 }
      - { series: 'underway_member_state{job="underway", set="well", instance="well"}', values: 1x1500 }
      - { series: 'underway_member_state{job="underway", set="ill", instance="ill"}', values: 2x1500 }
      - { series: 'underway_healthy{job="underway", set="well", instance="well"}', values: 1x1500 }
      - { series: 'underway_healthy{job="underway", set="ill", instance="ill"}', values: 0x1500 }
      - { series: 'underway_apply_lag_microseconds{job="underway", set="well", instance="well"}', values: 900x1500 }
      - { series: 'underway_apply_lag_microseconds{job="underway", set="ill", instance="ill"}', values: 5000000x1500 }
      - { series: 'underway_log_sync_seconds_sum{job="underway", set="well", instance="well"}', values: 0+1x1500 }
      - { series: 'underway_log_sync_seconds_sum{job="underway", set="ill", instance="ill"}', values: 0+100x1500 }
      - { series: 'underway_log_sync_seconds_count{job="underway", set="well", instance="well"}', values: 0+1000x1500 }
      - { series: 'underway_log_sync_seconds_count{job="underway", set="ill", instance="ill"}', values: 0+1000x1500 }
      - { series: 'underway_overload_refusals_total{job="underway", set="well", instance="well"}', values: 7x1500 }
      - { series: 'underway_overload_refusals_total{job="underway", set="ill", instance="ill"}', values: 0+7x1500 }
      - { series: 'underway_table_bytes{job="underway", set="well", instance="well"}', values: 1000x1500 }
      - { series: 'underway_table_bytes{job="underway", set="ill", instance="ill"}', values: 1000x1500 }
      - { series: 'underway_disk_room_for_jobs_bytes{job="underway", set="well", instance="well"}', values: 500x1500 }
      - { series: 'underway_disk_room_for_jobs_bytes{job="underway", set="ill", instance="ill"}', values: 0x1500 }
      - { series: 'underway_disk_room_for_writes_bytes{job="underway", set="well", instance="well"}', values: 900x1500 }
      - { series: 'underway_disk_room_for_writes_bytes{job="underway", set="ill", instance="ill"}', values: 0x1500 }
      - { series: 'underway_job_checkpoint_age_seconds{job="underway", set="well", instance="well", id="7"}', values: 900x1500 }
      - { series: 'underway_job_checkpoint_age_seconds{job="underway", set="ill", instance="ill", id="7"}', values: 900x1500 }
      - { series: 'underway_job_working{job="underway", set="well", instance="well", id="7"}', values: 0x1500 }
      - { series: 'underway_job_working{job="underway", set="ill", instance="ill", id="7"}', values: 1x1500 }
      - { series: 'underway_archive_age_seconds{job="underway", set="well", instance="well"}', values: 1x1500 }
      - { series: 'underway_archive_age_seconds{job="underway", set="ill", instance="ill"}', values: 900x1500 }
      - { series: 'underway_expiry_delay_seconds{job="underway", set="well", instance="well"}', values: 0x1500 }
      - { series: 'underway_expiry_delay_seconds{job="underway", set="ill", instance="ill"}', values: 9x1500 }
      - { series: 'underway_release{job="underway", set="well", instance="well", release="0.7.0"}', values: 1x1500 }
      - { series: 'underway_release{job="underway", set="ill", instance="ill", release="0.7.0"}', values: 1x1500 }
      - { series: 'underway_release{set="ill", release="0.6.1"}', values: 1x1500 }
      - { series: 'underway_member_state{set="unarchived"}', values: 1x1500 }
    promql_expr_test:
      - expr: count by (set) (ALERTS{alertstate="firing"})
        eval_time: 1490m
        exp_samples:
          - { labels: '{set="ill"}', value: 12 }
          - { labels: '{set="unarchived"}', value: 1 }
