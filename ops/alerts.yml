# Prometheus alert rules. Each expects the nodes under the job `keel`, as in prometheus.yml here.
# docs/runbook.md says what to do about each. Ages are shares of the cluster's own max-age.
groups:
  - name: keel
    interval: 5s
    rules:
      - alert: KeelInstallsAboutToStop
        expr: time() - max(keel_beat_timestamp_seconds{job="keel"}) > max(keel_max_age_seconds{job="keel"}) / 3
        labels: {severity: page}
        annotations:
          summary: The newest beat is {{ $value | humanizeDuration }} old. Every install is refused once it expires.

      - alert: KeelNoLeader
        expr: absent(keel_leader{job="keel"} == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No replica leads, so nothing can be revoked or published.

      - alert: KeelMirrorStale
        expr: >
          (scalar(max(keel_beat_timestamp_seconds{job="keel"})) - keel_beat_timestamp_seconds{job="keel"}
          > keel_max_age_seconds / 3) and keel_serving == 1
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the newest beat."

      - alert: KeelNodeDown
        expr: up{job="keel"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: KeelNodeNotServing
        expr: keel_serving{job="keel"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is still catching up."

      - alert: KeelNodeWarns
        expr: keel_warnings{job="keel"} > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a warning, which `keel status` shows."

      - alert: KeelStoreDown
        expr: min by (store) (avg_over_time(keel_store_up{job="keel"}[3m])) < 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The object store {{ $labels.store }} is down or refuses writes."

      - alert: KeelSpaceRunningOut
        expr: >
          keel_space_free_bytes{job="keel"} < keel_space_size_bytes / 2
          and predict_linear(keel_space_free_bytes[2d], 14 * 86400) < 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}: its {{ $labels.place }} has {{ $value | humanize1024 }}B left, which at this rate lasts under two weeks."

      - alert: KeelMirrorOverloaded
        expr: rate(keel_requests_shed_total{job="keel"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning downloads away."

      - alert: KeelFetchesUnrecorded
        expr: increase(keel_requests_unrecorded_total{job="keel"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its trail, so `keel who` has a gap."

      - alert: KeelRootExpiring
        expr: max(keel_root_expiry_timestamp_seconds{job="keel"}) - time() < 30 * 86400
        labels: {severity: page}
        annotations:
          summary: The root expires in {{ $value | humanizeDuration }}, and installs stop with it.

      - alert: KeelCertificateExpiring
        expr: (keel_certificate_expiry_timestamp_seconds{job="keel"} > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
