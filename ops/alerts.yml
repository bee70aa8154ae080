# Prometheus alert rules. Scrape each process's admin port under the job name "rubicon".
groups:
  - name: rubicon-safety
    rules:
      - alert: RubiconForkDetected
        expr: rubicon_master_fork_detected == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds two conflicting final master blocks, and has halted"
      - alert: RubiconAwaitingConfirmation
        expr: rubicon_master_awaiting_confirmation == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot resume: too many validators have empty or restored disks"
      - alert: RubiconDuplicateKey
        expr: increase(rubicon_network_duplicate_identities_total[5m]) > 0 or (rubicon_network_duplicate_identities_total > 0 unless rubicon_network_duplicate_identities_total offset 5m)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees two processes with one key; its log names the key"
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
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready; its /ready gives the reason"
      - alert: RubiconClockOffset
        expr: abs(rubicon_clock_offset_seconds) > 1
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from chain time"
      - alert: RubiconClockNotSet
        expr: rubicon_clock_is_set == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not know the chain time; /ready gives the reason"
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
      - alert: RubiconMasterBlockMissing
        expr: rubicon_missing_master_height > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for master block {{ $value }}, so credits to shard {{ $labels.shard }} wait"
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
      - alert: RubiconArchiverLagging
        expr: rubicon_archiver_lag_blocks > 100
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} master blocks behind"
      - alert: RubiconArchiveFailing
        expr: rate(rubicon_archive_failures_total[2m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive; its log gives the error"
      - alert: RubiconArchiverUnready
        expr: rubicon_archiver_ready == 0 or (up{job="rubicon"} == 0 and on (instance) max_over_time(rubicon_archiver_ready[7d]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or does not archive; blocks that only replicas hold can be lost"
      - alert: RubiconArchiveDamaged
        expr: rubicon_archiver_repairs_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found archive objects missing or damaged since its start; check the storage"
      - alert: RubiconPaymentsDropped
        expr: rubicon_indexer_dropped_payment_files > 0
        labels: {severity: critical}
        annotations:
          summary: "A recovery has undone final payments; {{ $labels.instance }} lists them in dropped/ in its data directory"
      - alert: RubiconLogOverBudget
        expr: rubicon_unarchived_budget_ratio > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over half of its disk budget for blocks that are not archived"
      - alert: RubiconStorageFull
        expr: rubicon_storage_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for more unarchived blocks; payments stop if a quorum needs it"
      - alert: RubiconHistoryLost
        expr: rubicon_archiver_lost_blocks_total > 0 or rubicon_archiver_incomplete_heights > 0 or rubicon_indexer_incomplete_heights > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks blocks that neither the archive nor a replica has"
      - alert: RubiconIndexerLagging
        expr: rubicon_indexer_lag_seconds > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the chain"
      - alert: RubiconIndexerRebuilt
        expr: rubicon_indexer_rebuilds_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has rebuilt its database since its start; its log gives the reason"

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
      - alert: RubiconNameLookupSlow
        expr: rate(rubicon_name_lookup_seconds_bucket{le="1.2"}[5m]) < ignoring (le) 0.5 * rate(rubicon_name_lookup_seconds_bucket{le="+Inf"}[5m])
        labels: {severity: warning}
        annotations:
          summary: "Most DNS lookups of {{ $labels.instance }} take over 1.2 s"
      - alert: RubiconLogLinesDropped
        expr: increase(rubicon_log_dropped_lines_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because its standard error is blocked or fails"
      - alert: RubiconDiskGrowing
        expr: predict_linear(rubicon_disk_free_bytes[1h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day"
      - alert: RubiconDiskNearlyFull
        expr: rubicon_disk_free_bytes / rubicon_disk_size_bytes < 0.1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free"
      - alert: RubiconMemoryHigh
        expr: rubicon_memory_usage_ratio > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The machine or container of {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory"
      - alert: RubiconCertificateExpiring
        expr: rubicon_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 14 days, or has expired"
      - alert: RubiconApiNearLimit
        expr: rubicon_api_limit_usage_ratio > 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} use {{ $value | humanizePercentage }} of {{ $labels.limit }}"
      - alert: RubiconApiAtLimit
        expr: rate(rubicon_api_refusals_total[5m]) > 1 or rate(rubicon_api_evictions_total[5m]) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses or disconnects clients at its limit {{ $labels.limit }}"
