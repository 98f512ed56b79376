# One key counted twice, by the way that it came

**Found by** an independent test of the Java client; the topic levels and the rounding by reading.

**How it showed.** The key `"M-17      "`, as a `CHAR` column gives it, was saved with its spaces by the Java client and without them over HTTP, so one reading counted twice.
The Java client also saved an empty key, which HTTP refuses. A key from an MQTT topic level kept its spaces. And `Rows.add` rounded a key of 17.5 to 18, where text is `invalid`.

**Cause.** What a key is was decided in the readers of text, and only for fields. Every other way in took what it was given.

**Fix** (`27302594`). `Spaces` says what an outer space is, for all of them. The Java client drops them before it routes a row, in a copy. Values from topics, `set` and `--set` lose them too.
A partition's leader gives `invalid` for an empty or padded key, which only another sender of the binary protocol can now bring. It cannot trim one, since the trimmed key may belong to another partition.
`Rows.add` throws for a key or sequence that needs rounding.

The leader checks before the log, as it does for late rows. The first idea was to add it to the checks that every replica makes, but a stored log may hold such keys, and must replay to the verdicts that it gave.

**Tests.** `RowsTest`, `TopicKeysTest`, and `PartitionTest.aKeyThatIsEmptyOrHasOuterSpacesIsInvalid`.

**Cost.** A look at both ends of each text key, in the client and at the leader. Padded keys that are already saved stay apart from their trimmed forms until they leave the window,
and a padded reading that was saved before the upgrade counts again if it is resent after it.

A key with U+FFFD [differed too](replacement-character.md).
