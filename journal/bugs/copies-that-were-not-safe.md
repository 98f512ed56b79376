# Copies that counted as safe, and were not

**Found by** a review of this journal's own lists of weak points, and for the last row by an independent test of storage. Each was first reproduced by its test.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a restart, a slide that was known to be damaged counted as held. | A sealed segment is opened from its footer, and the damage was noted only in memory. | The footer is written again in place, with the slide's bit set. | `SlideLogDamageTest` |
| One bad byte in a record's header lost the rest of an unsealed segment. | A header's checksum depends on the slide before it, which is then unknown. | `RecordSearch` tries each later position against the next 4,096 slides. A match counts only if a second checksum agrees. | `SlideLogDamageTest` |
| A file stayed in Linux's cache at a start, although its last force may have failed. | Only the newest 256 MiB were evicted. | Every file is. | `HostDiskTest` |
| A group's lone founder, with an empty disk, led at once, and replicas then disagreed. | MicroRaft's start makes a lone voter leader. | Such a replica is made active without that start, and stands when the guard lets it. | `OldDiskTest` |
| An unreadable sector in an unsealed segment, a footer or the write-ahead log halted every start. | Only the reads of a running node took it for damage. | Start-up reads zeros for such a page, which the checksums then find. | `SlideLogDamageTest`, `OldDiskTest` |

**Cost.** Every start reads from a cold cache. That was not measured.

**What is left.** No real device was made to fail: the tests use the simulated disk, and `mincore`. Files that are read whole were [mended later](unreadable-files.md).

Fixed in 69bc406f and e824d32c.
