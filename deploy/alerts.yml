# Prometheus alert rules. They expect one scrape job named surety for each cluster; docs/monitoring.md has it.
groups:
  - name: surety
    rules:
      - alert: SuretyNodeDown
        expr: up{job="surety"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down"
          description: Restart it, or run `surety remove` if it will never return. A second failure may stop the cluster.

      - alert: SuretyNoController
        expr: (sum by (job) (surety_controller) or 0 * count by (job) (up{job="surety"})) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node is the controller, so no result is being decided
          description: Bring back a majority of the nodes, or the network between them.

      - alert: SuretyNodeBehind
        expr: surety_serving == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
          description: Its log, and `surety status` at that node, say what it waits for.

      - alert: SuretyReplicasMissing
        expr: max by (job) (surety_missing_replicas) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some data has too few copies
          description: "`surety status` names the nodes that lack copies."

      # The recent results span a minute, so a single late one does not last the two.
      - alert: SuretyTaskDelayed
        expr: >-
          max by (job, task) (surety_task_recent_results{label="delayed"} or surety_task_state{state="delayed"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Task {{ $labels.task }} misses its ceiling"
          description: The dashboard and every node's log give the cause.

      - alert: SuretyTaskDegraded
        expr: max by (job, task) (surety_task_recent_results{label="degraded"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Task {{ $labels.task }} is living on its fallback"
          description: The dashboard and every node's log give the cause.

      - alert: SuretyTaskFailing
        expr: max by (job, task) (increase(surety_task_results_total{outcome="failed"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The query of task {{ $labels.task }} has failed on its data"
          description: "`surety record` gives the cause. Subscribers get an error in place of each such result."

      # A stopped task gives no results, so none counts as delayed or failed.
      - alert: SuretyTaskStopped
        expr: max by (job, task) (surety_task_state{state="failing"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Task {{ $labels.task }} gives no results"
          description: "`surety status` gives the cause."

      # Scattered misses never last long enough for the alerts above, but they add up.
      - alert: SuretyContractOftenMissed
        expr: >-
          sum by (job, task) (max by (job, task, outcome) (increase(surety_task_results_total{outcome=~"delayed|failed"}[6h])))
          / sum by (job, task) (max by (job, task, outcome) (increase(surety_task_results_total[6h]))) > 0.01
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the results of {{ $labels.task }} in 6 hours were delayed or failed"
          description: "`surety record` says when, and why."

      # Unlike the share below, this sees a small stream beside a large one. A stray reading does not last.
      - alert: SuretyStreamRefusing
        expr: sum by (job, stream, reason) (rate(surety_refused_readings_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Stream {{ $labels.stream }} keeps refusing readings as {{ $labels.reason }}"
          description: "Refused readings never count. `surety record` and the log give an example."

      # Senders repeat a request that got 429 or 503, so a failover's few are no alert.
      - alert: SuretyRequestsFailing
        expr: sum by (job, stream, reason) (rate(surety_refused_requests_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests for {{ or $labels.stream \"no known stream\" }} keep failing as {{ $labels.reason }}"
          description: "Their readings may not be saved. `surety record` and the log give an example."

      - alert: SuretyReadingsRefused
        expr: >-
          sum by (job, verdict) (rate(surety_readings_total{verdict!~"saved|duplicate"}[5m]))
          / on (job) group_left sum by (job) (rate(surety_readings_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of readings are refused as {{ $labels.verdict }}"
          description: Refused readings never count. Check the senders' clocks, and the stream's lateness and max_rate.

      - alert: SuretySlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (job, le) (rate(surety_acknowledgement_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One batch in a hundred waits over half a second for its verdicts
          description: Look for a slow disk or a node short of CPU.

      - alert: SuretyWebhookFailing
        expr: max by (job, webhook) (surety_webhook_state{state=~"failing|behind"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Webhook {{ $labels.webhook }} is failing or behind"
          description: "`surety status` gives the cause. Results that pass the task's retain unsent are missed."

      - alert: SuretyDiskFilling
        expr: surety_disk_free_bytes < 1e9 or predict_linear(surety_disk_free_bytes[30m], 4 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in four hours"
          description: With under 256 MB free, senders are told to wait. A delayed task holds on to its history.
