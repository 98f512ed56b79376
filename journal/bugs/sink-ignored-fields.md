# The sink refused good readings for a field that the stream ignores

An independent test of [the fix for wrapped numbers](sink-converted-values.md) sent records that 0.3.0 saves, and got dead letters. One had an unused 20-digit `iccid` under a transform that was named by its alias. Another had `"o":{"dev":2.10}` beside the column `dev`, under Connect's `ReplaceField`.

**Causes.** Under another maker's transform, which an alias passed for, every value that the converter had cast counted. Under Connect's own, only the innermost name was compared.

**Fix.** Aliases are known. `Origins` says which values may have reached a column. Under Connect's transforms, every field on the way to the value must be named by the column or by their settings.

| option for another maker's transform | verdict |
| --- | --- |
| Any cast value counts | The fault. |
| Only one with the column's name | Saves a wrapped number that was renamed, and refuses the nested namesake. |
| Refuse unless each column has the value of its namesake | Refuses the `iccid` as soon as the transform adds or converts a time. |
| **Trace each column's value to a field with its name and that value or, if there is none, to any with either** | Chosen. |

**What is left.** `{"mw": 2^64 + 5000}` that becomes `{"load": 5}` may be a wrapped number that was scaled, or an ignored one beside a constant. The sink sees the same in both. It saves the reading, as 0.3.0 does, since the manual allows ignored fields. In the other direction, a column that such a transform renamed or changed is refused if an ignored cast value has its name, or was cast to just its value. `{"w": 5, "sim": 2^64 + 5}` becomes `{"load": 5}` whichever of the two is renamed. 0.3.0 saves that, rightly in one case and wrongly in the other.

**Cost.** A record with a cast value is parsed once more under another maker's transform; not measured.

**Tests.** In `ConversionTest`, `aNestedFieldIsIgnoredThoughItHasAColumnsName` and `anotherMakersTransformRefusesNoRecordForAnIgnoredField` failed before. `aWrappedNumberIsRefusedThoughAnotherMakersTransformMovesOrChangesIt` guards the other side. `...RenamesAndChangesIt` was marked until the last section's fix.

## Asking the transform

"The sink sees the same in both" was true only of what Connect hands it. It can also reach the connector's converters and transforms. So before it refuses a record under another maker's transform, `Trial` puts other values in the suspect field and runs them again. If the column stays the same, the field is an ignored one. That ends the refusal above.

The other values are a very large number and its negative. On paper, a small one is hidden by a division, and a single one by a ceiling. A transform that throws or drops the record acquits nothing.

**Not chosen.** Trying every cast value, which would also catch the one that is renamed and changed. A feed with a 20-digit SIM number would run its transforms three times for each record, and one that counts, drops repeats or calls a service would then act otherwise than under 0.3.0. Records that would be refused anyway bear that risk alone.

**Cost.** Up to 16 more runs for such a record, and one more private part of Connect.

**Tests.** `ConversionTest.anIgnoredFieldThatWrapsToARenamedColumnsValueRefusesNothing`, which now has a transform in place of its fixed result, `norDoesOneWithItsName`, and `SinkIT.anotherMakersTransformIsTriedBeforeACastValueRefusesARecord`.

## A value that is renamed and changed

The choice above was reversed. It saved a wrong value in silence, to spare a transform from seeing a record twice. But Connect itself gives it records again after every crash.

If a column has a value that no field of its name had, `Trial.moves` now tries each wrapped or cast field. Here the burden is the other way round: the record is refused only if a column is shown to follow the field. A transform that adds the present time changes its column at every run, so the record's own bytes are run last, and must give the first value again. A third, modest number is for a transform that throws on the large ones.

**Still open.** A number that was only rounded to a float is not tried. `2.10` counts as rounded, and a transform that turns it into `cold`, or nanoseconds into milliseconds, follows that field and yet is right. Telling those from harm needs a run with the true value, which the converter cannot make. `soIsOneThatIsRoundedToAFloat` is marked. At most eight fields of a record are tried.

**Cost.** A feed with a bare 20-digit number, whose transform renames or computes a column, runs its transforms four or five times for each record. A transform that numbers records then leaves gaps. Not measured.

**Tests.** `...RenamesAndChangesIt` now has a transform in place of its fixed result. `aColumnThatIsComputedFromOtherThingsRefusesNothing` guards the other side, with a clock that ticks between any two runs.
