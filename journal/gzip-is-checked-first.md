# A damaged gzip file left wrong values

**Found by** an independent test of the clients.

**How it showed.** After one flipped bit, 98,304 rows were saved before the checksum failed, one with a wrong value. The sound copy then got `conflict`.

**Cause.** Rows were sent as they inflated.

**Fix.** `Inputs` inflates a file to its end before reading rows from it.

**Not chosen.** Spooling a gzipped pipe: it may never end. Such a pipe keeps the fault, unless `--replay` is given. Up to the checksum, a damaged pipe and a sound live one can be the same bytes, and the live one needs its rows sent within the lateness. `LoadTest.norOfAPipe` is marked.

**Cost.** One more inflation of each gzipped file. Not measured.

**Test.** `LoadTest.noRowOfAFileIsSentBeforeItsChecksumIsKnown`.
