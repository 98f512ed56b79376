/** Sending a trace to a cluster, and keeping account of what it saved. */
package io.surety.bench.feed;
