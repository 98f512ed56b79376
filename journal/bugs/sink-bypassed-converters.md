# The sink threw away what another maker's converter made

**Found by** an independent test of the Kafka sink. 0.3.0 does not have it.

**How it showed.** A converter that turns kilowatts into watts gave 7000, and 7 was saved. One that unwraps an envelope, or reads several objects, got only dead letters.

**Cause.** The [fix for lost lines](sink-lost-lines.md) reads a record's own JSON if there is no schema and no transform. It took every converter of JSON for `JsonConverter`. So did a tombstone's key, and the check of wrapped numbers.

**Fix.** Another maker's result gives way to the record's bytes only if it has just the values that `JsonConverter` would make. A number that it kept as sent is no misfit. Behind transforms the two cannot be compared, so several JSON values are refused unless the result is a list.

**Not chosen.** Believing every other converter. One that only wraps `JsonConverter` would lose lines and wrap numbers again.

**Cost.** One more parse under such a converter, not measured. If it rightly scales a number beyond 2^63, the record is still a dead letter.

**Tests.** `ConversionTest.whatAnotherMakersConverterMakesOfJsonCounts` and `soDoesTheKeyThatItMakesForATombstone` failed before. `oneThatOnlyParsesLosesNoLineAndWrapsNoNumber` guards the other side. The finder's script passes on real processes.
