# A CSV with commas read `1.500` as 1.5 beside `"700,5"`

**Found by** an independent test of the clients.

**How it showed.** `--replay` saved 1.5 W for 1500 W, refused the rows with commas and closed their second.

**Cause.** With commas between fields a point was never doubted, and the refusal of a comma did not stop a replay.

**Fix.** If a quoted number shows a decimal comma, and nothing in the column shows a decimal point, both kinds of number are in doubt, so a replay loads nothing.

**Not chosen.** The rule for other separators, under which one comma puts every `1.500` in doubt: a single slip would stop a large file that plainly has points.

**Cost.** A search for a quote in each text with decimals and no stated mark. If it has one, it is read ahead until the column shows a point. Not measured.

**Test.** `RowShapesTest.quotedDecimalCommasPutPointsInDoubt`.
