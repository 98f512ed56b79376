# A large second between two steps ran a node out of heap

**Found by** following [a lead](second-fixes-of-0.3.md). On real nodes of 256 MB, 300,000 readings of one second were joined to a table with 750 bytes of text a row, and regrouped. A node ended with `OutOfMemoryError`.

There were three causes. With 600,000 readings on 32 partitions, a node still ended after each of the first two fixes, though not in every run.

| not charged | fix |
| --- | --- |
| A reader fetched every part's share at once, and a derived partition held them while it waited for room. | A share that is large for the heap comes in pages. A derived partition logs one before it asks for the next (`LargeSlide`). An operator needs the whole second, so it asks its grant at each page (`ChargedShares`). |
| For each request, the vertex read its whole second and copied it. | It reads a large one a batch at a time, and passes over the batches of other keys. |
| Joined rows share their table's texts, and so weigh 8 bytes a cell until they are written. | `ParcelWriter` asks as it writes. |

With all three, the task waited for heap under its own name, and no node ended. The pages have the batches of the whole share in the same order, so half a second that 0.3.0 logged is continued rightly.

**Not chosen.** Charging the derived partition for the whole second. It would wait for heap that it does not need.

**Tests.** `LargeSharesTest` kills a node between pages and counts the rows. `ParcelTest` compares pages with whole shares, and has the writer's question. The simulation sees only charged heap, so only real nodes showed the overshoot.

**Cost.** A large share takes a round trip for each MiB at a derived partition, one part after another, and for each 256 KiB at a join. A step needs room for three times what it writes in a second, as it always did without asking. Speed was not measured.
