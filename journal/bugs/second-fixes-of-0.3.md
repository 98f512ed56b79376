# What the later fixes cost

Three alternating runs of `bench faults --node-cores 2 --window 60 --faults 6 --seed 7`, with 400,000 plugs, on a machine of their own. Every exact result was right and on time, and no reading was refused.

| | `33647a59` | `96a00955` |
| --- | --- | --- |
| worst delay, ms | 201, 279, 271 | 234, 237, 272 |
| median delay, ms | 37, 37, 39 | 39, 37, 37 |
| cores | 1.92, 2.03, 1.99 | 2.04, 2.03, 1.92 |

The differences are within the noise. The full hour's window was not run.

## Leads that came to nothing

- `RowKeys.withheld` was thought to throw for a reader of a global task. With each of its three partitions down in turn, it did not. When the one with the row is down, the task waits.
- Twenty Kafka sources once seemed to stop after kills, on a host with a load over 60. That seed then passed twice. Connect's logs were not kept, so it is unexplained.

## Leads

- Leaders warn that a snapshot is "missing or damaged" on healthy disks. [They had never taken one](one-heap-for-all-that-catch-up.md).
- `Sightings` matches text keys by a hash of 32 bits. [That is mended](keys-that-route-alike.md).
- `VertexSupply` fetches large slides with no charge. [That could end a node](large-seconds-between-steps.md).
- Two lagging survivors may hide a gap. [They did](second-lagging-survivor.md).
- A backup beside a split failed once on starved cores. Eight simulated backups beside splits of ten streams, with up to 3 ms added to every step of every loop, each took under 0.4 s and restored. That failure was aloud, with nodes unreachable, and stays unexplained.
- A mapping's constant `1e-5` is now rounded to its column's scale, where it was refused. That is no defect: constants go through the parser of all values, which the manual says rounds to the scale.
