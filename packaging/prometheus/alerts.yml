# Example alert rules. They assume that the nodes and gateways of one site are scraped under the job "holdfast".
groups:
  - name: holdfast
    rules:
      - alert: HoldfastProcessDown
        expr: up{job="holdfast"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: HoldfastPairCannotCommit
        expr: max by (pair) (holdfast_in_sync{pair!=""} unless on (instance) holdfast_role{role="replica"} == 1) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Pair {{ $labels.pair }} has no primary with a standby in sync"
          description: "Commits are refused after 5 s. `holdfast status` shows what each node waits for."

      - alert: HoldfastPairUnreachable
        expr: holdfast_gateway_pair_reachable == 0 unless on (pair) holdfast_role{role="replica"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} reaches no primary of pair {{ $labels.pair }}"

      - alert: HoldfastFailoverImpossible
        expr: holdfast_has_quorum{pair!=""} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} reaches no quorum of the voters of pair {{ $labels.pair }}"
          description: "The next failure of a member would stop the pair. `holdfast status` names the unreachable voters."

      - alert: HoldfastOperatorNeeded
        expr: holdfast_needs_operator == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} of pair {{ $labels.pair }} cannot continue by itself"
          description: "`holdfast status` shows what it waits for, and the command that ends the wait."

      - alert: HoldfastVoterMissing
        expr: max by (pair, voter) (holdfast_voter_ready) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Pair {{ $labels.pair }} has found no replacement for its voter {{ $labels.voter }}"

      - alert: HoldfastEtcdUnavailable
        expr: holdfast_etcd_writable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The requests of node {{ $labels.node }} to etcd fail"
          description: "No lost node is replaced. Check etcd's majority, alarms and authentication."

      - alert: HoldfastCertificateExpires
        expr: holdfast_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: HoldfastSettingsDiffer
        expr: count by (pair, setting) (count by (pair, setting, value) (holdfast_setting_info{pair!=""})) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A takeover in pair {{ $labels.pair }} would change {{ $labels.setting }}"

      - alert: HoldfastCommitsRefused
        expr: sum by (pair) (increase(holdfast_refused_commits_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Pair {{ $labels.pair }} has refused commits for lack of a standby"

      - alert: HoldfastNoReadySpare
        expr: sum by (pair) (holdfast_ready{pair!=""}) == 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commits of pair {{ $labels.pair }} would wait after the next failure"

      - alert: HoldfastFrequentRoleChanges
        expr: max by (pair) (increase(holdfast_role_changes_total[10m])) > 8
        labels: {severity: warning}
        annotations:
          summary: "The roles of pair {{ $labels.pair }} change repeatedly"
          description: "The log lines that begin with `role` name the causes."

      - alert: HoldfastFollowerLagging
        expr: holdfast_follower_lag_bytes > 8 * 1024 * 1024
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.follower }} is {{ $value | humanize1024 }}B behind its primary"

      - alert: HoldfastStandbyCacheCold
        expr: >
          max by (pair) (holdfast_buffer_pool_resident_pages and on (node) holdfast_role{role="standby"} == 1)
          < 0.5 *
          max by (pair) (holdfast_buffer_pool_resident_pages and on (node) holdfast_role{role="primary"} == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The standby of pair {{ $labels.pair }} caches less than half as much as its primary"

      - alert: HoldfastSlowRequests
        expr: >
          histogram_quantile(0.99, sum by (pair, le) (rate(holdfast_request_duration_seconds_bucket[5m])))
          > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "1% of the requests of pair {{ $labels.pair }} take over 250 ms, lock waits included"

      - alert: HoldfastDiskFull
        expr: holdfast_disk_available_bytes < holdfast_disk_reserve_bytes
        labels: {severity: critical}
        annotations:
          summary: "The disk of node {{ $labels.node }} has reached its reserve"
          description: "While it is a member, writes fail with SQLSTATE 53100. DROP and TRUNCATE work."

      - alert: HoldfastDiskSpaceLow
        expr: predict_linear(holdfast_disk_available_bytes[1h], 6 * 3600) < 2 * holdfast_disk_reserve_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of node {{ $labels.node }} will be nearly full within 6 hours"

      - alert: HoldfastSessionMemoryHigh
        expr: holdfast_session_memory_bytes > 0.7 * holdfast_session_memory_limit_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} uses over 70% of total_memory_limit"

      - alert: HoldfastOldTransaction
        expr: max by (pair) (holdfast_oldest_transaction_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "A transaction of pair {{ $labels.pair }} has been open for {{ $value | humanizeDuration }}"
          description: "It holds locks or old row versions. Find it by xact_start in pg_stat_activity."

      - alert: HoldfastTransactionsInDoubt
        expr: max by (pair) (holdfast_in_doubt_transactions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} transactions of pair {{ $labels.pair }} await the decision of another pair"
          description: "Their rows are locked. Each name in pg_prepared_xacts has the number of the deciding pair."

      - alert: HoldfastOldPreparedTransaction
        expr: max by (pair) (holdfast_oldest_prepared_transaction_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: "A transaction of pair {{ $labels.pair }} has been prepared for {{ $value | humanizeDuration }}"
          description: "It holds its locks until its transaction manager decides. Find it in pg_prepared_xacts."

      - alert: HoldfastReplicaLag
        expr: >
          min by (pair) (holdfast_replica_lag_seconds) > 60
          or max by (pair) (holdfast_in_sync and on (instance) holdfast_role{role="replica"} == 1) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.pair }} does not keep up with its source"
          description: "A promotion would lose commits. `holdfast status` shows what each node waits for."

      - alert: HoldfastReplicationSlotLag
        expr: max by (pair) (holdfast_slot_wal_bytes / (holdfast_slot_wal_limit_bytes > 0)) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "A replication slot of pair {{ $labels.pair }} uses {{ $value | humanizePercentage }} of max_slot_wal_keep_size"
          description: "At the limit, its subscriber must copy the tables again. Find it in pg_replication_slots."

      - alert: HoldfastLostReplicationSlot
        expr: max by (pair) (holdfast_lost_slots) > 0
        labels: {severity: warning}
        annotations:
          summary: "Pair {{ $labels.pair }} has a lost replication slot"
          description: "Its subscriber gets no changes. Drop the slot, and copy the tables again."

      - alert: HoldfastSubscriptionErrors
        expr: sum by (pair) (increase(holdfast_subscription_errors_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A subscription of pair {{ $labels.pair }} has failed"
          description: "See last_error in pg_stat_subscription_stats."

      - alert: HoldfastArchiveLag
        expr: max by (pair) (holdfast_archive_lag_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: "The archive of pair {{ $labels.pair }} lags by {{ $value | humanizeDuration }}"
          description: "Later commits cannot be restored. See archive.error in the status of its nodes."
