# A few wrong clocks made good readings late (J9)

A reading of the known issues listed this limit as a bug: a task of the Kafka sink could refuse only about 2,500 `future` records a second. Past that, the good readings behind them waited, and turned `late`.

**Cause.** Such a refusal is noted in the offset's metadata before its letter is written. A broker allows 4,096 characters there, so a note listed 100 records, and each note takes two round trips.

**Fix.** A note with more than 100 has bitmaps, and covers any records within 6,000 offsets. Ranges would help only if the bad records were adjacent, and a fleet's are mixed with the good. Notes of 0.3.0 are read as they are.

**Left.** Each refusal is still a write to Kafka, so some rate will always be too much. In one run on three overloaded cores, 100,000 among as many good ones took 11.6 s, with the connector's start.

**Tests.** `BacklogTest.thousandsOfFutureRecordsAmongGoodOnesTakeOneRoundOfLetters`, where 30 rounds become one, and `FutureNoteTest`.
