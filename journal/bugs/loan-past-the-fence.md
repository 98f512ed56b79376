# A split stranded a loan

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** One busy home was replayed at 75% of `max_rate` while `partitions` was raised. The second after the fence got 503 for as long as it was sent, and closed with 33 of its 75 readings.

**Cause.** A partition asks for loans two slides ahead. Its fence lay past every loan that it had received, but not past those on their way. The lenders had given allowance to a parent that no longer owned the slide.
The same could happen to a row that waited in a slide with no readings yet.

**Fix.** The fence lies past every slide that the partition can have asked for: two past its newest dealings, and any in which a row has waited. Both are replicated, so a request of an earlier leader is covered too.
Having lenders take such gifts back would need each of them to know every fence, and totals that can fall.

**Cost.** A partition that has borrowed or lent hands over up to two slides later.

**Test.** `RateLimitTest.aFenceLiesPastEveryLoanThatIsOnItsWay`.
