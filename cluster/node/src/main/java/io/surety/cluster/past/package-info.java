/** Reads streams and tables back for clients, as spare work: a replica gives pages, and the client's node makes lines of them. */
package io.surety.cluster.past;
