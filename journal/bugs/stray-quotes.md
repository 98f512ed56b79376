# A stray quote costs one row

## The problem

[The first choice of parser](../decisions/text-parsing.md) turned on FastCSV's `allowExtraCharsAfterClosingQuote`, believing that it kept a misplaced quote to one row. It did not.
`"41"5` was saved as 415. A file of five rows, with `"big` in the first row's note and `5" pipe` in the fourth's, gave "2 saved, 0 refused": three rows had become part of a note.

## Options

| option | outcome |
| --- | --- |
| Turn the option off, and fail the text at the first stray quote | Not built. Nothing is lost in silence, but a bad row must not affect the others, and `"2" ,` was documented as readable. |
| Keep the option, and detect extra characters in the callback | Not built. The callback gets the field after unescaping, so only peeking past it in the library's buffer would tell. |
| Parse block by block, from strings | Not built. A quote that is open at a block's end and a real mistake throw the same exception, so a slow pipe would wait for more text after each mistake. |
| A scanner of our own | Not built, beyond the floor in [the cost of text](../measurements/text-cost.md). It would be up to three times as fast, and a second CSV grammar to keep right. |
| **Keep the current record's text, and start a new parser at the next line** | `59db443` |

`Lines` sits between the decoder and the parser and can go back to any line of the current record. That also gives `--refused` the line as it was written.
FastCSV has a strict parser and one that allows spaces around quotes. With an empty callback they took 90 and 130 ns a row (medians of single runs; 85 and 89 at best), so a text starts with the strict one and changes once, at its first doubtful quote.

## Quotes that pair up

`"big` in one row and `5"` in the same column of a later row are valid CSV: one long field. No parser can object. The sign is that the field holds a row's worth of separators for each of its line ends,
and such a record is now treated as a stray quote. So is a record of several lines that has the wrong number of fields. A real note with that many commas is refused, which is at least loud.

## Bounding it

A restart costs an exception and new buffers. The first limit was 1,000 lines plus 1% of the text, and it was wrong in both directions. A small text with a few thousand broken lines was refused whole, where it used to get verdicts.
And lines such as `a","b` chain their quotes, so each restart could read a mebibyte again. Restarts are now charged by the characters that they read again, from an allowance of 20,000 (`30517cf`). Both faults were found by reading the code, not by a test.

## The refused file

A row with an extra field was written under the stream's columns without it, so loading the file again saved a wrong value. Such a row's columns are now empty, and its line is in `refused_text`.
Writing every refused row as its raw line was the alternative. It would mix the layouts of several files in one, and change a documented format.

## JSON

Indented objects and arrays need values that span lines, while a truncated line must still not swallow the next. The rule needs no going back: a line that opens a value, and is indented no more than the line where the current row began, starts a new row.
In an array of several lines nothing marks the next row so surely, and an error there stops the text.
