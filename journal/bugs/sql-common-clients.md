# Common clients could not connect (B91)

An independent test with real clients found that asyncpg's pool, TypeORM, Sequelize, Npgsql, Grafana and DBeaver each send a statement that the port refused.

**Cause.** The catalog lacked what they ask for, and a time zone could not be an interval.

**Fix.** The seven statements that the test recorded are answered. Each was the least that a client needs, and the clients themselves were not run again, so some may need more. A zone given as an interval must be whole hours.
[Parameters](sql-parameter-types.md) are the other half of this bug.

**Test.** `SessionsTest.answersWhatDriversAskOfThemselves`.
