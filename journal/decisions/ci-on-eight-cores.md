# CI on eight cores

## The problem

The gate took 35 to 38 minutes on 32 cores. It must now pass on 8, within 90 minutes and better within 50.

## The question for a larger machine

Do the stages that eight cores have no room or time for still pass with level 2's fixes? And do the scripts of stalls and holds at full load, which a busy machine cannot judge? One machine of 32 cores answers both.

## What the stages cost

In CPU-seconds, from one run each. Clusters also need idle cores for their bursts, and most wait on the wall clock.

| stays in the gate | | moves to `.ci/run large` | |
| --- | --- | --- | --- |
| the simulation's tests | 3,884 | `cold_faults` | 1,733 |
| the system tests | 3,571 | `wide` | 1,058 |
| the other tests | 1,573 | `graphs` | 941 |
| the browser's | 624 | `pairs` | 898 |
| `rolling` | 514 | the six `contracts` | 1,975 |
| | | `events`; `audited_rolling` | 332; 736 |

Eight cores hold two audits at a time, and the three that judge delays need the machine to themselves. I estimate 80 to 100 minutes for everything.

## Options

| option | verdict |
| --- | --- |
| Keep all, and run fewer at once | No. That is at the limit, or past it. |
| Shorten the audits | No. That changes their workloads. |
| Run more at once than there are cores | No. [It has failed twice](ci-on-a-shared-host.md). |
| Keep the tests, the upgrades and one fault audit in the gate, and run the other audits unchanged on a larger machine | Chosen. With 24 cores a plain run includes them, and with fewer it names them. |

That is a real loss: on eight cores, a change can land with a bug that only a large stage finds.

## What else changed

- `rolling` starts from the released 0.4.0, whose client makes the load. The patch that stood in for a next release is gone. With it went the proof that each new form was really used after `finalize`.
- `overload` and `scaling` run one at a time, and first wait up to three minutes for a quiet host.
- `scaling` waits for five timely results before each pause, and fails if they never come. A tester who did not write that found it as strict. Its checker still takes "may have counted" for unsaved.
- Stages with no deadline run at the lowest priority, and reserve nothing.
- A failed stage's records are kept outside the checkout, and a part of the tests that matches nothing fails.

## The answer

At `8791ad1d`, on 32 cores of which the host stole 5 to 34%, the twelve large audits passed at their first try, in 20 minutes. So they did at `014b0c05`, with 2% stolen at most. The seeds of `simulated` were not among them. [The scripts of stalls](../measurements/the-writers-scripts-again.md) passed too, but for the one of a late batch.

On eight idle cores the gate took 48 minutes at `014b0c05`, with the earlier releases already built. Every stage passed but one seed, [whose check was wrong](../bugs/a-thin-second-that-was-full.md). The 400 seeds cost 2,095 CPU-seconds, and `release` 1,609.
