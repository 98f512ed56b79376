# A resend cost more the longer a second was held

## The problem

Three warm nodes on one core kept up with about 140,000 readings a second over HTTP. Offered twenty times that by 764 senders, they saved nothing, and [admitting fewer bodies](unread-readings.md) only put that off by half a minute.

## Wrong guesses

I blamed the senders, who tried again after 50 ms whatever `Retry-After` said, and the leader's review of a held second, which visits every key four times a second. With both slowed down, saving still fell to nothing.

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
