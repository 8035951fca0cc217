# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy network fires no alert
    interval: 1m
    input_series:
      - { values: 0+0x30, series: 'nereid_health_check_failed{instance="watchtower-0", role="watchtower", check="disk_stalled"}' }
      - { values: 9+0x30, series: 'nereid_watchtower_synced_height{instance="watchtower-0", zone="7"}' }
      - { values: 9+0x30, series: 'nereid_zone_released_height{instance="zone-7-0", zone="7"}' }
      - { values: 2+0x30, series: 'nereid_gateway_zones_with_leader{instance="gateway-0"}' }
      - { values: 1+0x30, series: 'up{job="nereid", instance="zone-0-0", role="zone", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_audit_failed{instance="watchtower-0"}' }
      - { values: 3+0x30, series: 'nereid_audit_age_blocks{instance="watchtower-0"}' }
      - { values: 0+30x30, series: 'nereid_ledger_height{instance="ledger"}' }
      - { values: 2+0x30, series: 'nereid_ledger_zone_unacknowledged_blocks{instance="ledger", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_ledger_zone_key_retired{instance="ledger", zone="0"}' }
      - { values: 5+0x30, series: 'nereid_ledger_zone_books_age_blocks{instance="ledger", zone="0"}' }
      - { values: 900+0x30, series: 'nereid_ledger_zone_slice{instance="ledger", zone="0"}' }
      - { values: 1000+0x30, series: 'nereid_ledger_zone_bond{instance="ledger", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_ledger_zone_payouts_waiting{instance="ledger", zone="0"}' }
      - { values: 3+0x30, series: 'nereid_ledger_zone_open_exits{instance="ledger", zone="0"}' }
      - { values: 0+9x30, series: 'nereid_ledger_included_claims_total{instance="ledger", lane="challenges"}' }
      - { values: 4+0x30, series: 'nereid_watchtower_claims_pending{instance="watchtower-0", zone="0", kind="challenge"}' }
      - { values: 1+0x30, series: 'nereid_watchtower_active{instance="watchtower-0", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_watchtower_active{instance="watchtower-1", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_watchtower_rejected_blocks_total{instance="watchtower-0", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_zone_serving{instance="zone-0-0", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_zone_serving{instance="zone-2-0", zone="2"}' }
      - { values: 100+0x30, series: 'nereid_zone_unsettled_outflow{instance="zone-2-0", zone="2"}' }
      - { values: 1000+0x30, series: 'nereid_ledger_zone_bond{instance="ledger", zone="2"}' }
      - { values: 0+0x30, series: 'nereid_zone_links_down{instance="zone-0-0", zone="0"}' }
      - { values: 0+600x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="0.01"}' }
      - { values: 0+600x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="1"}' }
      - { values: 0+600x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="+Inf"}' }
      - { values: 5+0x30, series: 'nereid_zone_submissions_total{instance="zone-0-0", zone="0", outcome="overloaded"}' }
      - { values: 260+0x30, series: 'nereid_zone_channels{instance="zone-0-0", zone="0"}' }
      - { values: 1000+0x30, series: 'nereid_zone_max_channels{instance="zone-0-0", zone="0"}' }
      - { values: 5+0x30, series: 'process_start_time_seconds{job="nereid", instance="zone-0-0", zone="0"}' }
      - { values: 50+0x30, series: 'nereid_disk_available_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 100+0x30, series: 'nereid_disk_size_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 50+0x30, series: 'nereid_heap_used_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 100+0x30, series: 'nereid_heap_max_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 9000000+0x30, series: 'nereid_certificate_expiry_time_seconds{instance="zone-0-0", zone="0"}' }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: every alert fires on its fault
    interval: 1m
    input_series:
      - { values: 1+0x30, series: 'nereid_health_check_failed{instance="watchtower-0", role="watchtower", check="disk_stalled"}' }
      - { values: 3+0x30, series: 'nereid_watchtower_synced_height{instance="watchtower-0", zone="7"}' }
      - { values: 9+0x30, series: 'nereid_zone_released_height{instance="zone-7-0", zone="7"}' }
      - { values: 0+0x30, series: 'nereid_gateway_zones_with_leader{instance="gateway-0"}' }
      - { values: 0+0x30, series: 'up{job="nereid", instance="zone-0-0", role="zone", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_audit_failed{instance="watchtower-0"}' }
      - { values: 40+0x30, series: 'nereid_audit_age_blocks{instance="watchtower-0"}' }
      - { values: 7+0x30, series: 'nereid_ledger_height{instance="ledger"}' }
      - { values: 25+0x30, series: 'nereid_ledger_zone_unacknowledged_blocks{instance="ledger", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="1"}' }
      - { values: 0+30x30, series: 'nereid_ledger_zone_unattested_blocks{instance="ledger", zone="1"}' }
      - { values: 1+0x30, series: 'nereid_ledger_zone_key_retired{instance="ledger", zone="0"}' }
      - { values: 40+0x30, series: 'nereid_ledger_zone_books_age_blocks{instance="ledger", zone="0"}' }
      - { values: -600+0x30, series: 'nereid_ledger_zone_slice{instance="ledger", zone="0"}' }
      - { values: 1000+0x30, series: 'nereid_ledger_zone_bond{instance="ledger", zone="0"}' }
      - { values: 5+0x30, series: 'nereid_ledger_zone_payouts_waiting{instance="ledger", zone="0"}' }
      - { values: 2000+0x30, series: 'nereid_ledger_zone_open_exits{instance="ledger", zone="0"}' }
      - { values: 9+0x30, series: 'nereid_ledger_included_claims_total{instance="ledger", lane="challenges"}' }
      - { values: 4+0x30, series: 'nereid_watchtower_claims_pending{instance="watchtower-0", zone="0", kind="challenge"}' }
      - { values: 0+0x30, series: 'nereid_watchtower_active{instance="watchtower-0", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_watchtower_active{instance="watchtower-1", zone="0"}' }
      - { values: 0+1x30, series: 'nereid_watchtower_rejected_blocks_total{instance="watchtower-0", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_zone_serving{instance="zone-0-0", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_zone_serving{instance="zone-2-0", zone="2"}' }
      - { values: 900+0x30, series: 'nereid_zone_unsettled_outflow{instance="zone-2-0", zone="2"}' }
      - { values: 1000+0x30, series: 'nereid_ledger_zone_bond{instance="ledger", zone="2"}' }
      - { values: 2+0x30, series: 'nereid_zone_links_down{instance="zone-0-0", zone="0"}' }
      - { values: 0+0x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="0.01"}' }
      - { values: 0+600x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="1"}' }
      - { values: 0+600x30, series: 'nereid_zone_payment_seconds_bucket{instance="zone-0-0", zone="0", le="+Inf"}' }
      - { values: 0+600x30, series: 'nereid_zone_submissions_total{instance="zone-0-0", zone="0", outcome="overloaded"}' }
      - { values: 900+0x30, series: 'nereid_zone_channels{instance="zone-0-0", zone="0"}' }
      - { values: 1000+0x30, series: 'nereid_zone_max_channels{instance="zone-0-0", zone="0"}' }
      - { values: 0+60x30, series: 'process_start_time_seconds{job="nereid", instance="zone-0-0", zone="0"}' }
      - { values: 5+0x30, series: 'nereid_disk_available_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 100+0x30, series: 'nereid_disk_size_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 90+0x30, series: 'nereid_heap_used_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 100+0x30, series: 'nereid_heap_max_bytes{instance="zone-0-0", zone="0"}' }
      - { values: 86400+0x30, series: 'nereid_certificate_expiry_time_seconds{instance="zone-0-0", zone="0"}' }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { value: 1, labels: '{alertname="AuditFailed"}' }
          - { value: 1, labels: '{alertname="AuditStale"}' }
          - { value: 1, labels: '{alertname="SealCountdown"}' }
          - { value: 1, labels: '{alertname="ZoneSealed"}' }
          - { value: 1, labels: '{alertname="FallbackCountdown"}' }
          - { value: 1, labels: '{alertname="ZoneKeyRetired"}' }
          - { value: 1, labels: '{alertname="BooksOverdue"}' }
          - { value: 1, labels: '{alertname="BondInUse"}' }
          - { value: 1, labels: '{alertname="DebitCapNearlyReached"}' }
          - { value: 1, labels: '{alertname="PayoutsWaiting"}' }
          - { value: 1, labels: '{alertname="ManyExits"}' }
          - { value: 1, labels: '{alertname="ClaimsUnconfirmed"}' }
          - { value: 1, labels: '{alertname="ZoneWithoutLeader"}' }
          - { value: 1, labels: '{alertname="WatchtowerQuorumLost"}' }
          - { value: 1, labels: '{alertname="LedgerStalled"}' }
          - { value: 1, labels: '{alertname="LinksDown"}' }
          - { value: 1, labels: '{alertname="PaymentsSlow"}' }
          - { value: 1, labels: '{alertname="ZoneOverloaded"}' }
          - { value: 1, labels: '{alertname="ChannelLimitNearlyReached"}' }
          - { value: 1, labels: '{alertname="BlocksRejected"}' }
          - { value: 1, labels: '{alertname="HealthCheckFailed"}' }
          - { value: 1, labels: '{alertname="NodeLagging"}' }
          - { value: 1, labels: '{alertname="GatewayWithoutLeader"}' }
          - { value: 1, labels: '{alertname="NodeDown"}' }
          - { value: 1, labels: '{alertname="NodeRestarting"}' }
          - { value: 1, labels: '{alertname="NodeRecovering"}' }
          - { value: 1, labels: '{alertname="DiskFilling"}' }
          - { value: 1, labels: '{alertname="HeapNearlyFull"}' }
          - { value: 1, labels: '{alertname="CertificateExpiring"}' }

  - name: the net debit cap is still watched while the ledger is down
    interval: 1m
    input_series:
      - { values: 1000 1000 stale, series: 'nereid_ledger_zone_bond{instance="ledger", zone="0"}' }
      - { values: 1+0x30, series: 'nereid_zone_serving{instance="zone-0-0", zone="0"}' }
      - { values: 0+40x30, series: 'nereid_zone_unsettled_outflow{instance="zone-0-0", zone="0"}' }
    promql_expr_test:
      - expr: group by (zone) (ALERTS{alertname="DebitCapNearlyReached", alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { value: 1, labels: '{zone="0"}' }

  - name: each zone of a lost group fires, although its targets have no zone label
    interval: 1m
    input_series:
      - { values: 0+0x30, series: 'up{job="nereid", instance="zone-0-0", role="zone", server="server-0"}' }
      - { values: 0 0 stale, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="0"}' }
      - { values: 0 0 stale, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="3"}' }
      - { values: 1 1 stale, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="6"}' }
    promql_expr_test:
      - expr: count by (zone) (ALERTS{alertname=~"ZoneWithoutLeader|WatchtowerQuorumLost", alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { value: 2, labels: '{zone="0"}' }
          - { value: 2, labels: '{zone="3"}' }

  - name: a ledger that stalls at 3m45s fires at the second evaluation
    interval: 5s
    input_series:
      - { values: 0+5x45 225+0x30, series: 'nereid_ledger_height{instance="ledger"}' }
    promql_expr_test:
      - expr: group(ALERTS{alertname="LedgerStalled", alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: "{}" }

  - name: a zone that is sealed after a ledger failover needs no leader, and a recovering copy fires
    interval: 1m
    input_series:
      - { values: 0 0 stale, series: 'nereid_ledger_zone_sealed{instance="ledger", zone="0"}' }
      - { values: _ _ 1+0x20, series: 'nereid_ledger_zone_sealed{instance="ledger-1", zone="0"}' }
      - { values: 1 1 0+0x20, series: 'nereid_ledger_caught_up{instance="ledger"}' }
      - { values: 1+0x22, series: 'nereid_ledger_caught_up{instance="ledger-1"}' }
      - { values: 0+30x22, series: 'nereid_ledger_height{instance="ledger-1"}' }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"ZoneWithoutLeader|WatchtowerQuorumLost|LedgerCopy.*"})
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="LedgerCopyRecovering", instance="ledger"}' }
