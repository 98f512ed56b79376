/** Loads files of readings into a stream. */
package io.surety.cli.ingest;
