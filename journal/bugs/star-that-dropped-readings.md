# A mapping's star acknowledged readings and dropped them

**Found by** an independent test of MQTT.

**How it showed.** With `/switch:*/apower` and no `when`, `{"pm1:0":{"apower":41}}` was answered as saved, with no row. With `{ts: /t/*, power: /w/*}`, `{"t":[1],"w":[41,100]}` lost the 100 in silence.

**Cause.** `MappedJson` took the star's values from the first pointer alone, and refused only when that found no array or object at all.

**Fix.** The star stands for what any pointer finds. A mapping with no `when` gives no rows only if all under its stars is empty; otherwise it gives an `invalid` row.
One with `when` still passes such an object on, since manifests may rely on that, and a message that none takes is refused. An empty payload or array holds no reading, and is acknowledged as before.

**Cost.** Statuses on the topic of a starred mapping with no `when` are now refused, as they are with no star.

**Tests.** `MessageReaderTest.aStarThatFindsNoMemberRefusesTheObjectUnlessThereIsNothingToRead` and `aStarStandsForWhatAnyPointerFinds`.
