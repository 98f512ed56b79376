# A pipe's last line may be cut short, and nothing said so

**Found by** a reading of the known limits. A writer that dies within `17,41.5` leaves `17,4`, which is saved.

**What was done.** `surety ingest` warns if a CSV pipe ends with no line end. The row is still saved, so this is no cure: `printf '17,4'` gives the same bytes and the same end, and the manual allows it.

**Test.** `OwnCsvTest.aTextThatStopsWithinALineIsNoticed` covers the noticing, and no test the warning itself.
