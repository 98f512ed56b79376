# CSV of plain numbers

**Reading a line of `wild` fell from about 275 ns to 185.** A prototype on bytes took 121. The servers' 0.5 cores at 400,000 a second depend mostly on other things.

## Where the time went

A profile of `steady --protocol http` on a crowded machine, as shares of all three nodes' CPU:

| | share |
| --- | --- |
| reading CSV | 8.4% |
| of that, FastCSV's scan; adding up digits; the calls from field to column; decoding the body a second time to look for a quote | 2.0%; 1.7%; 2.0%; 0.7% |
| merging requests, row by row | 1.4% |
| looking up and numbering, at leaders | 2.5% |
| sockets, calls, and waking threads | 36% |
| the compiler | 16% |

## What changed

`NumberLines` takes the lines that hold only signs, digits and points, and adds up four digits at a step as it finds the fields. At the first other line it hands the rest of the text to FastCSV. It decides nothing itself: a number that needs rounding, or whose mark may group thousands, goes the old way. A text of only such lines starts no parser past its header. The search for a quote looks at bytes first.

Bodies of 1,300 lines of 53 characters, in thread CPU on that machine, alternately:

| | ns a line, as the median of 200 rounds |
| --- | --- |
| before | 265, 293 |
| four digits at a step, and then one at a time | 208 to 355, with an untouched heap; no round under 183 |
| a field's last digits in the same step, with no branch | 178, 193 |

`NumberLinesTest` reads 1,500 random texts both ways, and wants the same rows, lines and refusals.

## What is left

The scan took about 70 ns, filling columns 45, and allocating them 30. Bytes would allow eight digits at a step, but need a second `Lines` beside the one that decodes. That would save about 2% of the servers' CPU, and was not built. Lines with ISO times or text keys all go through FastCSV, as before.
