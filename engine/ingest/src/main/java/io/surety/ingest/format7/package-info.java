/** Reads what entries had up to format 7. */
package io.surety.ingest.format7;
