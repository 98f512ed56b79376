# A thousand small nodes

## The question

Do 1,000 small nodes with 500 partitions keep 400 ms at Voltline's load, with one node always paused and two lost? How long is it from `apply` to the first result on time?

No build since the redesign has run on 1,000. [Two hundred](two-hundred-nodes.md) had either the target's work for each node or its partitions, never both, so only 1,000 machines can say. The scripts are first tried on seven.
