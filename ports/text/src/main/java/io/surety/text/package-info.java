/** Turns CSV and NDJSON into batches of readings, for the HTTP interface and the command line alike. */
package io.surety.text;
