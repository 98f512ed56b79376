# What a row of text costs

## The problem

Two million rows with the wrong date format held a node's parser for 7 s, and another stream's readings went late. The target for CSV over HTTP is 3 million rows for each server CPU-second, or 333 ns a row in all.

## Method

Bodies of 2,000 rows of Voltline's four columns, 34 bytes a row, read from memory with a node's JVM options (JDK 25, AMD EPYC). Figures are the median thread CPU time for a row.
The machine was busy, and separate JVMs gave 130 to 270 ns for the same code. That first suggested that [recovery from stray quotes](../bugs/stray-quotes.md) was free. It cost 22%.
So each variant got a class loader in one JVM, and they took turns. Compare only within a table. The harness and the floor's loop were not committed.

## The roofline

| | ns a row |
| --- | --- |
| one loop over the bytes that checks nothing | 55 |
| decoding and FastCSV, with an empty callback | 65 |
| so, that library plus the digits | about 120 |
| `7152a46` | 182 |
| `30517cf` | 173 |

## Steps

In a busier spell, when the floor was 71. Each row adds to the one above, and all are in `0230306`.

| | epoch times | ISO times |
| --- | --- | --- |
| `7152a46` | 267 | 324 |
| with recovery from stray quotes (`59db443`) | 327 | 408 |
| not counting lines in text that has no quote | 296 | |
| a short path for a field with no space or quote at its ends | 257 | |
| the rare cases of `RowBuilder.set` in another method | 250 | 324 |
| comparing a time with the row before | 248 | 274 |

What did not pay:

- A separate loop for whole numbers: 213 against 213. It was taken out.
- The JVM's default inlining limits in place of the node's: 193 against 194 for the old code, so they are not what holds it back.
- For JSON, which indented objects had made 15% slower: sparing one `nextToken` a line, and finding line ends eight bytes at a time, each moved it by less than the noise. The profile put the search at 1.7% in place of 5.3%, so both stayed.
  Remembering each member's column then brought JSON level with the old code (457 against 493).

## Bad rows, and one meter's file

The cost was exceptions: `BigDecimal`'s, with a stack trace, then our own. Parsers now return the cause.

| time column | `7152a46` | no exceptions | and the steps above |
| --- | --- | --- | --- |
| `06/01/2027 08:00:00` | 2,912 | 561 | 427 |
| `06.01.2027` | 2,714 | 657 | 349 |
| day and month swapped, a new second in each row | 7,907 | 8,377 | 561 |
| valid ISO, a new second in each row | 3,377 | 3,314 | 427 |

Half of these rows quote their value in the detail, which a larger body does only for its first 1,000. The last two rows were a surprise: the cache of parsed seconds never hits in one meter's file.
ISO times are now cached by the minute. java.time also throws inside for a month of 15, even when asked not to, so after one failure the fields' ranges are checked first. A `--time-format` pattern is still parsed once for each distinct text.

On three one-core nodes, the two million rows are refused in 1.6 s in place of 7.1, and the bystander's late readings went from 1,100 to none.

## The target is missed, and parsing cannot reach it

In a profile of `flat-out --protocol http --window 60 --seconds 200` at `6a9f82b`, text was 9% of the nodes' CPU, HTTP 4% and merging 3.5%. The compiler took 32%, since the run is short, and the rest is the cluster.
Side by side for 250 s of data, at a load average of 78, `7152a46` saved 0.55 million rows a CPU-second and `30517cf` 0.53, with other changes between them.
A scanner of our own could save about 110 ns of those 1,900. It becomes worth a second CSV grammar once the rest of a row costs under 250.
