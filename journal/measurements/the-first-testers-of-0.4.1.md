# The first testers of 0.4.1

Three testers worked on 0.4.0 for about an hour, and three more on the fixes for half an hour. All shared eight cores with load averages of 27 to 85, so none could judge a delay, and the last three covered little. Their finds have files in [bugs/](../bugs/README.md).

## What held

- **The record.** Five runs had 273,000 acknowledged readings, 15,400 checked results and 15 faults: `keys: silent` and guessed holds, a salvage, a restore, two lost machines, changes of `survive`, and cuts of 135 s. Nothing was lost or wrong within what a cluster is set to survive. It spoke to 27 promises, and not to all.
- **Scoped tokens** on the binary port, HTTP and MQTT, through kills and pauses: 111,000 verdicts.
- **Held seconds** gave right verdicts for 26 million rows, with both clients, through a roll, going back, `finalize`, a kill and a new column. Their results [were checked later](the-writers-scripts-again.md#at-014b0c05).
- **`finalize`** left about 25 sound tasks unchanged, and replaced wrong plans. Of 860 queries that 0.4.0 compiles, none is now refused.

## What the fixes broke

| fix | found by | now |
| --- | --- | --- |
| Replacing wrong plans failed a sound alert that had a constant column. | a tester | Fixed. No tester has seen that. |
| A key's streams did not bind open connections. | a tester | Fixed. |
| The writer's new notices lost backlogs that 0.4.0 saved. | a tester, by reading | [Two kinds are saved again, and one is not](../decisions/how-far-a-program-has-got.md#left). |
| The wait for seals delayed a new cluster's first election, and two cases of `OverloadTest` failed. | a test | Fixed. Why those cases depend on it was not traced. |

## Tests that changed

Two testers who wrote none of them read every changed test. They found these weaker:

- Two cases of `StreamWriterTest` asserted that a writer claims no progress, which was the cause of a delay. Their replacements assert saved backlogs, against a model of the nodes.
- `WidenedStoreTest` had stopped drawing the packing of level 1. It draws both again.
- The roll no longer shows that each new form is used.

Nobody else has read these later changes: the simulation's operator passes `give_up` when it lowers `remember`; `ArchitectureTest` lets `postgres` use `text`; and the new seeded case of `NoticesTest` allows 15 s more after a long wait. That case's author had already narrowed its draw, and raised its limit, after failures.

## Leads

Read or seen once, and not reproduced.

- `Comparison.compared` is never cleared, so a node that restarts with `seal.broken` while the others still wait may be missed.
- Once it has caught up, `/health` excuses lagging operators for good.
- Restarting a replacement during its fill may give a needless gap.
- No suspect task decides at `finalize` until all have been planned again, which took 41 s on starved cores. A new plan may not fit the 2 MiB for definitions. A wrong plan's own past results stay `exact`.
- `QueryDesk` may end a query for a brief shortage that another caused.
- `finalize` gives no warning before it leaves a key's token with no stream, and skips the limit on the size of scopes. Replacing a token whose `ingest` had patterns may lose its MQTT session.
- After `ahead` is cut, a replay may count true duplicates as saved.
- After two lost machines, `outage` once held the gap's seconds for over 200 s. Under `keys: silent`, 16 readings of partly silent homes were once `late`.
- `Findings.plan` names a loss at half of the voters, and labels it only above half. Removing `outage` and adding it again at once may erase a `stop`.
- A clock call that is repeated across a restore could close lost seconds with no gap.
- `surety restore` ran out of a heap of 160 MB on a backup of 93 MiB.
- A stream's own CSV export was once refused, for a key with a line break.
- Java writers never leave an `overloaded` node. A key's token may hold all results through `devicesCameBack`.

Not tried on real processes since their fixes: a lost filling copy, and the Kubernetes files under the real controller.
