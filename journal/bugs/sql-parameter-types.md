# Dividing by a parameter truncated (B43)

Two independent tests found 15 / 4 = 3 with a `numeric` parameter, and 100 / 2.5 = 50 with drivers that ask for a parameter's type.

**Cause.** A numeric was written into the query as a bare `4`. And the check for a zero divisor, `b = 0`, made DuckDB call every divisor an integer, to which drivers then cut the value.

**Fix.** A numeric is cast to a decimal of its own digits. DuckDB cannot tell an operand's type, so `ParameterTypes` plans the query with a marked `tinyint` in its place, and takes the type of what that meets, as PostgreSQL does.
`= ANY($1)` is planned as `= ($1)`, and gets the array of that type. Parameters sent with no type in such places are typed in the same way, which is half of B91.
A statement is described with sample values, since DuckDB takes anything computed from a NULL for an integer.

**Cost.** Up to two more plans when such a statement is first bound or described, and one for each operand if one is added to a time.

**Test.** `ParametersTest`; all 14 cases failed before.
