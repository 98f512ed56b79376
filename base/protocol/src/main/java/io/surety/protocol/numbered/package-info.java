/** Batches that name keys by their partition's ids. Senders and leaders write them, and the log holds them. */
package io.surety.protocol.numbered;
