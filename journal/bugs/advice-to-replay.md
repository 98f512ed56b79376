# `ingest` advised an option that then refused the file

**Found by** an independent test of everyday use.

**How it showed.** For a table whose manual clock had not started, a file with no times got "add --replay". That refused it for lacking the time.

**Cause.** The advice was written for streams, whose rows always have times.

**Fix.** For a table it adds that such rows need `--set since=TIME`, with the table's own column. On three nodes, that loads the file.

**Not chosen.** Starting the clock unasked. At the wall's time it would make the table's history late, and any other time would be a guess.

**Test.** `IngestCommandTest` checks the message.
