# A transform ignored the setting for nulls, and a default was saved

**Found by** an independent test of the connectors, with Debezium's transforms. 0.3.0 has it too.

**How it showed.** `"tariff": null` was saved as `day` behind `HeaderToValue`, with every setting that the manual advises. Without those settings, a table's row was refused for a null in a field that is no column.

**Causes.** The sink believed `replace.null.with.default=false` of a transform that has no such setting. And for a table it counted a doubt in any field.

**Fix.** Under another maker's transform, a record may have a null with a default, and come out with an optional field at its default. It is then [run again](sink-ignored-fields.md#asking-the-transform) with the defaults taken out of its schema. A field that comes out null was null. Only doubts in columns count.

| not chosen | why |
| --- | --- |
| Never believe such a transform | The advised settings would no longer help, and true values would be refused. |
| Ask whether it declares the setting | One that only routes declares none, and does no harm. |
| Trace the field by its name | A change event has the name twice, in `before` and `after`. |

**Left at first.** A binary record's schema, and one in `schema.content`, are not in its bytes. There the setting was still believed.

**Cost.** Such a record passes the transforms twice, which one with side effects would notice.

**Tests.** `ConversionTest.aTransformThatIgnoresTheSettingForNullsFillsNoneIn` and `aDefaultInAFieldThatATableIgnoresRefusesNothing`.

## Binary records

The first fix edited the record's JSON, which was the wrong place. A converter of any format hands on a schema and a value, with its nulls if it was told to keep them. `Undefaulted` copies those without the defaults, and the transforms run on the copy. The edit of JSON is gone.

**Cost.** Under another maker's transform, a binary record with an optional field at its default is converted twice. The transforms run again only if it had a null with a default. Not measured.

**Test.** `norDoesItInBinaryData` was marked, but gave the sink no converter to ask, so nothing could have passed it short of refusing true values too. It now has one, and a real transform that fills nulls in, and also requires that a true value is saved. No real Avro converter was tried.
