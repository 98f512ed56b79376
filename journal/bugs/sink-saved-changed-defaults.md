# The sink saved a default that no longer looked like one

**Found by** an independent test of the Kafka sink. 0.3.0 has it too.

**How it showed.** A null was saved as its default behind `TimestampConverter`, in a map, and behind another maker's transform that scales the field. A fourth case, behind `DropHeaders`, was [a failed rerun](sink-trials-ran-out.md).

**Cause.** The sink doubted only a struct's field that equals the default of its last schema. A transform can change the value, or leave the default out of the schema.

**Fix.** A map's values are judged as a struct's fields are. And behind transforms, a field is also doubted if the record's own JSON needs a default under its name, or an earlier one, and has no value under any of them. The last condition spares a change log whose `before.load` is null.

**Still open.** Binary records, whose nulls only a second conversion of every record would show. And a field that another maker's transform both renames and changes: if the rerun throws, the null may as well have been in an ignored field. Refusing both was not tried. `ConversionTest.norOneThatItHasRenamedToo` is marked.

**Cost.** One more parse of each JSON record that has both a schema and transforms, not measured. A transform that fills such a field on purpose needs the settings that keep nulls.

**Tests.** `ConversionTest.aDefaultIsNotSavedThoughATransformTakesItOutOfTheSchema`, and the two after it, failed before. The finder's script passes on real processes.
