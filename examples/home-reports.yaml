# Rankings, gaps and averages over the stream of voltline.yaml. Apply that manifest first.
tasks:
  top_homes:
    sql: |
      SELECT home, AVG(load) AS average_load
      FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
      GROUP BY window_end, home
      ORDER BY average_load DESC
      LIMIT 10
    contract:
      quality: exact
      ceiling: 6s

  # Plugs that reported in the last hour, but not in the last minute.
  silent_plugs:
    sql: |
      SELECT home, plug, MAX(ts) AS last_seen
      FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
      GROUP BY window_end, home, plug
      HAVING MAX(ts) < window_end - INTERVAL '1' MINUTE
    contract:
      quality: exact
      ceiling: 6s

  quarter_hours:
    sql: |
      SELECT home, AVG(load) AS average_load
      FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE)
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 10s
    retain: 24h
