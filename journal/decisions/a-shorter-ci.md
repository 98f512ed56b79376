# A shorter CI

## The problem

`.ci/run` took 2,907 s on 32 cores, in four waves that each waited for their slowest stage. The aim was 25 minutes, with every seed, duration and limit kept, and three upgrade audits added.
Reordering could not do it: the stages needed about 740 CPU-minutes, which is 23 minutes of 32 cores if perfectly packed. Overpacking had [already](../measurements/an-audit-short-of-cores.md) caused a false regression.

## Where an audit's CPU went

Ten fault runs were most of the cost. Their nodes restart every few seconds, so they never leave their warm-up. These are single runs of seed 4 (five nodes, 120 s) on a busy machine, by the threads' CPU time.

| nodes | CPU-seconds |
| --- | --- |
| as they come | 590, of which C2 took 182 and C1 62 |
| with an AOT cache, and sized for four cores | 463 |
| the same, without C2 | 318 |

Eight seeds now run the last way. That takes the optimising compiler out of those runs, so seeds 1 and 7 run as nodes come, and the wide, contract and upgrade runs keep both compilers.

## One queue

Each stage says how many cores it needs, and starts when they are free, the longest first. The 2,000 simulated seeds have no deadline, so they run at idle priority in whatever the clusters leave. The stages share one build's jars and one AOT cache.

- Pinning each cluster to its cores was not tried. A cluster's need comes in bursts, at each restart, and shared cores absorb those.
- `wait -n` missed stages that ended while the shell was copying a tree, so the queue polls.
- The audit and the browser tests used to exit with 0 when they could not run. Under `CI` they now fail.

The first whole run took 1,420 s, with other work on the machine at idle priority. The unit tests took 1,187 s of that on their ten cores, and the last audits ended the run. The audits of two faults at once were added later.

## The module split

`cluster` was split into `api`, `mesh`, `dataflow`, `control` and the rest in one mechanical commit, so that Maven enforces the layers and tests them side by side.
It broke `simulation/run`, which no longer found the mesh's test classes. No unit test could show that.
