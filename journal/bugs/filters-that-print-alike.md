# Filters that print alike

**Found** by an independent test of medians. With `IN ('kitchen, loft')` running, 54 of 60 results of `IN ('kitchen', 'loft')` were wrong.

**Cause.** A value index was named by a hash of `Measure.toString()`, which does not quote texts.

**Fix.** It is named by the SHA-256 of the measure's JSON (`Digest`). Old indexes match no name, so they are deleted and built again from blocks, once.

A new name is not enough. The wrong counts are in checkpoints too, so one of the old format is ignored for a window whose index involves text. And readers hold the wrong rows, so those are [restated](wrong-plans-of-0.3.0.md).

**Elsewhere.** A search for `hashCode` found one more match by hash alone, in [tickets](tickets-for-calls-that-hash-alike.md). `Upstream.nameOf` hashes JSON, and keeps 62 bits; its names are stored, and it is unchanged. So are the digests of texts in `ReadingBatch` and `Sightings`, which were not examined.

**Test.** `EdgeGraphsTest.filtersThatPrintAlikeShareNoIndex`.
