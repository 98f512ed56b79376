# An array of objects was not read if a member's name was digits

**Found by** an independent test of MQTT.

**How it showed.** `when: /1, json: {power: /1}` read `{"ts":1,"1":41}`, and refused the same object in an array.

**Cause.** One pointer that started with digits was enough for `MappedJson` to apply them all to the array itself.

**Fix.** All must start with digits or a star, including those of `when` and of columns that are found by their names. Any other mapping could never get a valid row from the array itself.

**Cost.** None.

**Test.** `MessageReaderTest.digitsBesideANameAreANameToo`.
