/** The entries of a partition's log, and their encoding. */
package io.surety.ingest.log;
