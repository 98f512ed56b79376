# Two hundred nodes, from their first result

## The question

The target is 1,000 small nodes and 500 partitions within 400 ms, with one node always paused and two lost, and on time within 15 s of `apply`. What stands in its way?
One machine cannot say, since its nodes share their cores. The smallest cluster that can is 200 nodes of one core: past 128 the control nodes hold no parts, and 500 partitions give the controller all of its work.
