# A second reader checked the replaced tests

The eight cures of 0.4.0 changed or deleted many tests. A reader who wrote none of them went through the diff of the tests, checks and models from `988109e2` to `f7135098`. That reader was a model, not a person.

"As designed" means that the test asks for something else, exactly as its cure's design says.

## Weakened, and restored

| test | what changed | verdict |
| --- | --- | --- |
| `AgreementTest`'s sweeps | They drew only from the list, so nothing tried the signatures that it leaves out. | Restored. With the old numbers of draws, 3,894 answers agreed and no value differed. CI draws 4 for each function and operator, for 16 and 12, since the old numbers took 83 s. |
| The same, with column names | The old sweep of casts met the new comparison of names. | **A find:** `'{1,2}'::integer[]` was named `array`, not `int4`. It is fixed. |
| `AgreementTest`'s `-0` | It passed for 0 in any query with `BY`. | Now only among the list's extremes. |
| `agreement.sql` | Two `varchar` casts and a `sign` shared lines that may now be refused. | They must be answered again. |
| `SessionGroupsTest.publishThrough` | It took a doubt after any fault. | A lost node, a lost disk or a drain must leave none. |
| `mqtt-session.pml` | Keeping every pulse would have passed. | None may be kept before a setback. The eight variants still fail on their counts. |
| `RemovalOrdersTest` | "Nothing is labelled" did not look at doubts, and a restart's loss not at tables. | Both do now. |
| `HoldRuleTest`'s brute force | It asked as another partition, for a rule that was then dropped. | It asks as the first again. |
| `LatecomersTest` | Any refusal passed for `late`. | Only `late` does. |
| `ConversionTest`'s changed default | It lost the converter that keeps nulls, and two exact values. | Restored. |
| `TableStampTest` | A last line got a line end after the test failed. | The old input is back, and demands the 1 ms that it is now later. |

All of these pass.

## Weaker, since the product changed beyond its design

| test | what changed | verdict |
| --- | --- | --- |
| `ShortSeconds`, `ShortSecondsAreHeld` | No hold is demanded for keys that seem replaced. | Left. A backlog that 0.3.1 saved can be `late` ([why](../decisions/replaced-keys.md)). |
| `OutageTest`, `RandomSilencesTest` | A shrunken fleet is on time after 240 s, not 155 s. A new test's silences were cut from 145 s to 118 s, to fit the rule. | Left. Both follow from [a hold's new end](../decisions/a-hold-that-runs-out.md), and its limit. |
| `TableOrderTest`'s model | At a split's parent, a refused tombstone counts as "between". | Left. It still demands one answer, differs only for such tombstones, and lets no closed second change. 202 seeds pass. But the answer depends on a split ([limit](../decisions/ranks.md)). |
| `agreement.sql`, `Calls` | Five queries whose `exp` underflows may now fail, and some statistics are compared to 8 places. | Left. The error replaces a silent 0, but a sum with weights that decay now needs `greatest`. |
| `SessionGroupsTest`, `RemovalOrdersTest` | Any removal may put messages in doubt, not only one that loses a majority. | Left. Counts are right, more is kept, and the manual says so. |

## The rest

| test | what changed | verdict |
| --- | --- | --- |
| `OnlyShortSecondsAreHeld` | It asks the model without replacements. | As strict: that is the old model. |
| `RandomRemovalsTest`, `RestoredGraphTest`, `LaggingSurvivorTest` | Doubts. | As strict. After a removal a doubt excuses no wrong row, and the fixed cases demand their own doubt. |
| `RerunTest`, and the cases about trials | Deleted. | As designed. Headers are still tested, and `RandomChainsTest` allows fewer refusals than its forerunner. |
| `TombstoneOrderTest`, `SinkIT` | A real table, and no marks. | Stricter, or as designed. |
| `ExpiredResultsTest`, `ExpiryComparisonTest` | Most answers moved to `retained`. | As designed. Every old query and refusal is still there. |
| MQTT's tokens, returns and seals | Counted once, and kept. | As designed. Each case demands one fate of four. |
| Marked cases of holds | Declared twins. | As designed, with the same histories. |
| Marks that went by a new expectation | They assert today's behaviour. | As designed: each is a listed limit. None is a cure. |
| Pipes, gzip, stamps and text | New rules. | As designed. |
| The audit, fuzzer and browser tests | Additions. | As strict. |

**Not read:** most wholly new tests, and the product's code. `SinkIT`, the audit and the browser tests were read as diffs, and not run.
