# Three kinds of median over the stream of voltline.yaml. Apply that manifest first.
tasks:
  plug_medians:
    sql: |
      SELECT home, plug, MEDIAN(load) AS plug_median
      FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
      GROUP BY window_end, home, plug
    contract:
      quality: exact
      ceiling: 6s

  # Every plug has one vote, however often it reports.
  typical_plug:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug, MEDIAN(load) AS plug_median
        FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
        GROUP BY window_end, home, plug)
      SELECT MEDIAN(plug_median) AS median_of_medians, COUNT(*) AS plugs
      FROM plugs
      GROUP BY window_end
    contract:
      quality: exact
      ceiling: 6s

  median_while_on:
    sql: |
      SELECT MEDIAN(load) AS median_on
      FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
      WHERE load > 0
      GROUP BY window_end
    contract:
      quality: exact
      ceiling: 6s
