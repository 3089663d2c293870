# Prometheus alert rules for members that a job named "underway" scrapes. Give each target the label
# `set`, with the name of its set.
groups:
  - name: underway
    rules:
      - alert: UnderwayMemberDown
        expr: up{job="underway"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: UnderwayNoLeader
        expr: count by (set) (up{job="underway"}) unless count by (set) (underway_member_state == 1)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The set {{ $labels.set }} has no leader." }
      - alert: UnderwayMemberUnhealthy
        expr: underway_healthy == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is cut off, far behind or catching up." }
      - alert: UnderwayApplyLag
        expr: underway_apply_lag_microseconds > 1e6
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} applies writes over a second late." }
      - alert: UnderwaySlowDisk
        expr: rate(underway_log_sync_seconds_sum[5m]) / rate(underway_log_sync_seconds_count[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} takes over 50 ms to sync its log." }
      - alert: UnderwayOverloaded
        expr: rate(underway_overload_refusals_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} keeps refusing requests for overload." }
      - alert: UnderwayDiskLow
        expr: underway_disk_room_for_jobs_bytes < underway_table_bytes / 10
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Jobs will soon wait for disk space on {{ $labels.instance }}." }
      - alert: UnderwayDiskFull
        expr: underway_disk_room_for_writes_bytes == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has no room for inserts." }
      - alert: UnderwayJobStuck
        expr: underway_job_checkpoint_age_seconds > 600 and underway_job_working == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Job {{ $labels.id }} saves no progress on {{ $labels.instance }}." }
      - alert: UnderwayArchiveBehind
        expr: min by (set) (underway_archive_age_seconds) > 60
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The archiver of {{ $labels.set }} has stopped or fallen behind." }
      - alert: UnderwayNoArchive
        expr: count by (set) (underway_member_state) unless count by (set) (underway_archive_age_seconds)
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The set {{ $labels.set }} has no archive." }
      - alert: UnderwayWrongClock
        expr: underway_expiry_delay_seconds > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "A wrong clock delays expiry in {{ $labels.set }}." }
      - alert: UnderwayMixedReleases
        expr: count by (set) (count by (set, release) (underway_release)) > 1
        for: 1d
        labels: { severity: warning }
        annotations: { summary: "The upgrade of {{ $labels.set }} is unfinished." }
