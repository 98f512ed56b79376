# The sink guessed which converter had read a record

An independent test of the fixes for B4 and B35 ran 40 set-ups of the sink against 0.3.0 and against those fixes. The first three below were new.

| what showed | cause | fix |
| --- | --- | --- |
| An unindented object inside a reading was saved in its place. JSON in UTF-16, or with a final NUL, was refused. | The record's bytes went to the reader of lines. | One JSON value is put on one line, with its numbers spelt as sent. That mends `ByteArrayConverter` too. |
| With any transform, `41.299999999999997` was refused. | It had to equal its double exactly. | A loss counts only if the column could hold it. A reader had suspected this under a schema, where it did not happen. |
| Tombstones with text or binary keys that look like JSON were refused. | Any bytes that parsed were taken for `JsonConverter`'s. | `Parsing` |
| Under `schema.content`, 41.7 was saved as 41. | Only an envelope's schema was known. | `Parsing` |
| `"41.5"` in a renamed double was saved as 0, and a `float` time 30 s off. | Misfits were traced by value, and every float passed. | [They are traced by name](sink-converted-values.md), and floats are checked. |
| The keys `12 Main St` and `2.10` deleted `12` and `2.1`. | The first passed for binary. Any transform, even of the topic, lost the spelling. | `Parsing`, and only a transform of that side counts. |
| With two `ExtractField`s, a null at the wrong depth deleted a key. | The names had no order. | They have. |

Most have one cause: the sink guessed from the bytes what the converter did. We had believed that a task cannot see its worker's converters. Connect's reporter of dead letters holds both, so `Parsing` reads their classes and settings there. Only another maker's is still guessed at.

**Cost.** One more use of Connect's private parts, and a second parse of the first value of a record with several lines; not measured.

**Tests.** `ConversionTest`, from `digitsThatTheColumnWouldDropMayBeLost` to `aKeyThatWasNeverParsedIsNotJudgedAsJson`, and `aNullCountsOnlyWhereItIsExtracted`.
