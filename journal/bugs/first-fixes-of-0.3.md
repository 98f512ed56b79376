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

The same again, after the second batch of fixes:

| | `33647a59` | `666ec36c` |
| --- | --- | --- |
| wrong results, refused readings | 0 | 0 |
| median delay, ms | 38.0, 36.8, 32.0 | 35.8, 36.8, 36.6 |
| worst delay, ms | 305, 364, 189 | 217, 178, 194 |
| worst acknowledgement, ms | 365, 350, 341 | 335, 334, 353 |
| cores | 1.98, 1.92, 1.73 | 1.91, 1.95, 1.97 |

The median of CPU is 4% and 2% higher, but the ranges overlap. The true hour and 24 faults were not run.

## The fixes made bugs of their own

Each batch of fixes went to independent tests that read the change and ran the same case on 0.3.0. CI had passed on the first batch.

| batch | distinct finds | of which 0.3.0 did not have |
| --- | --- | --- |
| `e980b467` | 21 | 11 |
| `83394cc9` and `14a8adf7` | 15 | 12 |

Nearly all of those came from a fix that guessed: [which converter had read a record](sink-guessed-its-converter.md), [when a tombstone was meant](tombstone-order.md), [which expression a repair belongs to](repairs-that-broke-queries.md), [whether keys had left](losses-of-a-whole-fleet.md). Each had a test of its own bug, and none of what the release did right beside it. Running the old release on the same inputs was the cheapest way to find them. The repairs of the second batch's finds have had no such test yet.

`74d6ee5d`, `ef01ab20`, `a0692c13` and `29af7c5a` are early forms of fixes that are now in the product.

## Checks that are not as they were

Second readers found no test that hides a loss, but these cover less than in 0.3.0, or than when they were first marked:

| check | how |
| --- | --- |
| `OutageLabels` | Its lower bound of coverage differs where a new home is withheld. [The old one demands an overstatement there](coverage-of-homes-with-no-rows.md). |
| `ShortSeconds`, the model of holds | It follows the product's wider margin for chance dips, so it demands fewer holds by count. |
| `ComposedLabelsTest` | A gap may last 10 s longer, since it now reaches `ahead` further. |
| `MqttSessionsTest` | A clean client is served while sessions are down only if no mapping has arrival times. |
| `RemovalBesideAStaleNodeTest` | It allows conditional notices of loss, where it allowed none. |
| `RetainedGraphsTest.aNewJoinSkipsNoWindow` | It gained live readings when it lost its mark. |

[Four older checks of holds](holds-that-guess.md) are still loose, and so is the audit's check of stragglers.

## Leads

- Seven starved nodes with TLS were not whole 90 s after a stop of all, and refused some rows as `late` within `outage.lateness`.
- A recorded history had one row of a backlog refused as `late` just after a SIGTERM.
- Going live records the whole gap after the history as `delayed`. That is as [designed](misleading-causes.md): those results are decided under the wall clock, past their ceilings, and say why.
- Under load, the sink wrote 6 of 100,000 dead letters twice.
