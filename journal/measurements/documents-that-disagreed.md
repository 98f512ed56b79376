# Documents that disagreed

**Found by** a listing of every promise in the specification and the manual, which differed in 21 places. The specification wins.

| subject | outcome |
| --- | --- |
| from which slide a change holds; a lone founder's empty directory; refusals that go uncounted; backlogs that are not held; priorities | The product was mended. Each has its own file here. |
| resends at arrival time; a `future` that counts; kept messages that give way | Mended in part. The rest is in the README's known issues. |
| when the next node may restart; what "nothing is lost" excepts; what halts a node; paused subscribers; splits; loading a file again; going live; macOS; the secrets' path | The manual was vague or out of date, and was rewritten. |
| what may change live; `key=` as a prefix; `remember` under `outage`; exact results under a manual clock | The product gives more than the specification asks, or that now says the same. |

Three were left as they are.

- **A fallback that can never be used is accepted.** Its contract can still be met at the declared quality, and the dry run says so. Refusing it would break manifests that run today, for no gain.
- **Rows are not withheld to save CPU.** The specification lets a task withhold the rows of partitions whose input is incomplete, and overload leaves it complete.
- **Reading stops after 20,000 broken lines, and a reply has 10,000 details.** These are stated limits, with a clear error.

One remains a difference from the manual's own rule: when the space for kept messages is full, a message gets no PUBACK although later ones do.
