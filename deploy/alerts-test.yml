# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one late result is no alert, but a task that stays stalled is
    interval: 1m
    input_series:
      - series: surety_task_recent_results{job="surety", instance="a", task="blip", label="delayed"}
        values: 0 1 0 0 0 0
      - series: surety_task_state{job="surety", instance="a", task="stalled", state="delayed"}
        values: 1x5
    promql_expr_test:
      - expr: count by (alertname, task) (count_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SuretyTaskDelayed", task="stalled"}', value: 1}

  - name: a task that is stopped is an alert
    interval: 1m
    input_series:
      - {series: 'surety_task_state{job="surety", instance="a", task="greedy", state="failing"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="SuretyTaskStopped", task="greedy"}', value: 1}

  - name: a cluster that is wholly down has no controller
    interval: 1m
    input_series:
      - {series: 'up{job="surety", instance="a"}', values: 0x5}
      - {series: 'up{job="surety", instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="SuretyNodeDown"}', value: 2}
          - {labels: '{alertname="SuretyNoController"}', value: 1}

  - name: refusals are told apart, and duplicates are not among them
    interval: 1m
    input_series:
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="saved"}', values: 0+9000x15}
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="duplicate"}', values: 0+500x15}
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="late"}', values: 0+500x15}
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="future"}', values: 0+1x15}
    promql_expr_test:
      - expr: count by (alertname, verdict) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SuretyReadingsRefused", verdict="late"}', value: 1}

  - name: one failed result is an alert, once, however many nodes report it
    interval: 1m
    input_series:
      - {series: 'surety_task_results_total{job="surety", instance="a", task="ratio", outcome="failed"}', values: 0 0 1x20}
      - {series: 'surety_task_results_total{job="surety", instance="b", task="ratio", outcome="failed"}', values: 0 0 1x20}
      - {series: 'surety_task_results_total{job="surety", instance="a", task="mended", outcome="failed"}', values: 7x22}
    promql_expr_test:
      - expr: count by (task) (ALERTS{alertname="SuretyTaskFailing", alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{task="ratio"}', value: 1}
      - expr: ALERTS{alertname="SuretyTaskFailing"}
        eval_time: 15m
        exp_samples: []

  - name: scattered misses add up, and the fallback is no miss
    interval: 1m
    input_series:
      - {series: 'surety_task_results_total{job="surety", instance="a", task="jumpy", outcome="kept"}', values: 0+59x60}
      - {series: 'surety_task_results_total{job="surety", instance="a", task="jumpy", outcome="delayed"}', values: 0+1x60}
      - {series: 'surety_task_results_total{job="surety", instance="a", task="coarse", outcome="degraded"}', values: 0+60x60}
      - {series: 'surety_task_results_total{job="surety", instance="a", task="coarse", outcome="delayed"}', values: 0x30 1x29}
    promql_expr_test:
      - expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="SuretyContractOftenMissed", task="jumpy"}', value: 1}

  - name: a small stream's refusals and lasting overload are alerts, but a stray reading and a failover are not
    interval: 1m
    input_series:
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="saved"}', values: 0+1000000x30}
      - {series: 'surety_readings_total{job="surety", instance="a", verdict="invalid"}', values: 0+3x30}
      - {series: 'surety_refused_readings_total{job="surety", instance="a", stream="small", reason="invalid"}', values: 0+3x30}
      - {series: 'surety_refused_readings_total{job="surety", instance="a", stream="large", reason="late"}', values: 0 0 1x28}
      - {series: 'surety_refused_requests_total{job="surety", instance="a", stream="large", reason="overloaded"}', values: 0+9x30}
      - {series: 'surety_refused_requests_total{job="surety", instance="a", stream="large", reason="unavailable"}', values: 0 0 40x28}
      - {series: 'surety_refused_requests_total{job="surety", instance="a", reason="not_found"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname, reason) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="SuretyStreamRefusing", reason="invalid"}', value: 1}
          - {labels: '{alertname="SuretyRequestsFailing", reason="overloaded"}', value: 1}
          - {labels: '{alertname="SuretyRequestsFailing", reason="not_found"}', value: 1}

  - name: a webhook that soon recovers is no alert
    interval: 1m
    input_series:
      - {series: 'surety_webhook_state{job="surety", instance="a", webhook="blip", state="failing"}', values: 1 stale}
      - {series: 'surety_webhook_state{job="surety", instance="a", webhook="dead", state="failing"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, webhook) (count_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SuretyWebhookFailing", webhook="dead"}', value: 1}
