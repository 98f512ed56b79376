# Exact aggregates, and one class for each

## The problem

Four small files gave wrong answers or failed: the mean of three 0.1s was 0.09999999999999999, `AVG(load * load)` overflowed
on 2,200 and 2,300, `LIMIT` broke ties in the stream's key order, and a descending percentile failed on the least `BIGINT`.
The comparison with DuckDB had passed 1,600 queries, because it was built around each of these. It allowed 6e-7 on every
number, computed nothing further from an `AVG`, wrote the keys into every `ORDER BY`, and had no value above 800.

Reading the code for the same kinds found five more: an `AVG` of `DOUBLE`s rounded its sum first; `SUM(CAST(x AS DOUBLE))`
overflowed although its type cannot; a `SUM` failed if one partition's share did not fit; `MOD(id, 1.5)` overflowed when it
rescaled `id`; and negative `DOUBLE` keys broke ties backwards, by their bits.

## AVG

| option | verdict |
| --- | --- |
| Make it a `DECIMAL`, as PostgreSQL does | No. It is documented as `DOUBLE`, and a 64-bit decimal has no room for more places. |
| Keep `SUM / COUNT`, and round the quotient once | Mends the digits and not the overflow, since a row's column has 64 bits. Kept for stored plans. |
| Two sums, of the high and the low 32 bits | Needs no new operator, but doubles the work for each reading and the counts that are kept. Not built. |
| An aggregate of its own, with a 128-bit sum | Chosen. |

While the sum and the count times the scale are under 2^53, one division of doubles is correctly rounded. Past that, a
`BigInteger` division keeps 64 bits and a sticky bit.

For a mean of `DOUBLE`s I thought of reading each as its shortest decimal, which makes the mean of 0.1 and 0.2 come to 0.15. On
paper it makes the mean of 1/3 and 2/3 come to 0.49999999999999994, where the binary values give 0.5. Neither wins, so it is
the exact mean of the binary values.

A descending percentile now ranks `-1 - x`, which reverses the order of all 2^64 values and needs no new operator. Ranking
from the top would share the ascending counts, but the proven bounds are all written for ranks from the bottom.

## One class for each aggregate

There were two unrelated accumulators, one for readings and one for rows, and a partial answer was one finished column. Now an
`Aggregator` serves both, and a partition publishes its state as `Kind.parts()` columns of 64 bits: three for a sum. Each part
is an aggregate in the plan, so rows, feeds and their encoding did not change. The price is width: 20 sums that span
partitions fill a row, where 63 did.

`KeyedBenchmark` on `moving`, 66,667 plugs and 120 s, in ns of thread CPU for each reading that slides through. Single runs,
side by side on a busy machine:

| | `7152a46` | `e65a575` |
| --- | --- | --- |
| `SUM` by home | 97 | 103 |
| `AVG` by home | 99 | 100 |
| `SUM` by plug, across partitions | 502 | 506 |
| `AVG` by plug, across partitions | 570 | 606 |

To check the claim of three files I added an XOR aggregate to a copy: a `Kind`, a class and a line in `Aggregators`. It gave the
right value globally, by the first key, across partitions and over rows. The tests' own recomputation needed a case too, and
the compiler said so. `MIN`, `MAX` and quantiles over readings keep their own window structures, which read blocks again.

## COUNT(DISTINCT)

Value-range owners already hold each value once, but after a boundary moves one value lies in two ranges, and text has no range.
So a global count is a keyed plan with no keys, whose reader counts. There are three shapes:

- A group lies in one partition: a hash table of value to copies for each group.
- The value is the first key column: no two partitions share one, so their counts add.
- Otherwise a partition publishes a row for each value, with no count, so that it changes only when the value comes or goes.

My first version added the counts of the second shape even where a median had divided the partition's rows by value, and so counted
a key once for each of its values. The default 12 seeds of the comparison passed; 3 of 150 failed. It has a directed test now.

The same benchmark with the true hour, at one partition of six. It leaves out the reader's merging.

| | ns a reading | heap |
| --- | --- | --- |
| `AVG(load)` by home, to compare | 70 | 2 MB |
| `COUNT(DISTINCT plug)` by home | 78 | 2 MB |
| `COUNT(DISTINCT home)` | 52 | 1 MB |
| `COUNT(DISTINCT plug)`, looking up each reading | 384 | 9 MB |
| the same, grouped by key id (kept) | 75 | 10 MB |
| `COUNT(DISTINCT load)` | 542 | 227 MB |
| the same, skipping the lookup for a repeated value (dropped) | 497 | 207 MB |
| `COUNT(DISTINCT load)` by home | 832 | 3,024 MB |

I expected the skip to gain much, since blocks are sorted by load. Its gain was within the noise between runs. The global count of loads had
one call of 0.65 to 0.7 s in each run, which I did not trace. The last row is the worst case: a home's loads seldom repeat, so the tables
grow with the window. The [trees for per-key quantiles](per-key-quantiles.md) hold about a byte a reading, and could count
distinct values too. I did not try that.

## Checked

The comparison now demands every digit except in columns that it marks as rough, compares and rounds means, leaves ties to the
keys, and aggregates values at both ends of 64 bits. With offsets and `DISTINCT` left out, 30 of its 240 queries fail on
`7152a46`. DuckDB's own `AVG` is not the oracle: the test divides its exact sum's digits once.
