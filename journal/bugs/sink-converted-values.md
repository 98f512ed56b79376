# The sink saved wrapped numbers, and dates on the wrong day (B35)

An independent test of the Kafka sink saw 2^64 - 1 saved as -1 under `JsonConverter`, and Connect's `Date` counted a day early in New York.

**Causes.** The converter casts. Looking for more of that showed that, with a schema, it also cuts 2.5 to 2, wraps at 8, 16 and 32 bits, and reads `"12"` and `true` as 0. And the sink took every `java.util.Date` for an instant.

**Fix.** With no schema or transform, [the record's own bytes are read](sink-lost-lines.md). Otherwise `OwnJson` lists the values that do not survive their type. The record is refused if one can reach a column, by the names in the transforms' settings. Under another maker's transform any could, [at first](sink-ignored-fields.md). Refusing every misfit would have stopped feeds that carry an unused 20-digit SIM number.
A `Date` is written as a date alone, which the stream reads in its zone.

**A wrong turn.** Moved misfits were first known by their values. That missed one that was renamed and then cast, and an extracted key. It also refused a true 0 beside an ignored field that was read as 0.

**Tests.** `ConversionTest.aWrappedNumberIsRefusedUnlessTheStreamIgnoresIt`, `aWrappedNumberIsRefusedThoughItIsRenamedAndChanged`, `aWrappedKeyThatIsExtractedDeletesNothing`, `aDayBeginsInTheStreamsZone` and the seeded comparison.
