# The outlier query of the DEBS 2014 Grand Challenge (Jerzak and Ziekow), on that data's own columns.
# property is 1 for load and 0 for work. A plug may report twice in a second, so id tells its readings apart.
streams:
  measurements:
    columns:
      id: BIGINT
      ts: TIMESTAMP
      value: DECIMAL(12,3)
      property: BIGINT
      plug: BIGINT
      household: BIGINT
      house: BIGINT
    time: ts
    key: [house, household, plug]
    sequence: id
    lateness: 5s
    clock: manual
    # A replay waits for the cluster once in each such stretch of the data.
    ahead: 10m

tasks:
  debs_outliers_1h:
    sql: |
      WITH loads AS (
        SELECT *
        FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
        WHERE property = 1),
      plugs AS (
        SELECT window_end, house, household, plug, MEDIAN(value) AS plug_median
        FROM loads
        GROUP BY window_end, house, household, plug),
      fleet AS (
        SELECT window_end, MEDIAN(value) AS fleet_median
        FROM loads
        GROUP BY window_end)
      SELECT house, 100.0 * COUNT(*) FILTER (WHERE plug_median > fleet_median) / COUNT(*) AS percentage
      FROM plugs JOIN fleet USING (window_end)
      GROUP BY window_end, house
    contract:
      quality: exact
      ceiling: 6s

  debs_outliers_24h:
    sql: |
      WITH loads AS (
        SELECT *
        FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '24' HOUR)
        WHERE property = 1),
      plugs AS (
        SELECT window_end, house, household, plug, MEDIAN(value) AS plug_median
        FROM loads
        GROUP BY window_end, house, household, plug),
      fleet AS (
        SELECT window_end, MEDIAN(value) AS fleet_median
        FROM loads
        GROUP BY window_end)
      SELECT house, 100.0 * COUNT(*) FILTER (WHERE plug_median > fleet_median) / COUNT(*) AS percentage
      FROM plugs JOIN fleet USING (window_end)
      GROUP BY window_end, house
    contract:
      quality: exact
      ceiling: 6s
