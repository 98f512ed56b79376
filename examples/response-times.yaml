# Response-time percentiles for each service and for the whole fleet.
# A service can log many requests in one millisecond, so request_id tells them apart.
streams:
  requests:
    columns:
      ts: TIMESTAMP
      service: VARCHAR
      request_id: BIGINT
      millis: DECIMAL(10,2)
    time: ts
    time_unit: ms
    key: [service]
    sequence: request_id
    lateness: 2s
    max_rate: 1000000

tasks:
  service_latency:
    sql: |
      SELECT service,
             PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY millis) AS p50,
             PERCENTILE_DISC(0.99) WITHIN GROUP (ORDER BY millis) AS p99,
             PERCENTILE_DISC(0.999) WITHIN GROUP (ORDER BY millis) AS p999
      FROM HOP(TABLE requests, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      GROUP BY window_end, service
    contract:
      quality: exact
      ceiling: 3s

  fleet_latency:
    sql: |
      SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY millis) AS p50,
             PERCENTILE_DISC(0.99) WITHIN GROUP (ORDER BY millis) AS p99,
             PERCENTILE_DISC(0.999) WITHIN GROUP (ORDER BY millis) AS p999
      FROM HOP(TABLE requests, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      GROUP BY window_end
    contract:
      quality: exact
      ceiling: 3s
