# The plug trace

This is the model behind `surety generate`. It left the manual when that was shortened, and describes the build at `2007bac9`.

## What a reading is

A reading is a pure function of the seed, the profile, the fleet's size, the plug and the seconds since the start. Any
shard, second or home can be made alone, and is the same on every machine. A plug has at most one reading a second.

Home ids are below 2^53, so jq and JavaScript read them exactly; `bench` uses all 64 bits. Plug ids are 32-bit serial numbers. Home sizes are log-normal: 60,000 homes hold from 1 to
about 85 plugs each. 29% of plugs are always off and 37% always on; the rest switch, in spells of 32 s to 68 minutes.
Rated loads are log-normal (mean 3.4 and deviation 1.3 of ln W), apart from 6% of plugs on standby. Readings have 5% noise
and a resolution of 1 mW. Demand rises and falls with periods of 97 s, 41 minutes and 5 hours.

| profile | what it adds |
| --- | --- |
| `realistic` | About 55% of readings are 0 and 65% are under 5 W. Three plugs in four skip seconds. **Its global median is 0**, so it hides many errors. |
| `moving` | The same plugs, on more often and never silent. The global median is a few watts and moves. The profiles below start from this one. |
| `drift` | All loads drift. About half lie above 2 kW and the rest under 1 kW, so the median jumps the gap. |
| `hot-range` | 70% of readings lie in a range 0.5 W wide, which moves every 30 s. |
| `one-value` | 70% of readings are exactly 60 W. |
| `huge-homes` | Three homes hold a fifth, a twentieth and a fiftieth of all plugs. |
| `churn` | Plugs and whole homes come and go, for 16 s to hours. About a third are away. |
| `surge` | A third of the plugs report. Every five minutes the fleet triples within one, and later shrinks again, which a stream with `outage` mistakes for an outage. |
| `outage` | Every two minutes the fleet is silent for 48 s, then drains its backlog oldest first at five times its rate. To lose nothing, the stream needs `outage`, or a `lateness` of 49 s. |
| `messy` | 10% of batches are up to 3 s late, 1% are 7 to 20 s late, and 5% are sent twice. Seconds are skipped and times have milliseconds. |

## When it is sent

Sending never changes a reading. A second's batches are spread over that second, 2.3 times as densely at its start as at
its end, unless `outage` or `messy` holds them back. The sender is open-loop: a batch goes when it is due, whatever has
become of earlier ones, until 128 MB await their verdicts.

In Java, `Trace` gives the readings and `Schedule` gives the order in which they are sent; both are in the `workload` module.
