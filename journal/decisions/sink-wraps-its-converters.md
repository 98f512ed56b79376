# The Kafka sink wraps its converters, and traces nothing

**Problem.** Connect's converters lose things in silence. `JsonConverter` reads 2^64 - 1 as -1, drops a second JSON value, and puts a default for a null, as Connect's transforms also do. The sink saw only what came out of the transforms, and tried to work out what had gone in: it traced names through their settings, and [ran them again](../bugs/sink-ignored-fields.md) with other values.

**How we knew.** Ten ways to save a wrong value or drop a record were still open after [several](../bugs/sink-trials-ran-out.md) [rounds](../bugs/transform-that-ignores-nulls.md) of fixes, and the fixes had caused three of them. Each was a pair of histories that look alike after the transforms. None looks alike before them.

| option | verdict |
| --- | --- |
| More tracing and trials | The fault. A transform with state also sees each trial. |
| Trust Connect, as other sinks do | Saves -1, and defaults. |
| Refuse every record with a value that does not fit | Stops feeds with an unused SIM number. |
| Ask users to name our converter | Safe only for those who read the manual. It stays as the way out where the wrap is forbidden. |
| **Wrap the task's converters at its start** | Chosen. |

**Design.** `Wrapping` swaps the instance in each of the task's two converter plugins for an `ExactConverter`. If it cannot, the task fails.

- For `JsonConverter`, `ExactJson` edits the record's JSON and hands it to a second such converter: the schema loses its defaults, and a value that does not fit becomes text. Building Connect's values ourselves would have copied that converter's schemas and logical types. The second instance is needed because one with `schema.content` takes no other schema.
- For another maker's, `OtherFormat` takes its result, and doubts a value that equals its default or may be a cast.
- A value in doubt becomes a text of over 256 bytes, which every column refuses. So nothing has to know which fields are columns.

**Narrower than first planned.**

- A float counts as fitting if it rounds back to the digits sent, but only behind transforms, and only with a fraction. 2^60 in a `double` rounds back, and is then printed as 1.15292150460684698E18, which is another whole number. With no transform, and in keys, any number whose spelling would change becomes text.
- The plan was to refuse any float in a text column once a float's spelling had changed. That misses one that `Cast` has made a string. The sink now refuses a text that equals such a new spelling, whatever its type.
- A field that is left out and has a default may mean null or the default. Reading it as null would let a table's row delete its key, so it is in doubt.

**What is left.** A transform is believed: if it takes a long number's text for 0, or joins `2.1` to a prefix, that is saved. So is another maker's converter that both renames and changes a number that it has cast. [The check for a missing extracted field](../bugs/sink-false-tombstones.md) still reads the transforms' settings, since `ExtractField` itself gives one null for both.

**Cost.** A record with a schema or transform is parsed twice and written once before the transforms. It was parsed two or three times before. Not measured. Avro behind a transform now needs its converter to keep nulls. `JsonConverter` takes numbers such as `007`, which are no JSON, and a value with one is now a dead letter.

**Tests.** `RandomChainsTest` sends 4,000 random records and schemas through random chains of real transforms. Each must save just what its own bytes would, and pass the transforms once. It fails if the wrap is left out, if defaults stay in the schema, if whole numbers may round back, or if new spellings are not refused. `ConversionTest` and `OtherFormatTest` have each earlier case, and `SinkIT` has the wrap and the named wrapper on a real worker. No real Avro converter was run.
