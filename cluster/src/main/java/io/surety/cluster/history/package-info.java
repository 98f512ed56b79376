/** The lasting record of results' outcomes, refusals and node events, as immutable values. */
package io.surety.cluster.history;
