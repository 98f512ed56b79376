# A damaged gzip file left wrong values

**Found by** an independent test of the clients.

**How it showed.** After one flipped bit, 98,304 rows were saved before the checksum failed, one with a wrong value. The sound copy then got `conflict`.

**Cause.** Rows were sent as they inflated.

**Fix.** `Inputs` inflates a file to its end before reading rows from it.

**Not chosen.** Spooling a gzipped pipe: it may never end. Such a pipe keeps the fault, unless `--replay` is given. Up to the checksum, a damaged pipe and a sound live one can be the same bytes, and the live one needs its rows sent within the lateness. `LoadTest.norOfAPipeThatOutlastsThePatience` is marked.

**Cost.** One more inflation of each gzipped file. Not measured.

**Test.** `LoadTest.noRowOfAFileIsSentBeforeItsChecksumIsKnown`.

## Pipes that end soon

Most gzipped pipes are `cat` or a download, and end at once. `ReadAhead` holds such a pipe in memory for a fifth of the lateness, between 0.2 and 10 s, and up to 64 MB. If it has ended by then, it is checked as a file is (`LoadTest.norOfAPipe`).

**Cost.** A live gzipped pipe's first rows wait that long. One that is cut off within that time now saves nothing, as a cut file does.

**Zeros at the end.** An independent test found that such a file loads nothing, and exits with 1. That stays: a crash leaves zeros in place of a file's last members, and their rows would be lost in silence. `gzip -dc` reads it.

## A file on standard input

**Found by** reading for what else could be checked. `surety ingest s < big.csv.gz` counted as a pipe, so one of over 64 MB was not. On three nodes, a changed digit was saved, and the sound copy then got `conflict`.

**Fix.** If standard input is a regular file, `Inputs` inflates it to its end and goes back to where it stood. Its rows are otherwise read as a pipe's, as before.

**Cost.** One more inflation. A gzip file that is still being written saves nothing, as when it is given by name.

**Test.** `LoadingFilesTest.aDamagedGzipFileOnStandardInputSavesNoWrongValue` failed before.
