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
