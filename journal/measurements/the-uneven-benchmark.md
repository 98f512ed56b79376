# A benchmark of uneven fleets

## The problem

Every headline figure came from `moving`, in which each plug reports on the whole second and in the same order. `messy` had no jitter, and `shuffled` mixed only within a batch.
A trial with jitter, skips, churn, resends and a new order of the whole fleet cost three times as much a reading, and four million such plugs made results 25 s late.

## The profiles

| profile | what it makes hard | readings a plug a second |
| --- | --- | --- |
| `wild` | Ids, times and presence have no pattern. | 0.64 |
| `uneven` | Periods run from 20 ms to a minute, and one plug in 300 sends a fifth of all readings. | 0.86 |
| `switch` | Four plugs' medians in five cross the fleet's in one second, so nearly every home's row changes. | 1 |

In `switch`, half of the homes go up as the others come down, which keeps the fleet's median still. Its period is prime, since a plug's median would never move in a window of whole cycles.

## Choices

| question | options | chosen |
| --- | --- | --- |
| A new order every second | The trial walked a shuffled deck by a new stride. Ids follow first appearance, so each later second was close to an arithmetic sequence of ids, which a server could be tuned to. Shuffling a table takes a pass over the fleet before any batch can go. | A Feistel network over the places. Any batch can be made alone, with no table. |
| The generator's cache misses | Four arrays cost four misses for a plug taken out of order. | One record of 24 bytes, fetched in a loop of its own so that the misses overlap |
| Several readings of a plug in a second | The reference took at most one. | It is given readings one at a time, and the ledger numbers them. |
| Finding the refused readings | The ledger regenerated a batch at each resend, during the timing, and kept two bitmaps of the fleet for each second. | It keeps the verdicts, and regenerates after the timing. |
| Warm nodes | Warming for some seconds of the wall would give two releases different traces. | 150 million plug-seconds past a full window, so expiry is compiled too |

A reading of `wild` at ten million plugs took the generator 174 ns on a busy machine, against 17 for `moving`. Most of that was walking page tables: with huge pages it took 103, so the launcher now gives them to the benchmark too.

Homes' own MQTT connections, a silence of some homes and a rising fleet need batches of whole homes. They send the same readings in the homes' order.

## What it found at once

On a quiet 32-core machine, with two cores a node and a 60 s window:

- Once a node lagged, the outage rule took 100 to 130 ns a reading on `wild`, and kept it behind.
- `uneven` took 38 ns in the keyed operators, where the others take 7 to 11. See [rows by column](../decisions/rows-by-column.md#keys-with-many-readings-a-second).
- `switch` made results 4.4 s late at five million plugs.
