# A gzipped table got too little time to load

**Found by** an independent test of senders, as a lead. It was not shown on real nodes.

**Cause.** A table's rows with no time are dated ahead by as long as the load may take, or its last rows would be `late`. That was judged from the size on disk, which for gzip can be a tenth of the text's.

**Fix.** The file is inflated to measure it, before the table's clock is read.

**Not chosen.** The length in gzip's trailer: it wraps at 4 GiB, and covers only the last member.

**Cost.** One more inflation. Not measured.

**Test.** `TableStampTest.aGzippedFileGetsAsLongAsItsText`.
