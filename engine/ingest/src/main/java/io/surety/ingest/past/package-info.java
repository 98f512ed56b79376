/** Reads a partition's closed slides back, a page at a time. Any replica can go on where another stopped. */
package io.surety.ingest.past;
