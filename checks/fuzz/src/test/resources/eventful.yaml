streams:
  plugs:
    columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
    time: ts
    key: [home]
    lateness: 1s
    outage: {below: 0.95, lateness: 15m, keys: silent}
    max_rate: 40
    retain: 2d
    partitions: 1
tables:
  homes:
    columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, rate: "DECIMAL(5,2)"}
    time: since
    key: [home]
    lateness: 1s
    partitions: 1
tasks:
  above:
    sql: |
      WITH each_home AS (
        SELECT window_end, home, MEDIAN(load) AS m
        FROM HOP(TABLE plugs, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end, home),
      fleet AS (
        SELECT window_end, MEDIAN(load) AS fleet
        FROM HOP(TABLE plugs, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end)
      SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS n FROM each_home JOIN fleet USING (window_end) GROUP BY window_end, home
    contract: {quality: exact, ceiling: 2s, fallback: {rank_error: 0.4, min_coverage: 0.5}}
  feeders:
    sql: |
      SELECT feeder, SUM(load) AS total
      FROM HOP(TABLE plugs, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND) AS p
      JOIN homes FOR SYSTEM_TIME AS OF p.ts AS h ON p.home = h.home
      GROUP BY window_end, feeder
    contract: {ceiling: 3s}
  lasting:
    sql: |
      SELECT home, MIN(n) AS least
      FROM HOP(TABLE above, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_end, home
    contract: {ceiling: 4s, fallback: {inherit: true}}
webhooks:
  alerts: {task: above, receiver: pager}
