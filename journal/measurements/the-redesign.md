# The dataflow redesign, which is not in the product

After `657357e` the runtime was rebuilt as a general dataflow graph. **None of that is in the product.** Its last tree is commit `a769cd5`, merged with `git merge -s ours` so that it stays in history. Its own commits did not survive, so that one commit stands for them all, and its journal/ holds the details.

## What it built

A graph of operators with one host and one scheduler; a Raft core of our own, model-checked; one tick for each node; one encoding; calls that go round cut links; medians by group; open slides that spill to disk; a throttle for overload; and a fallback that rounds values. The main source grew from 79,000 lines to 91,000.

## What it measured

Alternating with `7152a46`, three runs each:

| | `7152a46` | redesign |
| --- | --- | --- |
| million readings per CPU-second | 2.3 to 2.7 | 3.6 to 4.3 |
| cores at 400,000 a second | 0.65 to 0.70 | 0.43 to 0.47 |
| healthy p99, ms | 73 to 95 | 47 to 56 |
| worst through 12 faults, ms | 152 to 375 | 165 to 207, so no gain shown |

One run kept every ceiling for 40 million plugs on 50 nodes. Nearly every target for speed was still missed.

## What it broke

- Ten saturated machines fell minutes behind and refused readings, twice, while leaders kept resigning.
- In seed 9319509 a subscriber waited without end for a decided slide. The cause was never found.
- In seed 9301673 a second passed the higher of two limits during a change of `max_rate`.
- With 30,000 TLS homes through faults, results were 21 s late.
- CI refused it for [a browser test](browser-test-warning.md) that failed one run in six, and that the release shares.

It was features and speed with faults of unknown cause, so it was dropped in favour of mending the release.

## What was taken from it

Its note, journal and log were read for bugs that the release has too.

- [An owner answered for a window that it had not counted.](../bugs/window-that-starts-too-late.md)
- The mix of two limits, three ways to a wrong `future`, and a row that is `late` for having waited on a loan.
- Kafka's kill test, which needs a controller apart from the broker that it kills.
- A node with a full disk that says that it serves, a header stamped on time and committed late, and restarts blamed on overload.

A split that began again needlessly and a snapshot whose spills were gone lay in code that only the redesign has.
