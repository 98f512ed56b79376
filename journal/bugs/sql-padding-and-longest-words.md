# char(n) had no padding, and a pattern took its first alternative

**Found by** [comparisons with PostgreSQL](sql-reals-sums-and-constants.md). `'a'::char(2) LIKE 'a_'` was false, and `regexp_replace('abc', 'a|ab', 'x')` gave `xbc`.

**Cause.** DuckDB has only one type of text, and its patterns have no option for the longest match.

**Fix, in part.** `Lengths` pads such a cast where it is matched with a pattern or sent to the client, and follows it through a query's only subquery. `Meanings` sorts a constant pattern that is one choice of plain words, longest first.

**What failed.** Padding a selected column lost the rows of a `HAVING`, where DuckDB reads that column by its name. Such a query's answer stays unpadded.

**Not tried.**
- Sorting every choice would break `(a|ab)(c|bcd)`, which is right today.
- An error for `exp(1000.0)` would refuse `1 / (1 + exp(load))`, which is answered well today.
- `1e-1` as a decimal [had failed before](sql-reals-sums-and-constants.md).

**Test.** The last part of `agreement.sql`. Each of its lines had another answer before. `OpenDifferencesTest` keeps padding across a join, and a choice that is not of plain words.
