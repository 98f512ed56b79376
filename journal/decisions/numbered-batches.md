# Numbered batches

**Learned ids save the servers about 13% on `wild`, and nothing on `moving`. Without handles they cost the sender about 90 ns on both.** So with numeric keys and no handles, work has moved and has not been saved. With text keys both ends gain. The log takes 3.95 bytes a reading. The checkpoint of 8 ns a replica for decoding, lookup and late rows is missed.

## The problem

On `wild`, a leader decoded every key, looked it up at random, and encoded the batch again, twice if it had late rows. That was 42 ns a replica, and 210 with text keys. A shuffled id took about 20 bits of the log.

## Telling a stale id

| option | why not |
| --- | --- |
| An epoch for each leader | Every failover would make all senders send keys, just when the cluster is short of CPU. |
| A replicated epoch | It comes back with old disks, and then names another history. Under churn, ids are freed every second, so replies would have to list them. |
| A history of the key table's digests | Safe, but it needs that history, those lists, and a map from id to key at each sender. |
| **A proof in each batch** | Chosen. The sender sums a hash of each row's key and id, and the leader does so with the keys that it has now. |

The proof needs no state, and no knowledge of why an id went stale. It costs the leader a load and three hashes a row. A wrong id passes about once in 2^64, but the hash is not cryptographic: it guards against accidents, and a sender that may use ids may write any key anyway. The id is inside the hash, or two keys that had swapped ids would pass.

A refusal does not say which id was wrong, so the whole batch goes again with keys. To keep that rare, the client drops an id after three quarters of `remember` without use. The simulation's senders never do.

## Sorted, and not dealt by stripe

The plan was offsets within a stripe of 32,768 ids, which is 15 bits, and 6 rows to a stripe in the batches of one of a hundred gateways. Sorting fully makes ids into gaps: under 9 bits for a thirtieth of a fleet, and none for a tidy one. It costs two or three radix passes, serves any stripe size, and keeps the old column codec. Tables keep their order, and have no ids.

Strangers follow the numbered rows. A key with an id in only some rows could then lose "the earlier row wins", so the client makes all those rows strangers.

The first format had whole columns. Dropping late rows then meant sorting and encoding again, which was a third of the leader's intake on `wild`. Now a batch has parts that end with seconds, and late ones are cut off by a copy.

## Figures

Flat out at 400,000 plugs with a window of 100 s, on a 32-core machine, with five clusters side by side. That was too many: the figures are high, include much compiling, and some runs hit their time limit. Compare only within a row. The commits differ in whether the client asks for ids, and alternated. Nanoseconds are for a saved reading, over all three servers.

| | servers, keys sent | servers, ids | sender, keys sent | sender, ids |
| --- | --- | --- | --- | --- |
| `wild`, no handles | 1,126, 1,049, 997 | 1,056, 904, 871 | 305, 283, 267 | 405, 363, 357 |
| `moving`, no handles | 549, 482, 465 | 532, 518, 477 | 126, 119, 118 | 226, 214, 197 |
| `wild`, text keys, no handles | 1,922 | 1,628, 1,591 | 1,271 | 1,122, 1,104 |
| `wild`, text keys, handles | none ended | 1,201, 1,062 | | 403, 362 |

The sender includes the generator and the subscribers. In a profile with handles, the client was a little under half of it. It had one core to itself, and `moving` without handles saved 21% to 27% fewer readings a second with ids. Every run that finished its check had no wrong answer. Numeric keys with handles were not timed.

A leader alone, in one run each, for decoding, checking and making the log's bytes. A third of it counts for each replica.

| ns a reading | with keys | numbered | bytes sent, with keys; numbered |
| --- | --- | --- | --- |
| 400,000 plugs | 93 | 28 | 15.1; 3.95 |
| 4 million | 82 | 22 | 15.1; 3.90 |
| 400,000, text keys | 388 | 19 | 33.2; 3.96 |

## Wrong guesses

- Asking each id for its newest reading was a cache miss a row. `ActiveIds` keeps a bit instead. Its first margin was a fixed 32 s, which marked nothing in a young stream.
- A writer whose table was full went on with some ids and many strangers, which is dearer at both ends than no ids. It now sends all keys for an hour.
- Handles were expected to be nearly free. Each is an object that is touched on two threads, and at 400,000 plugs that was as large a share of the sender as the table's lookup. They spare hashing texts, and have no bound.

## Not built, and next

1. **The lookup without handles is at random even when the keys come in order.** Keep each lease's successor, as the key table's search in order does, or send numeric keys in full while a sender's order is tidy. All encoding is on the client's one loop, which bounds a writer's rate.
2. Key and id in one slot at the leader would take 24 to 36 bytes a key in place of 8, against a target of 130 for everything. Its loads are staged instead, for texts too; that gain was not timed alone.
3. The leader still makes a string of each text key that is sent, and compares it three loads away. Texts as bytes in one array would end both.
4. Late rows that came with ids get their keys back, and are looked up again. That is under 1% of the servers.
