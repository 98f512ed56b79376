# A resend cost more the longer a second was held

## The problem

Three warm nodes on one core kept up with about 140,000 readings a second over HTTP. Offered twenty times that by 764 senders, they saved nothing, and [admitting fewer bodies](unread-readings.md) only put that off by half a minute.

## Wrong guesses

I blamed the senders, who tried again after 50 ms whatever `Retry-After` said, and the leader's review of a held second, which visits every key four times a second. With both slowed down (`a4d264ae`), saving still fell to nothing.

A profile then had over half of all samples in the search for duplicates. A held second is packed into pages by key. When bodies come in no order, each page spans many keys, so a row has to look in many pages. Eight decoded pages were cached, and the ninth cleared them all.
So each row decoded dozens of pages, and more as the second grew. An overload causes just these three things: holds, disorder and resends.

## The fix

`PackedSearch` decodes each page once for up to 4,096 rows, and keeps only their keys' readings. Spills were already searched that way. No format changes.

| option | why not |
| --- | --- |
| A larger cache | It would have to hold the whole second, which is what packing avoids. |
| A filter of keys in each page | Small ones fail on shuffled keys, and a page's charge to the heap is part of the log's meaning. |

## Measured

One run each, on a busy machine, with answers unchecked. Figures are thousands of readings acknowledged a second, to the nearest ten, from 35 s into the overload.

| | saved |
| --- | --- |
| before | 0 |
| fewer bodies at a time | 0 |
| and pages decoded once | 20, rising to 50 |

`SpillingTest.aResendDecodesNoPageForEachOfItsRows` resends 2,000 rows. That allocated 736 MB, and now under 20.

So the collapse is gone, but the target of half of capacity is missed. Of each node's CPU, the JIT compilers still took a quarter, and reading bodies that were mostly refused took a seventh.

## What is left

- With the fix in, delaying a connection's repeated 429 gave 50 to 110 in place of 20 to 50. That is one run, and only the other was being profiled, so it is not in. With 64 senders, too few to be refused, the figure was 10 to 230, in a run that a stall of the whole machine had hit earlier.
- MQTT has no such allowance. In the cold start it saved 159,000 readings in about 50 s, and gave up on 100,000 messages. It should probably stop reading its sockets instead.
- Without `outage`, a Java sender that drops nothing still [reaches zero](../decisions/goodput.md#where-it-still-reaches-zero). The core saved about 0.9 million a second, and when offered 5 million it refused them all.
- Saturated main and control loops showed no such feedback in the simulation. `SaturatedLoopsTest` passed with no change. A main loop at 1 ms a task does not saturate. A longer starvation [does feed itself](../decisions/busy-or-broken.md#a-collapse-in-the-simulation).
