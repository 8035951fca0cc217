# Each alert has a section of the same name in docs/runbooks.md. Thresholds assume 2 s ledger blocks.
groups:
  - name: nereid-money
    rules:
      - alert: AuditFailed
        expr: max(nereid_audit_failed) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A watchtower's newest audit does not verify."
          runbook: docs/runbooks.md#auditfailed

      - alert: AuditStale
        expr: nereid_audit_age_blocks > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The newest audit of {{ $labels.instance }} is {{ $value }} ledger blocks old."
          runbook: docs/runbooks.md#auditstale

      - alert: SealCountdown
        expr: |
          nereid_ledger_zone_unacknowledged_blocks > 20
          and nereid_ledger_zone_sealed == 0
        labels: { severity: critical }
        annotations:
          summary: "The seal countdown of zone {{ $labels.zone }} has run for {{ $value }} ledger blocks."
          runbook: docs/runbooks.md#sealcountdown

      - alert: ZoneSealed
        expr: nereid_ledger_zone_sealed == 1
        labels: { severity: critical }
        annotations:
          summary: "Zone {{ $labels.zone }} is sealed."
          runbook: docs/runbooks.md#zonesealed

      - alert: FallbackCountdown
        expr: nereid_ledger_zone_unattested_blocks > 300
        labels: { severity: critical }
        annotations:
          summary: "Sealed zone {{ $labels.zone }} has lacked two attestations for {{ $value }} ledger blocks."
          runbook: docs/runbooks.md#fallbackcountdown

      - alert: ZoneKeyRetired
        expr: |
          nereid_ledger_zone_key_retired == 1
          and nereid_ledger_zone_sealed == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The key of zone {{ $labels.zone }} is retired and has no successor."
          runbook: docs/runbooks.md#zonekeyretired

      - alert: BooksOverdue
        expr: |
          nereid_ledger_zone_books_age_blocks > 30
          and nereid_ledger_zone_sealed == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The ledger has had no books from zone {{ $labels.zone }} for {{ $value }} blocks."
          runbook: docs/runbooks.md#booksoverdue

      - alert: BondInUse
        expr: -nereid_ledger_zone_slice / nereid_ledger_zone_bond > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} uses {{ $value | humanizePercentage }} of its bond."
          runbook: docs/runbooks.md#bondinuse

      # The cap fills while the ledger is down, so this uses the last bond that it reported.
      - alert: DebitCapNearlyReached
        expr: |
          max by (zone) (nereid_zone_unsettled_outflow and nereid_zone_serving == 1)
          / max by (zone) (last_over_time(nereid_ledger_zone_bond[1d])) > 0.8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} uses {{ $value | humanizePercentage }} of its net debit cap."
          runbook: docs/runbooks.md#debitcapnearlyreached

      - alert: PayoutsWaiting
        expr: nereid_ledger_zone_payouts_waiting > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Zone {{ $labels.zone }} has {{ $value }} minor units that are due but unpaid."
          runbook: docs/runbooks.md#payoutswaiting

      - alert: ManyExits
        expr: nereid_ledger_zone_open_exits > 1000
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} has {{ $value }} open exits."
          runbook: docs/runbooks.md#manyexits

      - alert: ClaimsUnconfirmed
        expr: |
          sum by (zone, kind) (nereid_watchtower_claims_pending) > 0
          unless on () sum(increase(nereid_ledger_included_claims_total{lane!="books"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kind }} claims of zone {{ $labels.zone }} do not reach the ledger."
          runbook: docs/runbooks.md#claimsunconfirmed

  - name: nereid-payments
    rules:
      - alert: ZoneWithoutLeader
        expr: |
          max by (zone) (last_over_time(nereid_ledger_zone_sealed[1d])) == 0
          unless on (zone) nereid_zone_serving == 1
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: "Zone {{ $labels.zone }} has no leader."
          runbook: docs/runbooks.md#zonewithoutleader

      - alert: WatchtowerQuorumLost
        expr: |
          max by (zone) (last_over_time(nereid_ledger_zone_sealed[1d])) == 0
          unless on (zone) sum by (zone) (nereid_watchtower_active) >= 2
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: "Zone {{ $labels.zone }} has fewer than two active watchtowers."
          runbook: docs/runbooks.md#watchtowerquorumlost

      # `for` must exceed block_interval_millis and the scrape interval.
      - alert: LedgerStalled
        expr: absent(nereid_ledger_height != nereid_ledger_height offset 10s)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The ledger has made no block for 30 s."
          runbook: docs/runbooks.md#ledgerstalled

      - alert: LedgerCopyRecovering
        expr: nereid_ledger_caught_up == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not count toward the ledger's quorum."
          runbook: docs/runbooks.md#ledgercopyrecovering

      - alert: LinksDown
        expr: |
          max by (zone) (nereid_zone_links_down)
          > on () group_left () sum(nereid_ledger_zone_sealed or vector(0))
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} cannot reach {{ $value }} peer zones."
          runbook: docs/runbooks.md#linksdown

      - alert: PaymentsSlow
        expr: |
          histogram_quantile(0.99, sum by (zone, le) (rate(nereid_zone_payment_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 latency of zone {{ $labels.zone }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#paymentsslow

      - alert: ZoneOverloaded
        expr: |
          sum by (zone) (rate(nereid_zone_submissions_total{outcome="overloaded"}[1m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} sheds {{ $value | humanize }} submissions a second."
          runbook: docs/runbooks.md#zoneoverloaded

      - alert: ChannelLimitNearlyReached
        expr: max by (zone) (nereid_zone_channels / nereid_zone_max_channels) > 0.8
        labels: { severity: warning }
        annotations:
          summary: "Zone {{ $labels.zone }} holds {{ $value | humanizePercentage }} of its channel limit."
          runbook: docs/runbooks.md#channellimitnearlyreached

      - alert: BlocksRejected
        expr: increase(nereid_watchtower_rejected_blocks_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejected a block of zone {{ $labels.zone }}."
          runbook: docs/runbooks.md#blocksrejected

  - name: nereid-nodes
    rules:
      # A node fails a check only after the condition has lasted, so this needs no delay.
      - alert: HealthCheckFailed
        expr: |
          nereid_health_check_failed == 1
          unless on (role, zone) (nereid_zone_serving and on (zone) nereid_ledger_zone_sealed == 1)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} fails the check {{ $labels.check }}."
          runbook: docs/runbooks.md#healthcheckfailed

      - alert: NodeLagging
        expr: |
          (
            nereid_zone_ledger_height < on () group_left () max(nereid_ledger_height offset 20s)
            or nereid_watchtower_synced_height
              < on (zone) group_left () max by (zone) (nereid_zone_released_height offset 20s)
          )
          unless on (zone) nereid_ledger_zone_sealed == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is more than 20 s behind in zone {{ $labels.zone }}."
          runbook: docs/runbooks.md#nodelagging

      - alert: GatewayWithoutLeader
        expr: nereid_gateway_zones_with_leader < on () group_left () count(max by (zone) (nereid_zone_serving) == 1)
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches the leaders of only {{ $value }} zones."
          runbook: docs/runbooks.md#gatewaywithoutleader

      - alert: NodeDown
        expr: up{job="nereid"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#nodedown

      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="nereid"}[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
          runbook: docs/runbooks.md#noderestarting

      - alert: NodeRecovering
        expr: |
          (nereid_zone_caught_up == 0 or nereid_watchtower_active == 0)
          unless on (zone) nereid_ledger_zone_sealed == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not count toward the quorum of zone {{ $labels.zone }}."
          runbook: docs/runbooks.md#noderecovering

      - alert: DiskFilling
        expr: |
          nereid_disk_available_bytes / nereid_disk_size_bytes < 0.1
          or predict_linear(nereid_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within 6 hours."
          runbook: docs/runbooks.md#diskfilling

      - alert: HeapNearlyFull
        expr: min_over_time(nereid_heap_used_bytes[10m]) / nereid_heap_max_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The heap of {{ $labels.instance }} stays {{ $value | humanizePercentage }} full."
          runbook: docs/runbooks.md#heapnearlyfull

      - alert: CertificateExpiring
        expr: |
          nereid_certificate_expiry_time_seconds - time() < 30 * 86400
          or nereid_gateway_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#certificateexpiring
