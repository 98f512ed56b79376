# More answers of the SQL port differ from PostgreSQL's

**Found by** a tester, on 0.4.0, against PostgreSQL 15. **Open.**

| query | PostgreSQL | the port |
| --- | --- | --- |
| `select count(r.*) from (values (1), (2)) h(home) left join (values (1)) r(home) on r.home = h.home` | 1 | 2 |
| `select a from (values (1, 1)) t(a, b) where (a, b) not in (select 3, null::int)` | 1 | no row |
| `select * from (values (7, 1)) a(plug, home) join (values (1, 9)) b(home, n) using (home)` | 1, 7, 9 | 7, 1, 9 |
| `with recursive t(n, x) as (select 0, 0.0 union all select n + 1, x + 0.125 from t where n < 1) select max(x) from t` | 0.125 | 0.1 |
| `select 1.005::float8::numeric(4,2)` | 1.01 | 1.00 |
| `select ceil(1.1 ^ 2 * 100)` | 121 | 122 |

The first four are shorter forms of the tester's queries, and were run only on the port. The second also holds for `IN`, `= ANY`, `<> ALL` and `VALUES`, and the third for `NATURAL`. Smaller ones: `concat(true)` is `true` for `t`, a correlated `regr_count` over no rows is null for 0, and `ROLLBACK TO` a savepoint keeps a later `SET TIME ZONE`.

**Cause**, inferred from the answers. Each has DuckDB's meaning, which `Repairs` neither mends nor refuses. `RowComparisons` leaves subqueries out.

**Suggested fix.** Mend or refuse each in `Repairs`, as `count(r)` is refused.

**Tests.** `WrongAnswersTest`, expected to fail.
