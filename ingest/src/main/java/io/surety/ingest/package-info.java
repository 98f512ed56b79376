/**
 * A partition of a stream: it gives readings their verdicts, closes slides and shares out the rate limit.
 *
 * <p>A batch enters at {@code Partition}. At the leader, {@code Intake} admits it, a {@code Submission} sees it through,
 * and {@code Proposer} puts it in the log. On every replica, {@code PartitionMachine} has {@code Judge} save its rows.
 * Back at the leader, {@code RulingReader} words the verdicts. {@code LateRows} never enter the log.
 *
 * <p>{@code Closer} commits the clock as each slide comes due. Under a stream's {@code outage} that closes nothing, and the
 * {@code Warden} logs each close once the rule in the package {@code hold} allows it.
 */
package io.surety.ingest;
