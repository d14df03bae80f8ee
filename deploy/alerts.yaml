# Prometheus rules for one cluster, whose scrape job is named "epochstore". See docs/monitoring.md.
groups:
  - name: epochstore
    rules:
      - alert: EpochstoreNodeDown
        expr: up{job="epochstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/runbook.md#node-loss

      # Without a node to scrape, the series of the other critical rules do not exist.
      - alert: EpochstoreClusterDown
        expr: absent(up{job="epochstore"} == 1)
        for: 1m
        labels: {severity: critical, job: epochstore}
        annotations:
          summary: No node answers scrapes
          runbook: docs/runbook.md#node-loss

      - alert: EpochstoreNodeNotReady
        expr: epochstore_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is draining, excluded or stalled, or is not a live member"
          runbook: docs/runbook.md#node-loss

      - alert: EpochstoreContainersUnavailable
        # The exception covers the containers of a node that is not scraped yet.
        expr: >-
          sum by (job) (epochstore_serving_containers) < max by (job) (epochstore_cluster_containers)
          unless (max by (job) (epochstore_unavailable_containers) == 0 and min by (job) (epochstore_zookeeper_reachable) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} containers are serving"
          runbook: docs/runbook.md#node-loss

      - alert: EpochstoreFrequentFailovers
        expr: >-
          sum by (job) (increase(epochstore_takeover_duration_seconds_count{planned="false"}[30m]))
          > 2 * max by (job) (epochstore_cluster_containers)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Containers have failed over more than twice each in 30 minutes"
          runbook: docs/runbook.md#node-loss

      - alert: EpochstoreZooKeeperUnreachable
        expr: epochstore_zookeeper_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach ZooKeeper"
          runbook: docs/runbook.md#zookeeper-loss

      - alert: EpochstoreStoreUnreachable
        expr: epochstore_store_reachable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the object store"
          runbook: docs/runbook.md#store-outage

      - alert: EpochstoreStoreConflict
        expr: epochstore_store_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} shares its store with another cluster, or uses an unverified copy"
          runbook: docs/store-identity.md#resolving-a-conflict

      - alert: EpochstoreStoreErrors
        expr: >-
          sum by (job, operation) (rate(epochstore_store_errors_total[5m]))
          > 0.05 * sum by (job, operation) (rate(epochstore_store_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of {{ $labels.operation }} requests to the object store fail"
          runbook: docs/runbook.md#store-outage

      - alert: EpochstoreCredentialsRefused
        expr: sum by (job, instance) (rate(epochstore_access_refusals_total[1m])) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing calls for their credentials"
          runbook: docs/runbook.md#refused-credentials

      - alert: EpochstoreDataCorrupted
        expr: increase(epochstore_request_errors_total{reason="DATA_CORRUPTED"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt or missing object"
          runbook: docs/runbook.md#corrupt-object

      - alert: EpochstoreContainerDamaged
        expr: epochstore_damaged_containers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} containers of {{ $labels.instance }} have damaged metadata"
          runbook: docs/runbook.md#corrupt-object

      - alert: EpochstoreObjectDamaged
        expr: epochstore_damaged_objects > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read {{ $value }} objects"
          runbook: docs/runbook.md#corrupt-object

      - alert: EpochstoreContainerOpenFailing
        expr: epochstore_failed_containers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails to open {{ $value }} containers"
          runbook: docs/runbook.md#corrupt-object

      - alert: EpochstoreAppendLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(epochstore_append_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 append latency is above 1 s"
          runbook: docs/runbook.md#backlogs

      - alert: EpochstoreAppendMemoryFull
        expr: epochstore_append_memory_used_bytes > 0.9 * epochstore_append_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 90% of its append memory"
          runbook: docs/runbook.md#backlogs

      - alert: EpochstoreCheckpointStalled
        expr: epochstore_container_live_log_age_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The live log of container {{ $labels.container_id }} is over 10 minutes old"
          runbook: docs/runbook.md#backlogs

      - alert: EpochstoreCompactionStalled
        expr: epochstore_container_pack_age_seconds > 7200
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A pack of container {{ $labels.container_id }} is over 2 hours old"
          runbook: docs/runbook.md#backlogs

      - alert: EpochstoreCollectionStalled
        expr: epochstore_container_garbage_age_seconds > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Garbage of container {{ $labels.container_id }} is over 1 hour old"
          runbook: docs/runbook.md#backlogs

      - alert: EpochstoreRetentionPaused
        expr: max by (job, instance) (epochstore_container_retention_paused) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Retention is paused on {{ $labels.instance }}"
          runbook: docs/runbook.md#backlogs
