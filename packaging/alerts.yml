# Prometheus alert rules. They assume that the scrape job is named "nuhaven". See docs/monitoring.md.
groups:
  - name: nuhaven
    rules:
      - alert: NuhavenDown
        expr: up{job="nuhaven"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes" }
      - alert: NuhavenStorageFailed
        expr: nuhaven_storage_failed == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot write its log and serves only reads" }
      - alert: NuhavenCutOff
        expr: nuhaven_state{state="cut_off"} == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} reaches too few members to deliver messages" }
      - alert: NuhavenRecoveryStalled
        expr: nuhaven_state{state="recovering"} == 1
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has been recovering for 10 minutes" }
      - alert: NuhavenOutboxStalled
        expr: nuhaven_outbox_messages > 0 and rate(nuhaven_engine_delivered_messages_total[2m]) == 0 or nuhaven_problem{kind="outbox_stalled"} == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has pending messages that do not advance" }
      - alert: NuhavenBehind
        expr: nuhaven_lag_seconds > 5
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is behind its sample" }
      - alert: NuhavenProblem
        expr: nuhaven_problem{kind!="incomplete_senders"} == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} reports the problem {{ $labels.kind }}" }
      # A hostile member can cause this problem at every node by exceeding its share, so it is not critical.
      - alert: NuhavenStateIncomplete
        expr: nuhaven_problem{kind="incomplete_senders"} == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} may lack entries of the current state" }
      - alert: NuhavenFollowing
        expr: avg_over_time(nuhaven_following[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is behind and does not vote most of the time" }
      - alert: NuhavenThrottled
        expr: nuhaven_throttled == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} publishes faster than the network delivers its messages" }
      - alert: NuhavenSampleDegraded
        expr: (nuhaven_sample_members - nuhaven_sample_responsive_members) > 0.7 * (nuhaven_sample_members - nuhaven_sample_required_members)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is close to being cut off" }
      - alert: NuhavenEquivocation
        expr: delta(nuhaven_evidence[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} holds new evidence of equivocation" }
      - alert: NuhavenDiskDamage
        expr: nuhaven_storage_damaged_messages > 0 or increase(nuhaven_storage_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} found damaged data on its disk" }
      - alert: NuhavenDiskFilling
        expr: nuhaven_storage_available_bytes < nuhaven_storage_max_bytes - nuhaven_storage_disk_bytes
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} will fill its disk before it reaches its size limit" }
      - alert: NuhavenCertificateExpiring
        expr: nuhaven_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "The API certificate of {{ $labels.instance }} expires within 14 days" }
      - alert: NuhavenPublishSlow
        expr: histogram_quantile(0.99, rate(nuhaven_publish_duration_seconds_bucket[5m])) > 2
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} takes over 2 s to save a message at p99" }
      - alert: NuhavenMemoryHigh
        expr: process_resident_memory_bytes{job="nuhaven"} > 512e6
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} uses more than 512 MB of memory" }
