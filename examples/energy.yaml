# Energy over the stream of voltline.yaml, whose loads are in watts. Apply that manifest first.
tasks:
  # A plug's load holds until its next reading, or for five minutes if it falls silent.
  home_kwh:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug, INTEGRAL(load, INTERVAL '5' MINUTE) AS joules
        FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE)
        GROUP BY window_end, home, plug)
      SELECT home, SUM(joules) / 3600000 AS kwh
      FROM plugs
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 10s
    retain: 24h

  # What each home draws now: the sum of its plugs' last readings.
  home_now:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug, ARG_MAX(load, ts) AS load
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '5' MINUTE)
        GROUP BY window_end, home, plug)
      SELECT home, SUM(load) AS watts
      FROM plugs
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 6s
