# Makes each rule of alerts.yml fire, and not for the healthy instance b. Run: promtool test rules ops/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'rubicon_master_conflicting_votes_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_proposals_refused_total{instance="a"}', values: '0+2x200'}
      - {series: 'rubicon_name_lookup_seconds_bucket{instance="a",le="1.2"}', values: '0x200'}
      - {series: 'rubicon_name_lookup_seconds_bucket{instance="a",le="+Inf"}', values: '0+1x200'}
      - {series: 'rubicon_name_lookup_seconds_bucket{instance="b",le="1.2"}', values: '0+1x200'}
      - {series: 'rubicon_name_lookup_seconds_bucket{instance="b",le="+Inf"}', values: '0+1x200'}
      - {series: 'rubicon_log_dropped_lines_total{instance="a"}', values: '0+1x200'}
      - {series: 'rubicon_log_dropped_lines_total{instance="b"}', values: '1x200'}
      - {series: 'rubicon_store_damage_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_master_age_seconds{instance="a"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="a",shard="1"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="b",shard="1"}', values: '0.5x200'}
      - {series: 'up{job="rubicon",instance="a"}', values: '0x200'}
      - {series: 'rubicon_shard_lag_blocks{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_missing_master_height{instance="a",shard="1"}', values: '7x200'}
      - {series: 'rubicon_missing_master_height{instance="b",shard="1"}', values: '0x200'}
      - {series: 'rubicon_missing_slice_source_shard{instance="a",shard="1"}', values: '0x200'}
      - {series: 'rubicon_missing_slice_source_shard{instance="a",shard="0"}', values: '-1x200'}
      - {series: 'rubicon_attempts_total{instance="a",outcome="aborted",reason="missing_slice"}', values: '0+10x200'}
      - {series: 'rubicon_attempts_total{instance="a",outcome="produced",reason="certified"}', values: '0+90x200'}
      - {series: 'rubicon_shard_is_owner{instance="a",shard="0"}', values: '0x110 1 0 1 0 1x80'}
      - {series: 'rubicon_master_fork_detected{instance="a"}', values: '1x200'}
      - {series: 'rubicon_master_fork_detected{instance="b"}', values: '0x200'}
      - {series: 'rubicon_master_awaiting_confirmation{instance="a"}', values: '1x200'}
      - {series: 'rubicon_master_awaiting_confirmation{instance="b"}', values: '0x200'}
      - {series: 'rubicon_network_duplicate_identities_total{instance="a"}', values: '_x118 1x82'}
      - {series: 'rubicon_network_duplicate_identities_total{instance="b"}', values: '3x200'}
      - {series: 'rubicon_clock_offset_seconds{instance="a"}', values: '-30x200'}
      - {series: 'rubicon_clock_offset_seconds{instance="b"}', values: '0.2x200'}
      - {series: 'rubicon_clock_is_set{instance="a"}', values: '0x200'}
      - {series: 'rubicon_clock_is_set{instance="b"}', values: '1x200'}
      - {series: 'rubicon_archiver_lag_blocks{instance="a"}', values: '500x200'}
      - {series: 'rubicon_archiver_lag_blocks{instance="b"}', values: '3x200'}
      - {series: 'rubicon_archive_failures_total{instance="a"}', values: '0+60x200'}
      - {series: 'rubicon_archive_failures_total{instance="b"}', values: '4x200'}
      - {series: 'rubicon_unarchived_budget_ratio{instance="a"}', values: '1.5x200'}
      - {series: 'rubicon_unarchived_budget_ratio{instance="b"}', values: '0.1x200'}
      - {series: 'rubicon_storage_full{instance="a"}', values: '1x200'}
      - {series: 'rubicon_storage_full{instance="b"}', values: '0x200'}
      - {series: 'rubicon_archiver_lost_blocks_total{instance="a"}', values: '2x200'}
      - {series: 'rubicon_archiver_lost_blocks_total{instance="b"}', values: '0x200'}
      - {series: 'rubicon_archiver_ready{job="rubicon",instance="a"}', values: '1x60'}
      - {series: 'rubicon_archiver_ready{instance="b"}', values: '1x200'}
      - {series: 'rubicon_archiver_ready{instance="c"}', values: '0x200'}
      - {series: 'rubicon_archiver_repairs_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_archiver_repairs_total{instance="b"}', values: '0x200'}
      - {series: 'rubicon_indexer_dropped_payment_files{instance="a"}', values: '1x200'}
      - {series: 'rubicon_indexer_dropped_payment_files{instance="b"}', values: '0x200'}
      - {series: 'rubicon_archiver_incomplete_heights{instance="c"}', values: '4x200'}
      - {series: 'rubicon_indexer_incomplete_heights{instance="d"}', values: '4x200'}
      - {series: 'rubicon_indexer_lag_seconds{instance="a"}', values: '48x200'}
      - {series: 'rubicon_indexer_lag_seconds{instance="b"}', values: '1x200'}
      - {series: 'rubicon_indexer_rebuilds_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_indexer_rebuilds_total{instance="b"}', values: '0x200'}
      - {series: 'rubicon_disk_free_bytes{instance="a"}', values: '5x200'}
      - {series: 'rubicon_disk_free_bytes{instance="b"}', values: '50x200'}
      - {series: 'rubicon_disk_size_bytes{instance="a"}', values: '100x200'}
      - {series: 'rubicon_disk_size_bytes{instance="b"}', values: '100x200'}
      - {series: 'rubicon_memory_usage_ratio{instance="a"}', values: '0.95x200'}
      - {series: 'rubicon_memory_usage_ratio{instance="b"}', values: '0.5x200'}
      - {series: 'rubicon_certificate_expiry_timestamp_seconds{instance="a"}', values: '86400x200'}
      - {series: 'rubicon_certificate_expiry_timestamp_seconds{instance="b"}', values: '8640000x200'}
      - {series: 'rubicon_queue_age_seconds{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_admission_refusals_total{shard="0",reason="overloaded"}', values: '0+120x200'}
      - {series: 'rubicon_admission_refusals_total{shard="0",reason="bad_signature"}', values: '0+120x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="0.2"}', values: '0x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="0.3"}', values: '0+100x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="+Inf"}', values: '0+100x200'}
      - {series: 'rubicon_disk_free_bytes{instance="c"}', values: '1000-1x200'}
      - {series: 'rubicon_api_limit_usage_ratio{instance="a",limit="max_connections"}', values: '0.8x200'}
      - {series: 'rubicon_api_refusals_total{instance="a",limit="max_exports"}', values: '0+120x200'}
    alert_rule_test:
      - eval_time: 2h
        alertname: RubiconConflictingVotes
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a saw a validator vote twice; its key is misused or runs in two processes"}
      - eval_time: 2h
        alertname: RubiconProposalsRefused
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a refuses a collator's blocks; its log gives the reason"}
      - eval_time: 2h
        alertname: RubiconStoreDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a found damaged data since its start; check the disk"}
      - eval_time: 2h
        alertname: RubiconMasterChainStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No master block for 11s; a third of the validators may be unreachable"}
      - eval_time: 2h
        alertname: RubiconShardStalled
        exp_alerts:
          - exp_labels: {severity: critical, shard: "0"}
            exp_annotations: {summary: "Shard 0 has had no final block for 11s"}
      - eval_time: 2h
        alertname: RubiconProcessDown
        exp_alerts:
          - exp_labels: {severity: warning, job: rubicon, instance: a}
            exp_annotations: {summary: "a is down or not ready; its /ready gives the reason"}
      - eval_time: 2h
        alertname: RubiconReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, shard: "0"}
            exp_annotations: {summary: "a is 11 blocks behind on shard 0"}
      - eval_time: 2h
        alertname: RubiconMasterBlockMissing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, shard: "1"}
            exp_annotations: {summary: "a waits for master block 7, so credits to shard 1 wait"}
      - eval_time: 2h
        alertname: RubiconSliceMissing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, shard: "1"}
            exp_annotations: {summary: "a waits for a slice from shard 0 to shard 1"}
      - eval_time: 2h
        alertname: RubiconBlockAttemptsFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, outcome: aborted, reason: missing_slice}
            exp_annotations: {summary: "Blocks of a are aborted: missing_slice"}
      - eval_time: 2h
        alertname: RubiconOwnershipFlapping
        exp_alerts:
          - exp_labels: {severity: warning, shard: "0"}
            exp_annotations: {summary: "Shard 0 changed its owner 5 times in 15 minutes"}
      - eval_time: 2h
        alertname: RubiconForkDetected
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a holds two conflicting final master blocks, and has halted"}
      - eval_time: 2h
        alertname: RubiconAwaitingConfirmation
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot resume: too many validators have empty or restored disks"}
      - eval_time: 2h
        alertname: RubiconDuplicateKey
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a sees two processes with one key; its log names the key"}
      - eval_time: 2h
        alertname: RubiconClockOffset
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The wall clock of a is 30s from chain time"}
      - eval_time: 2h
        alertname: RubiconClockNotSet
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a does not know the chain time; /ready gives the reason"}
      - eval_time: 2h
        alertname: RubiconArchiverLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a is 500 master blocks behind"}
      - eval_time: 2h
        alertname: RubiconArchiveFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot use the archive; its log gives the error"}
      - eval_time: 2h
        alertname: RubiconLogOverBudget
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a uses over half of its disk budget for blocks that are not archived"}
      - eval_time: 2h
        alertname: RubiconStorageFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a has no room for more unarchived blocks; payments stop if a quorum needs it"}
      - eval_time: 2h
        alertname: RubiconArchiverUnready
        exp_alerts:
          - exp_labels: {severity: critical, job: rubicon, instance: a}
            exp_annotations: {summary: "a is down or does not archive; blocks that only replicas hold can be lost"}
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "c is down or does not archive; blocks that only replicas hold can be lost"}
      - eval_time: 2h
        alertname: RubiconArchiveDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a found archive objects missing or damaged since its start; check the storage"}
      - eval_time: 2h
        alertname: RubiconPaymentsDropped
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A recovery has undone final payments; a lists them in dropped/ in its data directory"}
      - eval_time: 2h
        alertname: RubiconHistoryLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "c lacks blocks that neither the archive nor a replica has"}
          - exp_labels: {severity: critical, instance: d}
            exp_annotations: {summary: "d lacks blocks that neither the archive nor a replica has"}
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a lacks blocks that neither the archive nor a replica has"}
      - eval_time: 2h
        alertname: RubiconIndexerLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a is 48s behind the chain"}
      - eval_time: 2h
        alertname: RubiconIndexerRebuilt
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has rebuilt its database since its start; its log gives the reason"}
      - eval_time: 2h
        alertname: RubiconDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The disk of a has 5% free"}
      - eval_time: 2h
        alertname: RubiconMemoryHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The machine or container of a uses 95% of its memory"}
      - eval_time: 2h
        alertname: RubiconCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The TLS certificate of a expires within 14 days, or has expired"}
      - eval_time: 2h
        alertname: RubiconQueueOld
        exp_alerts:
          - exp_labels: {severity: warning, shard: "0"}
            exp_annotations: {summary: "Credits to shard 0 wait 11s; see rubicon_hot_account_backlog"}
      - eval_time: 2h
        alertname: RubiconPaymentsRefusedForLoad
        exp_alerts:
          - exp_labels: {severity: warning, shard: "0", reason: overloaded}
            exp_annotations: {summary: "Shard 0 refuses 2 payments per second: overloaded"}
      - eval_time: 2h
        alertname: RubiconDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Log syncs of a take 299ms at p99"}
      - eval_time: 2h
        alertname: RubiconNameLookupSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Most DNS lookups of a take over 1.2 s"}
      - eval_time: 2h
        alertname: RubiconLogLinesDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a drops log lines, because its standard error is blocked or fails"}
      - eval_time: 2h
        alertname: RubiconDiskGrowing
        exp_alerts:
          - exp_labels: {severity: warning, instance: c}
            exp_annotations: {summary: "The disk of c will be full within a day"}
      - eval_time: 2h
        alertname: RubiconApiNearLimit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, limit: max_connections}
            exp_annotations: {summary: "Clients of a use 80% of max_connections"}
      - eval_time: 2h
        alertname: RubiconApiAtLimit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, limit: max_exports}
            exp_annotations: {summary: "a refuses or disconnects clients at its limit max_exports"}
      - {eval_time: 2h, alertname: RubiconChainDown, exp_alerts: []}
  - interval: 1m
    alert_rule_test:
      - eval_time: 2h
        alertname: RubiconChainDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No collator or verifier can be scraped"}
