# A CSV scanner of our own

## The problem

[The cost of text](text-cost.md) left this open: FastCSV and the digits took 173 ns a row, and a scanner of our own would be worth it once the rest of a row cost under 250. The core is now heading there.
MQTT made it pressing. A library parser cannot be given a second text, so each message of seven rows built a parser, found its separator and matched its header again.

## What was built

`CsvFields` finds a record's fields in `Lines`, which holds whole lines, so a scan needs no bound but the line's end. It replaces FastCSV for reading, so there is still one grammar. It has the library's
two parsers' rules in one, spaces around quotes included, and a stray quote no longer costs an exception and new buffers. The library still writes CSV.

Median thread CPU time for a row of 34 bytes, with the builds taking turns in one JVM on a busy machine. Compare only within a column.

| ns a row | 2,000 rows | 7 rows | 2,000 rows, a busier spell | 7 rows, the same |
| --- | --- | --- | --- | --- |
| FastCSV | 216 | 382 | 276 | 505 |
| one pass for numbers, and one reader that remembers its header (`6ea878e8`) | 168 | 107 | 220 | 165 |
| a row's plain fields in one loop, and a time compared before its end is sought (`8fb79006`) | | | 174 | 137 |

The message columns flatter all three, since the harness repeats each message 100 times and the branches learn it. That is also the likely reason that a long text costs more for each row than a short one.
The first version gained only a fifth on long texts, where I had expected half. A node's JVM inlines little, and each number went five calls deep. The second step took out two of them.

Not built: reading bytes eight digits at a time. It would spare the mispredicted branch at each field's end, but every field parser takes characters, as JSON gives them.

## Keeping the old behaviour

The old and the new build read 600,000 generated and damaged texts side by side, with random separators, line ends, options and read sizes, and 400,000 more after the second step. Rows, details, line numbers and kept text were compared. They differed in two ways:

- The old reader parsed a row twice when it changed parsers, so it stopped quoting values one row sooner.
- **An offset such as `+27` made java.time throw.** FastCSV wrapped that, and we reported a stray quote. The new reader let it escape, which is how it was found. It is now a bad time in that row.
