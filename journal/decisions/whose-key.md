# Whose key a token has

## The problem

A token had a value, 17, and no stream. A tester showed the token of home 17 reading [the bill of site 17](../bugs/a-key-of-another-stream.md).

## What a key is bound to

| option | verdict |
| --- | --- |
| The name of its column | No. Two streams can both call their first key `id`. |
| Streams' ids | No. Deleting a stream and applying it again would end every customer's token, and a token could not be made before its stream. |
| Streams' names, fixed when the token is made | **Chosen.** Whoever may apply under such a name could already write anything there. |

The cost: a task that is revised to read a newer stream is hidden from tokens that lack that stream, and so is a later stream of the same homes.

## Which streams, if nobody says

Requiring `key_of` would have broken every script that follows the manual. So whole names in `read` and `ingest` count as the admin's word, and a pattern counts only if it leaves one choice. Equal column names are no evidence that two keys mean the same, but different ones are evidence that they do not. So a pattern's other streams are left out if their column has another name, and are a doubt if it has the same.

## Tokens that 0.4.0 stored

They are bound in the commit that finalizes the upgrade, since 0.4.0 cannot read the new field. Nobody can be asked then.

- What the catalog's receipts show to be younger than the token is left out. They hold only the last 256 requests.
- Columns of one name are taken to mean the same. A token for `meters (id)` whose pattern also reached `sites (id)` looks exactly like one for `meters (home)` that was meant to reach `water (home)`, and the second is the common case. `token list` shows the result.
- If nothing is named and the columns differ, the token gets no stream, and the decision says how many did. My first idea was to take the oldest stream. That would have gone on showing home 17 to site 17.

## Rows that outlast their revision

`OwnKeys` followed the revisions that were kept, but [readers and alerts keep rows for longer](../bugs/rows-that-outlast-their-key.md).

| option | verdict |
| --- | --- |
| Refuse a revision that changes a key's meaning | No. It is how such a mistake is corrected. |
| Mark each reader with the last slide that may hold such rows | Not built. It needs the reach of every chain of windows, and an alert has none. |
| The next revision remembers the former keys, and the newest id at that time | **Chosen.** One field, written once. It counts for vertices up to that id, and for an alert. |

An old reader stays hidden after its last such row has expired, until it is applied anew. That errs on the safe side. Revisions that 0.4.0 had already deleted left no trace, so their readers cannot be told from sound ones.
