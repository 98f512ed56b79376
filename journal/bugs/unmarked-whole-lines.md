# `surety results --rows changes` printed whole lines unmarked

**Found by** an independent test of the clients.

**How it showed.** With a step longer than `retain`, each line was whole. A reader that applied them as changes held three homes for one.

**Cause.** The command dropped `Line.whole()`. The Kafka source passes it on.

**Fix.** With `--rows changes`, JSON has `whole`, as the Kafka source's does, and a table says so in a last line.

**Cost.** One more field, which readers must heed.

**Test.** `ResultPrinterTest.aLineOfChangesSaysWhetherItReplacesAllRows`.
