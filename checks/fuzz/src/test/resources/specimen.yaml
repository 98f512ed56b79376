streams:
  readings:
    columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: "DECIMAL(9,3)"}
    time: ts
    key: [home, plug]
    lateness: 1s
    max_rate: 1000
    partitions: 2
    mqtt:
      - {topic: "homes/{home}/#", when: "/plug:*/w", json: {plug: "*", load: "/plug:*/w"}}
      - {topic: "bare/{home}/{plug}", csv: [load], time: arrival}
  requests:
    columns: {ts: TIMESTAMP, service: VARCHAR, id: BIGINT, millis: BIGINT, bytes: BIGINT NULL}
    time: ts
    time_zone: Europe/Berlin
    key: [service]
    sequence: id
    lateness: 1s
    clock: manual
    partitions: 2
tasks:
  outliers:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug, MEDIAN(load) AS m
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND) GROUP BY window_end, home, plug),
      fleet AS (
        SELECT window_end, MEDIAN(load) AS fleet
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND) GROUP BY window_end)
      SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
    contract: {quality: exact, ceiling: 2s, fallback: {rank_error: 0.1, min_coverage: 0.5}}
  services:
    sql: |
      SELECT service, COUNT(*) AS n, SUM(millis) AS total, SUM(bytes) AS sent
      FROM HOP(TABLE requests, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND) GROUP BY window_end, service
    contract: {ceiling: 2s}
