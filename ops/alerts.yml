# Prometheus alert rules. Scrape each process's admin port under the job name "rubicon".
groups:
  - name: rubicon-safety
    rules:
      - alert: RubiconConflictingVotes
        expr: rubicon_master_conflicting_votes_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw a validator vote twice; its key is misused or runs in two processes"
      - alert: RubiconProposalsRefused
        expr: increase(rubicon_proposals_refused_total[5m]) > 5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses a collator's blocks; its log gives the reason"
      - alert: RubiconStoreDamaged
        expr: rubicon_store_damage_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data since its start; check the disk"

  - name: rubicon-progress
    rules:
      - alert: RubiconMasterChainStalled
        expr: min(rubicon_master_age_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "No master block for {{ $value | humanizeDuration }}; a third of the validators may be unreachable"
      - alert: RubiconChainDown
        # Without any running collator or verifier, the two stall alerts have no series to compare.
        expr: absent(rubicon_master_age_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No collator or verifier can be scraped"
      - alert: RubiconShardStalled
        expr: min by (shard) (rubicon_shard_block_age_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has had no final block for {{ $value | humanizeDuration }}"
      - alert: RubiconProcessDown
        expr: up{job="rubicon"} == 0 or rubicon_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has not caught up"
      - alert: RubiconReplicaLagging
        expr: rubicon_shard_lag_blocks > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind on shard {{ $labels.shard }}"
      - alert: RubiconSliceMissing
        expr: rubicon_missing_slice_source_shard >= 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for a slice from shard {{ $value }} to shard {{ $labels.shard }}"
      - alert: RubiconBlockAttemptsFailing
        expr: sum by (instance, outcome, reason) (rate(rubicon_attempts_total{outcome!="produced"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Blocks of {{ $labels.instance }} are {{ $labels.outcome }}: {{ $labels.reason }}"
      - alert: RubiconOwnershipFlapping
        expr: max by (shard) (changes(rubicon_shard_is_owner[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} changed its owner {{ $value }} times in 15 minutes"

  - name: rubicon-history
    rules:
      - alert: RubiconIndexerShardUnreachable
        expr: rubicon_indexer_unreachable_shards > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read {{ $value }} shards"
      - alert: RubiconIndexerGap
        expr: delta(rubicon_indexer_gaps[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost history that was pruned before it could be read"

  - name: rubicon-capacity
    rules:
      - alert: RubiconQueueOld
        expr: max by (shard) (rubicon_queue_age_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Credits to shard {{ $labels.shard }} wait {{ $value | humanizeDuration }}; see rubicon_hot_account_backlog"
      - alert: RubiconPaymentsRefusedForLoad
        expr: sum by (shard, reason) (rate(rubicon_admission_refusals_total{reason=~"overloaded|destination_congested"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses {{ $value | humanize }} payments per second: {{ $labels.reason }}"
      - alert: RubiconDiskSlow
        expr: histogram_quantile(0.99, rate(rubicon_store_sync_seconds_bucket[5m])) > 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log syncs of {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99"
      - alert: RubiconDiskGrowing
        # Set the threshold below the size of your smallest data volume.
        expr: predict_linear(rubicon_disk_bytes[1h], 24 * 3600) > 100e9
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will hold {{ $value | humanize }}B within a day"
      - alert: RubiconGatewayAtLimit
        expr: rate(rubicon_gateway_limited_requests_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests at its limit {{ $labels.limit }}"
