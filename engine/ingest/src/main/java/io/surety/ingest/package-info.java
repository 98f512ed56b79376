/**
 * A partition of a stream: it gives readings their verdicts, closes slides and shares out the rate limit.
 *
 * <p>A batch enters at a {@code replica}. The {@code leader} puts it in the {@code log}, and every replica's
 * {@code machine} applies it. The rule by which a second is short is in {@code hold}. This package has what they all share.
 */
package io.surety.ingest;
