/** A partition's replicated state, which only log entries change. {@code PartitionMachine} has {@code Judge} save each row. */
package io.surety.ingest.machine;
