# Makes each rule of alerts.yml fire. Run: promtool test rules ops/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'rubicon_master_conflicting_votes_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_proposals_refused_total{instance="a"}', values: '0+2x200'}
      - {series: 'rubicon_store_damage_total{instance="a"}', values: '1x200'}
      - {series: 'rubicon_master_age_seconds{instance="a"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="a",shard="1"}', values: '11x200'}
      - {series: 'rubicon_shard_block_age_seconds{instance="b",shard="1"}', values: '0.5x200'}
      - {series: 'up{job="rubicon",instance="a"}', values: '0x200'}
      - {series: 'rubicon_shard_lag_blocks{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_missing_slice_source_shard{instance="a",shard="1"}', values: '0x200'}
      - {series: 'rubicon_missing_slice_source_shard{instance="a",shard="0"}', values: '-1x200'}
      - {series: 'rubicon_attempts_total{instance="a",outcome="aborted",reason="missing_slice"}', values: '0+10x200'}
      - {series: 'rubicon_attempts_total{instance="a",outcome="produced",reason="certified"}', values: '0+90x200'}
      - {series: 'rubicon_shard_is_owner{instance="a",shard="0"}', values: '0x110 1 0 1 0 1x80'}
      - {series: 'rubicon_indexer_unreachable_shards{instance="a"}', values: '2x200'}
      - {series: 'rubicon_indexer_gaps{instance="a"}', values: '0x100 1x100'}
      - {series: 'rubicon_queue_age_seconds{instance="a",shard="0"}', values: '11x200'}
      - {series: 'rubicon_admission_refusals_total{shard="0",reason="overloaded"}', values: '0+120x200'}
      - {series: 'rubicon_admission_refusals_total{shard="0",reason="bad_signature"}', values: '0+120x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="0.2"}', values: '0x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="0.3"}', values: '0+100x200'}
      - {series: 'rubicon_store_sync_seconds_bucket{instance="a",le="+Inf"}', values: '0+100x200'}
      - {series: 'rubicon_disk_bytes{instance="a"}', values: '0+100000000x200'}
      - {series: 'rubicon_gateway_limited_requests_total{instance="a",limit="max_exports"}', values: '0+120x200'}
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
            exp_annotations: {summary: "a is down or has not caught up"}
      - eval_time: 2h
        alertname: RubiconReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, shard: "0"}
            exp_annotations: {summary: "a is 11 blocks behind on shard 0"}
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
        alertname: RubiconIndexerShardUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot read 2 shards"}
      - eval_time: 2h
        alertname: RubiconIndexerGap
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a lost history that was pruned before it could be read"}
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
        alertname: RubiconDiskGrowing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a will hold 156GB within a day"}
      - eval_time: 2h
        alertname: RubiconGatewayAtLimit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, limit: max_exports}
            exp_annotations: {summary: "a refuses requests at its limit max_exports"}
      - {eval_time: 2h, alertname: RubiconChainDown, exp_alerts: []}
  - interval: 1m
    alert_rule_test:
      - eval_time: 2h
        alertname: RubiconChainDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No collator or verifier can be scraped"}
