/**
 * A partition of a stream: it gives readings their verdicts, closes slides and shares out the rate limit.
 *
 * <p>A batch enters at {@code Partition}. At the leader, {@code Intake} admits it, a {@code Submission} sees it through,
 * and {@code Proposer} puts it in the log. On every replica, {@code PartitionMachine} has {@code Judge} save its rows.
 * Back at the leader, {@code RulingReader} words the verdicts. {@code LateRows} never enter the log.
 */
package io.surety.ingest;
