# Prometheus rules for `epochstore backup create --follow`, whose scrape job is named "epochstore-backup". See docs/backup.md.
groups:
  - name: epochstore-backup
    rules:
      - alert: EpochstoreReplicaBehind
        expr: epochstore_backup_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The replica lacks the last {{ $value }} seconds"
          runbook: docs/backup.md#following-a-cluster

      # A follower that has stopped exports no lag.
      - alert: EpochstoreFollowerDown
        expr: absent(up{job="epochstore-backup"} == 1)
        for: 2m
        labels: {severity: warning, job: epochstore-backup}
        annotations:
          summary: No follower answers scrapes
          runbook: docs/backup.md#following-a-cluster
