# Four messages that mappings misread

**Found by** a review of the code, and an independent test of MQTT.

| how it showed | cause | fix |
| --- | --- | --- |
| Of two objects that fit different mappings, the second was acknowledged and dropped. | The mapping was chosen for the message. | It is chosen for each object, and rows keep the payload's order. |
| The time `1.80000001E9` was `invalid`, though saved on a stream's own topic. `1e999999999999` in any member failed the whole message. | Numbers became `BigDecimal`s and then text again, with the signed exponent by which we know a spreadsheet's rounding. | The tree keeps each number's text. |
| CSV never reached a `csv` mapping that followed one with `when`. | The first mapping threw. | What is not JSON fits no `when`. If nothing else takes it, the error stands, so broken JSON is not taken for a status. |
| The filter `{site}/{device}/#` took `streams/readings/ndjson`, and saved every reading under the key `streams`, `readings`. | Any matching mapping came before the topic's own format. | Only a filter that starts with `streams` does. |

**Cost.** A mapped message's rows are copied once more. Its JSON is now parsed once for a stream, and not once for each mapping.

**Tests.** Six cases of `MappedTopicsTest` failed before.
