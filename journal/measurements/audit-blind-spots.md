# What the audit and the simulation could not see

## The problem

`7152a46` passed both, and still lost readings, moved replicas for nothing and gave false labels. The audit never changed the catalog during a cut, ran on
even machines with windows of at most 75 s, and read neither the counters nor what MQTT dropped. So each new check had to be seen failing on that build.

## The audit

The faults need an exact order of events, which the random deck would seldom deal. So they are two scripts, `catalog` and `steady`. Counters and kept messages are checked in the other runs too.

| check | breaches on `7152a46`, in one run |
| --- | --- |
| `answered_changes_hold_everywhere` | 19 |
| `probed_readings_count_once` | 7 |
| `refusals_are_counted` | 25 |
| `refused_messages_are_kept` | 6 |
| `failing_query_fails_for_everyone` | 16 |
| `results_outlast_an_outage` | 2 |
| `exact_results_are_true` (`slide_readings`), `rows_withheld_never_guessed` (coverage), `withheld_keys_are_named` | 9, 4, 44 |
| `max_rate_changes_at_the_named_slide` | none in three runs; [see below](#two-checks-against-builds-with-a-safeguard-removed) |
| `steady_load_moves_nothing` | none in one run, so its load may be too light to provoke the old balancer; see below too |

The first two passed twice on that build before they could see anything.

- The deleted stream was created again after half a second, too short a time for a probe to begin and end in. Another stream now stays deleted.
- A probe held readings of eight homes, so one partition with no leader turned nearly every reply into a 503. A probe now has one home.
- Owed results were first read after the whole cluster had recovered, which took 47 s, past their `retain`. They are now read as each node comes back.
- A failing query is on a manual clock, so that its state stays `failing` for as long as a slow machine needs.

## A lowered `max_rate` can begin before the named slide

The simulation's check accepts either limit between the intended slide and the named one ([why](../decisions/catalog-lease.md)). That is weaker than the promise. With five simulated nodes, `ahead: 2s`,
400 readings a second and two nodes cut off for 6 s, the reply named slide 8 for a change from 5,000 to 20, and slide 7 refused 380 readings as `over_rate`. After a cut of 8 s the
reply was 503, and the second apply named no slide. Bounds stay sound. It was [fixed later](../bugs/change-begins-early.md).

The audit's check is strict, but its probes keep the default `ahead`, with which only a fault of about 14 s could do this. We expected it to fail now and then with `ahead: 2s`, but `657357e` passed three runs of three so, and that change was dropped.

## Two checks against builds with a safeguard removed

Both had failed only on doctored records. Each was then run once on real nodes, of a build with one line changed.

| check | the change | breaches |
| --- | --- | --- |
| `steady_load_moves_nothing` | `Layout.load` is scaled by how busy the node was measured to be. | 18, and no other check failed. The script needed no change. |
| `max_rate_changes_at_the_named_slide` | `CatalogEdits.recordAdoption` ignores which slides the partitions have used. | 2: slides held 28 and 30 readings under a limit of 20. |

The second needed better probes. New terms begin about 14 s ahead, and a cut lasts 7 s, so readings of the present never reached that slide before every node had heard. Every other probe is now dated 9 s ahead.
The unchanged build passes all 40 checks with them. The changed one also failed `results_outlast_an_outage`, at a load average of 200, in a run like those below.

## Starved runs

With about 0.3 of a core for each node, five runs of five failed to recover from a restart within 90 s. Their sends then had no verdicts, so the audit's own truth was short, and checks of content failed too. The limits were left alone.

## The simulation

Three seeds in ten have noisy machines, and about one in sixteen has windows of an hour and 60 to 120 s of history. On a busy machine, over 79 seeds, a plain seed took 1.7 CPU-seconds, a noisy one 2.1 and a long one 7.7.
At first manual clocks had long windows too, whose jumps leave thousands of windows to recompute. They were taken out.

The first 120 seeds failed three times, in two ways.

| seeds | symptom | cause, and fix |
| --- | --- | --- |
| 23 | A 410 named as oldest the very result that was wanted. | Changes are made from the result before, which had expired. The subscriber is now told to resume. |
| 59, 99 | A subscriber with `empty=skip` missed a result. | By reading the code: since coverage counts keys, a result with every row withheld can be emitted, and it was skipped as empty. Incomplete results are no longer skipped. |

Both have directed tests that failed first. The seeds had shifted by then, so they were not replayed with the fixes.

## Directed tests in place of kept seeds

The kept seeds had drifted off [their bugs](../decisions/simulation.md#bugs). Each new test was run with its bug's fix taken out.

| bugs | outcome |
| --- | --- |
| 2, 3, 5, 6, 12 to 15, 17 | A test in `LostNodeTest` fails. For 17 it shows wrong rows. |
| 8 | A test in `CutOffTest` fails. |
| 16, 18 | `DeletedTaskTest` and `ResultHeaderTest` had them already. |
| 1 | `CutOffTest` plays it, and passed without the fix in three versions. There are two guards now: the last check before a reply, and a cut-off node's giving up the lead. It fails with both taken out. Stalling the gateway's workers, to reach the first alone, held up no batch. |
| 4 | Round trips of 1.1 to 1.2 s did not bring it back. `PeersTest.aRenewedLeaseEndsTheCutOffAtOnce` checks the rule itself, and fails. |
| 7 | `SnapshotTest.blocksThatOnlyAMovesExtraHostStillHoldsAreCopiedFromIt` fails. |

The first test of bug 5 gave the newcomer forces of 150 to 200 ms. In 60 s it never became a voter in three groups, though the voter that it was to replace was dead. That is not fixed either.
