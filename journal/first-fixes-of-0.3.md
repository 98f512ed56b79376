# What the first fixes of 0.3.0 cost, and what was left out

## Cost

`./surety bench faults --node-cores 2 --window 60 --faults 6 --seed 7`, three runs of each commit in turn, on an idle 32-core EPYC. That is 400,000 plugs through pauses and kills. The runs are a minute long, so nodes are cold, and the figures do not compare with the manual's.

| | `33647a59` | `b22c45fc` |
| --- | --- | --- |
| wrong results, refused readings | 0 | 0 |
| median delay, ms | 34.6, 34.5, 33.8 | 34.0, 33.8, 33.3 |
| worst delay, ms | 255, 194, 323 | 208, 176, 207 |
| worst acknowledgement, ms | 359, 340, 356 | 398, 417, 337 |
| cores | 1.86, 1.87, 1.92 | 1.97, 1.85, 1.94 |

The median of CPU is 4% higher, but the ranges overlap. The true hour and 24 faults were not run.

## Kept in the history, but not in the product

| commit | what it has | why it was left out |
| --- | --- | --- |
| `74d6ee5d` | The rest of B44, most of B45, B80, B81 and B91, a comparison with a real PostgreSQL, and the SQL port's manual and journal entries | `AgreementTest` has never passed whole. |
| `ef01ab20`, `a0692c13` | The writer's hidden failure, subscribers' missed removals and `generate`; marked tests of B72, B90, `--step` and derived streams' lateness | It has not been linted, or run with the other fixes. |
| `29af7c5a` | Parts of B36 and B83, and marked tests of B36 and B85 | It has never been compiled whole. |

## Checks to put back

A second reader judged two tests loosened: the lower bound of coverage in `OutageLabels`, and `RemovalAfterAMissedMoveTest`, which reads three results where it read five.

## Leads

- A fleet that came on over 20 s once lost 540 of 900 readings of a spreading outage. `Turnover` may forgive too many keys.
- Seven starved nodes with TLS were not whole 90 s after a stop of all, and refused some rows as `late` within `outage.lateness`.
- By reading, the sink's `OwnJson` refuses a double of 17 digits under a schema.
