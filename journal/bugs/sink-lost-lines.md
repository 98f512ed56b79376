# The sink saved only a record's first line (B4)

An independent test of the Kafka sink sent 100 records of three JSON lines through `JsonConverter`. 100 of 300 readings counted, with no dead letter and every offset committed.

**Cause.** The converter reads one JSON value and ignores the rest. The sink wrote what it was handed back into JSON, though it had the record's own bytes.

**Fix.** `Conversion` holds each converted value against those bytes. With no schema and no transform the converter adds nothing, so the bytes are read in its place, and all lines count. Otherwise a record with anything after its first value is a dead letter.
Reading the further lines there too was rejected: they would bypass the transforms.

**Cost.** A record that a converter parsed is parsed once more; not measured. Bytes and strings that arrive unchanged are only compared.

**Tests.** `ConversionTest.everyLineOfARecordCountsOrTheRecordIsRefused`, and its seeded comparison of 1,000 converted records with their own bytes. They use Connect's real converter: the older tests built its output by hand, and so could not show what it drops.
