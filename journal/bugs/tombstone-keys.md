# A tombstone deleted another row, or none

An independent test of the clients found that the key `{"dev":1.10}` deleted `1.1`, and that a JSON key after a space or a byte-order mark deleted nothing.

**Cause.** Keys had a reader of their own, which made doubles of numbers and looked at the untrimmed first character.

**Fix.** A key's fields are copied as text into the deleting row, so the values' reader sees them as they were sent. A converted key is [held against its own bytes](sink-lost-lines.md) as a value is. A key that is not UTF-8 is a dead letter; it used to name a row with U+FFFD.

**Test.** `ConversionTest.aTombstonesKeyIsReadAsAValueIs`.

**A binary key that is also text.** An independent test sent Avro keys under `ByteArrayConverter`. Avro writes 25 as the one byte `2`, so its tombstone deletes home 2. A producer of text keys sends the same record for home 2, with the same settings, so the sink cannot refuse it. The manual now says to name the converter. `ConversionTest.aRawAvroKeyDeletesNoOtherKey` is expected to fail, and can pass only if the sink is told what its raw keys are.
