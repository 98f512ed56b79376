# The SQL port gives part of an open day as the whole day

**Found by** a tester, on 0.4.0. **Open.**

A stream has a reading in each hour of 15 January, and only the first ten hours are closed. `SELECT count(*) FROM readings WHERE ts::date = '2027-01-15'` gives 10, with no error, and later 24. With `ts >= '2027-01-15' AND ts < '2027-01-16'` it gets error 55000, as promised. These ends pass too:

- `date_trunc('day', ts) = '2027-01-15'`
- `ts::timestamp < '2027-01-16'`, and `ts AT TIME ZONE 'UTC' < '2027-01-16'`
- `ts - interval '1 hour' < '2027-01-15 23:00'`
- `ts < (SELECT '2027-01-16'::timestamptz)`

**Cause**, by reading. `PlanFilters.ordered` asks `Rising` only for starts, so `Reading.requireEnds` takes any such end for none. `Expiry.answer` settles subqueries only if a start is missing.

**Suggested fix.** Ask `Rising` for ends too, and settle subqueries for them.

**Test.** `WrongAnswersTest.aDayThatIsStillOpenIsRefused`, expected to fail.
