/** A partition of a stream: it gives readings their verdicts, closes slides and shares out the rate limit. */
package io.surety.ingest;
