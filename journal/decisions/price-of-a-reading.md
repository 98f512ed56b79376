# What an open reading and a key are charged

> **Overturned in part.** Open readings are now charged as [dense seconds](dense-seconds.md), and not as tiles.

## The problem

A reading in a [tile](tiles.md) takes 4.2 bytes, and was charged the 48 of a listed one. A node with 4 GiB of heap has a budget of 2,940 MB. By arithmetic, ten million plugs of the main job met three limits there:

| limit | needed | allowed |
| --- | --- | --- |
| Six open seconds, which are packed once they pass half of the room | 2,880 MB | under 1,000 MB |
| One second of one of six partitions: a quarter of the room | 1.67 million readings | about 0.5 million |
| Keys, at 120 bytes and 120 for each of two tasks | 3,600 MB | 1,760 MB |

## Readings

| option | |
| --- | --- |
| A lower flat price for a placed reading | Not built. A tile takes from 0.2 to 12 kB, for any number of readings, so a safe price would be near the old one. |
| Each replica's measured heap | Replicas would refuse different rows. |
| **The tiles' own size, and half again** | Kept. The half is for the copy that a snapshot or a close makes. |

That is 6.4 bytes a reading, 12 with milliseconds, and 18 if values also pass 32 bits. Released entries place nothing, so they are weighed as they were.

**Wrong guess: that tiles were already alike at every replica.** A reused tile kept the arrays that an earlier second had needed, and a replica that starts from a snapshot has none to reuse.
Now the arrays are reused, zeroed, and a tile has only those that its readings need. `DenseSecondsTest` restores a replica before every entry of random traffic and compares them.

The old price had covered three other things.

- **A row added one unit at most.** Now it may open a tile, so the bulk path takes only as many rows as could each do that. The room is passed by one tile at most.
- **A second had a quarter of the room**, for sealing and counting it. It may now have one reading more for each key, since a key holds more than that work takes for its reading. That work is still not charged.
- **The room bounded a snapshot's work.** So readings are also packed once a partition has 2^25 loose ones. No test reaches that.

## Keys

With 1.67 million plugs, the key table reported 45 bytes a key, and the outliers' operators 61. Rhythms take 18. The table now grows by a quarter and not by half, so a key and its rhythm take 65 at most.
That is what the room now deducts. Against the share for keys, a task that only compares a quantile with a threshold counts 64, which assumes a few plugs a home.

Ten million plugs then count 1,930 MB, or 66% of the budget. So the share went from 60% to 70%, and every other key's price from 120 to 140, which leaves other streams' share as it was.
The plan's own estimate was no use as a price: it says 216 bytes for the outliers, since it cannot know how many plugs a home has.

## What was shown

`LargeFleetTest` runs the main job's manifest on three simulated nodes, with a 25th of the plugs and of the budget. Everything is saved and every task runs. A probe in one run showed that no
partition passed 39% of its room, and that nothing was packed. `DenseSecondsTest` has one partition at full size: 1.7 million keys and seven seconds are charged under 150 MB.

No real cluster has run ten million. With milliseconds in their times they would probably still be packed on 4 GiB, and the share for keys has no room for a split of all six partitions.

One test changed. `SmallHeapTest`'s median that only just fits rested on eleven open seconds being charged 6.9 MB, and with less charged it did not fall behind. It now keeps 28 open, which are
charged the same. Its closed seconds and its checks are as they were.
