# Text in CSV became a formula, and `\N` did not load again

**Found by** a tester. A meter named `=1+2` showed as 3 in LibreOffice, from an export, `results --format csv` and a file of refused rows. A table's export with the text `\N` was refused by `surety ingest`.

**Cause.** Texts were written bare.

**Fix.** `FormulaGuard` puts an apostrophe before a text that starts with `=`, `+`, `-` or `@`, and `surety ingest` takes it off. The export quotes its own fields, since DuckDB quotes either all texts or not `\N`.

Nodes do not take the guard off. That would change the key of a device that sends `'+49` today, and nodes of two releases would disagree.

**Cost.** `surety ingest` reads another program's `'=x` as `=x` too. An export with such texts that is sent over HTTP keeps its apostrophes. A text whose lines look like readings still needs `--quotes text`.

**Tests.** `OwnCsvTest`, and `ResultPrinterTest.csvHasNoFormula`.
