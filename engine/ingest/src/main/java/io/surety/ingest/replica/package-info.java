/** One replica of a partition as a node or a backup uses it, and the files that it keeps beside its log. */
package io.surety.ingest.replica;
