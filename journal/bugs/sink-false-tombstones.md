# A record that lost its value passed for a tombstone (B5)

An independent test of the Kafka sink unwrapped records with `ExtractField`, and misspelt the field in two. A reading vanished and a table's key was deleted, with no dead letter.

**Cause.** The sink asked whether the value was null after the transforms. `ExtractField` gives null both for a null and for a missing field.

**Fix.** If the record's own bytes are JSON, they must have a null on the way that the transforms' settings describe, through renames and flattening. Otherwise it is a dead letter.
Refusing every such record would have broken change logs, which delete by `"after": null`. Accepting any record with a null somewhere would have let `"before": null` delete a key.

Binary records are still believed, since their schema makes `ExtractField` fail on an unknown field. So is a null from another maker's transform when nothing is extracted, since the settings do not say what it means.

**Cost.** A change log that leaves out its null `after` now gets dead letters for its deletions.

**Tests.** `ConversionTest.aRecordThatLacksTheExtractedFieldIsNoTombstone` and `anExtractedNullDeletesItsKey`.
