# Monthly bills over the stream of voltline.yaml, whose loads are in watts, and an alert. Apply that manifest first.
streams:
  meters:  # As in grid.yaml.
    columns: {ts: TIMESTAMP, feeder: VARCHAR, load: "DECIMAL(12,3)"}
    time: ts
    key: [feeder]
    lateness: 5s
    outage: {below: 0.95, lateness: 15m}

tasks:
  # A kWh costs 20 cents from 22:00 to 06:00 in Berlin, and 32 otherwise. A revision would reprice the whole running
  # month, so prices that change belong in a table, joined as of each reading.
  monthly_bills:
    sql: |
      WITH plugs AS (
        SELECT window_end, home, plug,
               INTEGRAL(load, INTERVAL '5' MINUTE) AS joules,
               INTEGRAL(CASE WHEN EXTRACT(HOUR FROM ts AT TIME ZONE 'Europe/Berlin') BETWEEN 6 AND 21 THEN 0 ELSE load END,
                        INTERVAL '5' MINUTE) AS night_joules
        FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MONTH, 'Europe/Berlin')
        GROUP BY window_end, home, plug)
      SELECT home, SUM(joules) / 3600000 AS kwh,
             ROUND((32 * SUM(joules) - 12 * SUM(night_joules)) / 360000000, 2) AS euros
      FROM plugs
      GROUP BY window_end, home
    contract:
      quality: exact
      ceiling: 1m
    retain: 366d
    revision: 1

  # Over 250 kW for five minutes, until it is under 230 for one. A meter that dies keeps its alert.
  overloaded_feeders:
    sql: |
      SELECT feeder, AVG(load) AS watts
      FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '10' SECOND)
      GROUP BY window_end, feeder
    alert: {when: watts > 250000, for: 5m, clear: watts < 230000, clear_for: 1m}
    contract: {quality: exact, ceiling: 7s}
