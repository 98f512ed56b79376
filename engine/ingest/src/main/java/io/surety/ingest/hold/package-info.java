/**
 * The rule by which a second is short. It is no part of the log's format, since the leader logs each close.
 *
 * <p>Every replica keeps the fleet's {@code Habits} and what it has seen of a {@code Backlog}, so that any can lead. From
 * the habits a leader finds a second's {@code Debts}, and sums them up in a {@code Roll}. It adds the rolls of other
 * partitions, and asks the {@code HoldRule}.
 */
package io.surety.ingest.hold;
