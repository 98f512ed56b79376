# An address, an old summer time, and thousands between tabs

**Found by** an independent test of the operator's tools.

**A quoted address of two lines made its row invalid**, if it had about as many commas as the header. The guard against two stray quotes, which make one field of the rows between them, only counted separators.
It now also asks that the field's first line have those of a row's later columns, and its last line those of the earlier ones, unless a line between has a row's. Without that exception it let through rows that it used to find, as the next test showed. `MisreadTextTest.anAddressOfTwoLinesIsNotTakenForRows` failed before. A field whose lines are shaped just like rows is still refused, aloud.

**The same guard missed 890 rows of 1,000**, as the next test found, if one separator was lacking among them, or the separator was a space. The command exited with 0.
`QuotedLines` now also takes a field for rows if most of its whole lines, and at least twenty, have just a row's separators. `twoStrayQuotesDoNotHideManyRowsThoughTheSeparatorsDoNotAddUp` failed before.
My first limit was two, and a third test had a note that quoted two old rows counted as readings. Both texts are valid CSV, so no rule is right for all, and with few lines the standard's reading wins. `norAFew` is expected to fail.
So is `aNoteMayQuoteManyRows`, which the released reader passes. The fix stays, since such a note is rarer than two stray quotes, and its own row is refused aloud.

**`CDT` in 2010 was refused with `--time-zone America/Mexico_City`**, with advice to give that option. `ZoneNames` knew only the summer times that zones keep today.
A former one now counts for the user's own zone, at times when it was in force. Counting it always would have turned `PDT` into Manila's. A row of `TextReaderTest.readsTimesInAFormat` failed before.
Of some 4,000 names and dates that the next test tried, only `CAT` in Windhoek before 2018 is still wrong, by an hour. It was that zone's summer time, and Java knows it only as its standard time.
Refusing a name wherever the standard offset has changed would refuse Moscow's `MSK` of 2012, which is read rightly. `readsANameThatWasOnceItsZonesSummerTime` is expected to fail.

**`1.500` between tabs is read as 1.5**, though a German spreadsheet's text export may mean 1,500. This is open. Semicolons have a guard, and one word would extend it to tabs, but that was not done:
every program that writes tabs and three decimals, as the released manual allows, would have its readings refused until one was under 1 or over 999. That is the commoner file, and on a live stream they would be lost.
A guard that waits for the whole file does not fit a reader that sends as it goes. `pointsBetweenThousandsInATabbedFileCouldBeReadTwoWays` is expected to fail.
