# Enforcing max_rate across partitions

## The problem

A slide must never hold more than `max_rate` readings over all partitions, because early answers prove their bounds from
it. Yet `over_rate` may not be given below 80% of it, even if one partition gets every reading.

Fixed shares fail the second rule. A central counter, or the starting design's grants from the controller, puts another
group on the path of every slide. Neither was built.

## The design

Each partition starts each slide with an equal share, so even traffic needs no message. Rows past the allowance get no
verdict: the leader borrows, and proposes them again in the same entry as the loans.

- **The upper bound.** A lender commits the total that it has given to a borrower for a slide before it replies. Totals
  merge by max, so a repeat or a lost reply changes nothing, and allowances never sum to more than the limit.
- **Nothing is stranded.** A reply lists all the lender's gifts, and the next request to each receiver passes them on.
- **The lower bound.** Replies carry the lender's committed count. A partition refuses only after it has asked everyone
  and those counts, with its own, reach 80%. It then refuses for the rest of the slide, so that a delayed copy of a
  refused reading is not saved after all. Without that proof the request fails, to be sent again.
- **A lender that has closed the slide gives nothing.** It could keep its unused allowance, but its close shows that the
  stream's clock has passed the deadline. The borrower closes within the clocks' difference, and the resend is late.
- **Steady skew** borrows two slides ahead, so that rows do not wait. It stops at `ahead`, past which a limit may change.

## Measured

In simulation: `max_rate` 60,000, ten batches a second, 2 ms commits. Each cell is the loan requests in the eighth second,
then the slowest batch in the first and in the eighth second. All partitions share one simulated loop, which inflates
the times as they grow in number.

| traffic | 6 partitions | 50 | 500 |
| --- | --- | --- | --- |
| 40,000, even | 0; 3, 3 ms | 0; 4, 3 ms | 0; 26, 18 ms |
| 40,000, a fifth on one key | 3; 6, 3 ms | 17; 13, 4 ms | 224; 129, 23 ms |
| 40,000, all on one key | 5; 6, 3 ms | 49; 8, 3 ms | 499; 21, 2 ms |
| 72,000, even: exactly 60,000 saved | 48; 14, 15 ms | 5,630; 206, 204 ms | rounds time out, and batches fail retryably |

## What failed

The first version asked three lenders, and then all of them, each time for twice the need. It passed the random tests, at
up to ten partitions. At 500, with a fifth of the traffic on one key, batches failed with no fault at all. Our reading is
that the hot partition emptied its lenders, each of which then asked everyone. Now a round asks for the need plus one
lender's part, and each further round asks four times as many lenders.

## What is left

Proof of 80% needs most partitions' counts, so a stream that is over its limit costs N² requests a slide. At hundreds of
partitions the counts should come from the combining tree instead.
