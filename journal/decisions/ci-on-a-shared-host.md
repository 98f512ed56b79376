# CI on a host that takes the cores

This overturns "every seed is kept" and the idle-priority filling of [a shorter CI](a-shorter-ci.md).

## The problem

A whole run of `7c47de77` took 47.5 minutes, and its audits passed. An hour later, on the same machine and with only two tests and some text changed, `9966a51a` took 75 minutes of the 90 that a run may have, and two audits failed within the same ten minutes:

| audit | what failed | what else its record showed |
| --- | --- | --- |
| `scaling` | Results were late in each of eight pauses of one node. | Senders got 336,209 `late` and only 169,648 `saved`. The median delay in a pause was 3 s. |
| `overload` | The controller had not ended the overload 300 s after the load eased. | The tasks did return to exact and timely results. So only their spare replicas can have stayed off. |

The records themselves were lost, and nothing sampled the host, so the cause is inferred: over those four hours the host had stolen 58,800 CPU-seconds, a sixth of what the machine asked for. It is the [third time](../measurements/an-audit-short-of-cores.md) that these two audits failed together.

The queue believed `nproc`. It kept all 32 cores asked for, by design, with 2,000 seeds filling every gap. Idle priority means nothing to a host, which sees only a machine that wants more than its share, and takes the time from whichever core is running.

## Options

| option | verdict |
| --- | --- |
| Give the two audits more patience, or excuse a run that the host starved | No. A check that excuses itself cannot fail when it should. |
| Keep every stage, and admit by the cores that are really there | Right, but about 1,300 core-minutes on 19 cores is 70 minutes before any idle gaps, too near the limit. |
| The same, with repeats of one kind of check left to a release | Chosen. |

## What changed

- The queue measures stolen time before each start, and counts only the rest as cores. The closing table gives each stage's stolen share, so that the next such failure need not be inferred.
- The three stages that judge delays (`rolling`, `overload`, `scaling`) run first, with nothing else beside them. Their seeds, loads, lengths and limits are the same.
- The tests run in three parts side by side. In one Maven run, the system tests waited 19 minutes for the tests of the modules below them.
- Every kind of check still gates a change. What only repeats one with other seeds runs under `.ci/run all`, which a release needs: eight of ten fault audits, seeds 401 to 2,000, one of two graph audits, one of two wide audits and one of two audits of pairs.

The last point is a real loss: a change can now land with a bug that only one of those repeats finds.

## Why `overload` is near its limit, and a change that did not earn its place

On six cores of a machine with four to six times more work than cores, the audit passed, but took 256 of its 300 s to end the overload. Its decisions show why. Nothing is restored while any replica moves, for up to 300 s, and filling the new node takes some 33 moves of 3 to 6 s each. The failed run had made 30.

`65e6e9e9` restores a task during moves if it would fit at twice its cost. One run each:

| from the ease to the overload's end | as it is | with that change |
| --- | --- | --- |
| eight cores at a raised priority, side by side | 107 s | 89 s |
| starved, one after the other | 256 s | 347 s, with one relapse |

I had guessed that the nodes had room all along and only waited. Starved, they had none, and a moment's room misled the new rule. The gain is within the noise and the relapse is the very thing that the wait prevents, so it is not in the product.

## What stands

A cluster that is starved of CPU for minutes refuses readings and gives late results, and these audits say so truly. Nothing here makes it do better.
