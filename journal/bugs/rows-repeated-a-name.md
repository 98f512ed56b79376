# Records by row repeated a field's name (B38)

An independent test of the connectors selected `h.total, m.total`. Each record had `total` twice, and a JSON parser kept one.

**Cause.** A result's columns are a list, and `RowShape` made an object of it unchecked.

**Fix.** Later columns of a name get the first free suffix from `_2` on. Refusing the task would have been simpler, but the manual allows the query. Keys keep their names unless those repeat within the key, so that tombstones still match older records.

**Test.** `ByRowTest.columnsOfOneNameGetFieldsOfTheirOwn`.
