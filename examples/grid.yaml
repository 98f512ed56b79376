# A grid operator's questions. Apply it after voltline.yaml, and feed it with `surety generate --grid`.
streams:
  meters:  # One at the head of each feeder.
    columns: {ts: TIMESTAMP, feeder: VARCHAR, load: "DECIMAL(12,3)"}
    time: ts
    key: [feeder]
    lateness: 5s
    outage: {below: 0.95, lateness: 15m}  # As for the readings. Or after a stop, only those would be caught up.

tables:
  homes:
    columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, tariff: VARCHAR}
    time: since
    key: [home]
    lateness: 5s

tasks:
  # A reading counts for the feeder that its home was on at the time.
  feeder_load:
    sql: |
      SELECT feeder, SUM(load) / 60 AS watts, PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY load) AS plug_p95
      FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) AS r
      JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home
      GROUP BY window_end, feeder
    contract: {quality: exact, ceiling: 6s}

  # What a feeder's meter sees and its homes do not: losses, or theft.
  feeder_losses:
    sql: |
      WITH metered AS (
        SELECT window_end, feeder, SUM(load) / 60 AS watts
        FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)
        GROUP BY window_end, feeder)
      SELECT feeder, m.watts AS metered, m.watts - COALESCE(f.watts, 0) AS lost
      FROM metered AS m LEFT JOIN feeder_load AS f USING (window_end, feeder)
    contract: {quality: exact, ceiling: 7s}

  # The homes that draw five times the median home of their own feeder.
  heavy_homes:
    sql: |
      WITH loads AS (
        SELECT window_end, home, SUM(load) / 60 AS watts
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)
        GROUP BY window_end, home),
      placed AS (
        SELECT l.window_end, l.home, feeder, watts
        FROM loads AS l JOIN homes FOR SYSTEM_TIME AS OF l.window_end AS h ON l.home = h.home),
      typical AS (
        SELECT window_end, feeder, MEDIAN(watts) AS feeder_median FROM placed GROUP BY window_end, feeder)
      SELECT home, feeder, watts, feeder_median
      FROM placed JOIN typical USING (window_end, feeder)
      WHERE watts > 5 * feeder_median
    contract: {quality: exact, ceiling: 8s}

  # The homes that have had most of their plugs above the fleet's median for five minutes on end.
  lasting_outliers:
    sql: |
      SELECT home, MIN(share) AS least_share
      FROM HOP(TABLE outliers_1h, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      WHERE share > 0.5
      GROUP BY window_end, home
      HAVING COUNT(*) = 300
    contract: {quality: exact, ceiling: 7s}
