# Tasks and the SQL port have different zone rules

**Found by** a tester, on 0.4.0. **Open.**

After `SET TIME ZONE 'America/Vancouver'`, one row shows `ts` as `2027-01-15 23:30:00-08` and `ts::text` as `2027-01-16 00:30:00-07`. A task over that zone's days summed 16 January to 1044, and `WHERE ts >= '2027-01-16' AND ts < '2027-01-17'` to 1020. Of 19 zones, `America/Edmonton` and `Africa/Casablanca` differed too.

**Cause**, by reading. Tasks and `Cells.text` use the JDK's tzdata. The port's constants and functions use DuckDB's own. `Settings.zoneNamed` does not compare them.

**Suggested fix.** Compare the two when a session names a zone, and refuse one where they differ.

**No test**, since which zones differ depends on the JDK's version.
