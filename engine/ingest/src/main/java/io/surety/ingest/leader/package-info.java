/**
 * What only a partition's leader does. None of its state is replicated.
 *
 * <p>{@code Intake} admits a batch, a {@code Submission} sees it through, and {@code Proposer} puts it in the log. Once it
 * is applied, {@code RulingReader} words the verdicts. {@code LateRows} never enter the log.
 *
 * <p>{@code Closer} commits the clock as each slide comes due. Under a stream's {@code outage} that closes nothing, and the
 * {@code Warden} logs each close once the rule in the package {@code hold} allows it.
 */
package io.surety.ingest.leader;
