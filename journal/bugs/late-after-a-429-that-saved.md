# After a 429 that saved rows, the Java writer called them `late`

**Found by** a tester. A partition with no room for a new key answered 429 after saving the batch's other ten rows. The clock then passed `remember`, and the future completed with 11 `late`, though ten counted.

**Cause.** The writer took every 429 for a batch that was turned away unread.

**Fix.** A 429 that comes after judging ends with `Verdicts.PARTLY_SAVED`, and the writer counts that attempt as one of unknown outcome. So the future fails, as after a lost reply. Only the words of an error changed, so both sides work with 0.4.0, as they did.

**Tests.** `SpillingTest.anOverloadSaysIfRowsMayHaveBeenSaved` and `StreamWriterTest.orIfAnOverloadCameAfterRowsWereSaved`. The second was seen to fail without the fix. The tester's script was not run again.
