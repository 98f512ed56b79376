# Rows for the homes that report, while others are silent. It is sized for 10,000 plugs.
streams:
  readings:
    columns:
      ts: TIMESTAMP
      home: BIGINT
      plug: BIGINT
      load: DECIMAL(9,3)
    time: ts
    key: [home, plug]
    lateness: 5s
    outage: {below: 0.95, lateness: 15m, keys: silent}  # Only the silent homes' seconds stay open.
    max_rate: 12000

tasks:
  # Goes on without the silent homes.
  outliers_24h:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug, MEDIAN(load) AS plug_median
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
        GROUP BY window_end, home, plug),
      fleet AS (
        SELECT window_end, MEDIAN(load) AS fleet_median
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '24' HOUR)
        GROUP BY window_end)
      SELECT home,
             COUNT(*) FILTER (WHERE plug_median > fleet_median) AS above,
             COUNT(*) AS plugs,
             CAST(COUNT(*) FILTER (WHERE plug_median > fleet_median) AS DOUBLE) / COUNT(*) AS share
      FROM plugs JOIN fleet USING (window_end)
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 6s
      fallback: {rank_error: 0.2, min_coverage: 0.75}  # With a full day of readings, 0.005 covers 15 minutes.

  # Waits for their backlog, and is exact afterwards.
  home_load:
    sql: |
      SELECT home, SUM(load) AS total, COUNT(*) AS readings
      FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 6s
