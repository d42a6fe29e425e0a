# Example alert rules for the metrics at /metrics. Scrape at least every 15 s.
groups:
  - name: kestrel
    rules:
      - alert: KestrelDaemonDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `kestrel doctor` there."

      - alert: KestrelSettingsNotApplied
        expr: kestrel_daemon_problems > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not applied its configuration. `kestrel status` says why."

      - alert: KestrelPeerUnreachable
        expr: kestrel_peer_connected == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.peer }} on any link."

      - alert: KestrelCommandsAtRisk
        expr: kestrel_peer_command_promise_holds == 0 and kestrel_peer_connected == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The links to {{ $labels.peer }} cannot deliver 99.9% of commands in time. `kestrel status` says why."

      - alert: KestrelCommandsDropped
        expr: >
          sum without (reason) (rate(kestrel_dropped_packets_total{class="command"}[1m]))
          > 0.001 * (rate(kestrel_offered_packets_total{class="command"}[1m])
          + rate(kestrel_delivered_packets_total{class="command"}[1m]))
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} dropped more than 0.1% of commands in the last minute."

      - alert: KestrelVideoShed
        expr: kestrel_stream_max_shed_ratio > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of a stream to {{ $labels.peer }} is shed. Lower its bit rate."

      - alert: KestrelProtectionBelowMinimum
        expr: kestrel_streams_below_minimum_protection > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A stream to {{ $labels.peer }} would not survive the loss of one link."

      - alert: KestrelLinkDown
        expr: kestrel_link_up == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.instance }} is down."

      - alert: KestrelAllowanceNearlySpent
        expr: kestrel_link_used_bytes > 0.8 * kestrel_link_allowance_bytes
        labels: { severity: warning }
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.instance }} has used over 80% of its allowance."

      - alert: KestrelStoreUnavailable
        expr: kestrel_bulk_store_available == 0 or kestrel_bulk_corrupt_stores_total > 0 or kestrel_bulk_lost_messages > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The store of {{ $labels.instance }} is unavailable or was corrupt. Check its disk and its log."

      - alert: KestrelStoreNearlyFull
        expr: kestrel_bulk_outbox_fill_ratio > 0.9 or kestrel_bulk_disk_full == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses new messages, or soon will."

      - alert: KestrelMessagesExpired
        expr: kestrel_bulk_held_messages{state="expired"} > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} expired messages. Run `kestrel bulk retry` or `purge`."
