# A broken item hid the rest of its array

An independent test of the text clients sent 1,000 readings as a JSON array on one line, with a Latin-1 byte in the tenth. The reply was 200, with 9 saved and 1 refused. The other 990 had no verdict.

The reader took a line for the unit of damage, and dropped what was left of it as one row. That is true of an object, and false of an array. An array of several lines already stopped the reading.

Now any broken array stops it, unless every `{` on the line has been read, so that the broken item is surely the last. I thought of looking for the next item, but after a broken string no brace can be trusted, and a guess could save half of one reading as another.
The same slip cut a refused line to 4 KiB in `--refused`, where the manual says that it is kept whole. It now is.

**Cost.** One bad byte refuses such a request whole, with 400. **Tests.** The first three of `MisreadTextTest`; the first and third failed before.
