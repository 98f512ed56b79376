# Damaged JSON passed by its mapping, and a wrong value was saved

**Found by** an independent test of MQTT.

**How it showed.** On a stream's own topic, one cut-off line made the whole lines lose their mapping: `{"power":1,"ENERGY":{"Power":41}}` was saved as 1.
With a `when` mapping and then `csv: [_, power, _]`, both `{"rgb":[255,128,0` and the whole status were saved as 128.

**Cause.** [The fix that let CSV pass a `when`](mapped-payloads.md) refused damaged JSON only if no other reader was left. And whole JSON that fitted no `when` had always gone on to the CSV mapping.

**Fix.** Where a topic has a JSON mapping, `MessageReader` decides once whether the payload is meant as JSON: it opens so, or the only other reader is the stream's `ndjson`. If it is, damage refuses it, and no CSV mapping gets it.

**Cost.** On such a topic one damaged line refuses the whole message, and CSV may not start with `{` or `[`. Both held in 657357e too.

**Tests.** `MappedTopicsTest.aDamagedLineDoesNotTakeTheMappingFromTheOthers`, and the `either` cases of `saysWhyItSavesNone`.
