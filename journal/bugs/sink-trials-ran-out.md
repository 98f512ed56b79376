# The sink saved values that it had failed to check

**Found by** an independent test of [the sink's reruns](sink-ignored-fields.md), and by reading for more of the kind.

**How it showed.** Each case needs another maker's transform. None had a dead letter.

| case | cause | fix |
| --- | --- | --- |
| A wrapped number was saved beside eight ignored fields that do not fit their types. | A record had eight trials, and an untried field counted as harmless. | The fields are tried in at most eight parts, which together hold all. |
| So was a product of two that were both read as 0. | It follows neither alone. | Then all are tried at once, each with another number, so that a difference moves too. |
| So was one behind a check of its range. | The transform dropped every trial, which counted as harmless. | A dead letter that says so. |
| A default was saved for a null, behind a transform that throws on nulls. | The same. | The same, unless the converted value has that default under that name, and no null under it. |
| A rerun failed, or differed, behind a transform of headers or timestamps. | It began with those that the transforms had made. | `Chain` begins with Kafka's. |
| A schema that contains itself stopped the task at every start. | Copying it overflowed the stack. | It is copied only if a null has a default, and to a bounded depth. Beyond that the rerun has failed. |

| not chosen | why |
| --- | --- |
| Refuse a record once its trials run out | The manual allows any number of ignored fields. |
| A trial for every field | A record of 1 MB can have 25,000, and each run parses it all. |
| Refuse if any one trial fails | A transform may read an ignored field as a time, and throw only on the large numbers. |

**A wrong turn.** The first form refused good records with an ignored SIM number behind a transform that drops repeats, since that drops every rerun. A real worker showed it. `Chain` now leaves out a transform that drops the record's own bytes, if the value comes out the same without it.

**What cannot be told apart.** A transform both computes `load` and drops repeats. It made 5 of `{"mw": 5000, "sim": 2^64 + 5000}`, and answers no further question. It may have used either field. 0.3.0 saves that, wrongly in one of the two cases. It is now a dead letter in both, and so it is if other transforms add the present time. A quoted number, or dropping repeats before the topic, avoids it. `anIgnoredFieldRefusesNothingThoughTheTransformCannotBeRunAgain` is marked.

**Still open.** A column that differs at each run is taken for the present time, though it may be a running sum of a wrapped number. Refusing it would stop every feed that adds a time beside an ignored field. `soIsOneThatIsMixedWithWhatDiffersAtEachRun` is marked. And trials are samples: a column that happens to stay the same in all that ran is believed.

**Cost.** Three more runs for a record with several cast fields, and each run is made three times behind a transform that drops repeats. Two records of 25,000 such fields took 10 s before, and 10 to 11 s after. A letter about over 32 fields may name only others of the guilty one's part.

**Tests.** In `ConversionTest`, from `soIsOneBesideManyThatAreIgnored` to `norDoesOneThatStopsWorking`, the two that begin with `norIf`, and `aSchemaThatContainsItselfStopsNothing` failed before. So did `RerunTest.aTransformThatOnlyDropsRepeatsIsLeftOut`. `theTransformsGetTheHeadersAndTimeThatTheyHadAtFirst` was added with its fix.
With a real broker, worker and three nodes, every case of the table but the product and the headers was run. Each went wrong before, and right after.
