# A comma in a text hid the separator

**Found by** an independent test of the clients. With `columns=ts,id,load,volts` and an optional `volts`, a text that began `1800000000;Main St, 5;41,5;230` was all `invalid`. 0.3.0 read it.

**Cause.** Our own fix for senders that are older than a column. It let a row have fewer fields, so two commas fitted as well as three semicolons, and a comma wins a tie.

**Fix.** A separator that gives every field is sought first, by 0.3.0's rule.

**Test.** `RowShapesTest.butASeparatorThatGivesEveryFieldComesFirst`, which failed before.

The same test found that a table's file with no time is refused if an ignored column has ids of ten digits that look like epoch seconds. That doubt is meant, and the changelog's upgrade step now names it.
