/** Merges many small sends into large batches, and hands each its own verdicts. */
package io.surety.protocol.merge;
