/** The distributed benchmark: shards that each send and follow a range of homes, and the merge of their records. */
package io.surety.bench.shard;
