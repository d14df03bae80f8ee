# Run with: promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: Every DELETE fails from minute 10, which is 0.1% of all requests
    interval: 1m
    input_series:
      - series: epochstore_store_request_duration_seconds_count{job="epochstore", operation="create"}
        values: 0+20000x20
      - series: epochstore_store_errors_total{job="epochstore", operation="create", kind="transient"}
        values: 0+0x20
      - series: epochstore_store_request_duration_seconds_count{job="epochstore", operation="delete"}
        values: 0+20x20
      - series: epochstore_store_errors_total{job="epochstore", operation="delete", kind="rejected"}
        values: 0+0x10 20+20x9
    alert_rule_test:
      - alertname: EpochstoreStoreErrors
        eval_time: 10m
        exp_alerts: []
      - alertname: EpochstoreStoreErrors
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: epochstore, operation: delete, severity: warning}
            exp_annotations:
              summary: Over 5% of delete requests to the object store fail
              runbook: docs/runbook.md#store-outage
  - name: A node that is not scraped serves half of the containers
    interval: 1m
    input_series:
      - {series: 'epochstore_cluster_containers{job="epochstore"}', values: 8x5}
      - {series: 'epochstore_serving_containers{job="epochstore"}', values: 4x5}
      - {series: 'epochstore_unavailable_containers{job="epochstore"}', values: 0x5}
      - {series: 'epochstore_zookeeper_reachable{job="epochstore"}', values: 1x5}
    alert_rule_test:
      - alertname: EpochstoreContainersUnavailable
        eval_time: 4m
        exp_alerts: []
  - name: Half of the containers have no serving owner
    interval: 1m
    input_series:
      - {series: 'epochstore_cluster_containers{job="epochstore"}', values: 8x5}
      - {series: 'epochstore_serving_containers{job="epochstore"}', values: 4x5}
      - {series: 'epochstore_unavailable_containers{job="epochstore"}', values: 4x5}
      - {series: 'epochstore_zookeeper_reachable{job="epochstore"}', values: 1x5}
    alert_rule_test:
      - alertname: EpochstoreContainersUnavailable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: epochstore, severity: critical}
            exp_annotations: {summary: Only 4 containers are serving, runbook: docs/runbook.md#node-loss}
  - name: A node is lost while ZooKeeper is down
    interval: 1m
    input_series:
      - {series: 'epochstore_cluster_containers{job="epochstore"}', values: 8x5}
      - {series: 'epochstore_serving_containers{job="epochstore"}', values: 4x5}
      - {series: 'epochstore_unavailable_containers{job="epochstore"}', values: 0x5}
      - {series: 'epochstore_zookeeper_reachable{job="epochstore"}', values: 0x5}
    alert_rule_test:
      - alertname: EpochstoreContainersUnavailable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: epochstore, severity: critical}
            exp_annotations: {summary: Only 4 containers are serving, runbook: docs/runbook.md#node-loss}
