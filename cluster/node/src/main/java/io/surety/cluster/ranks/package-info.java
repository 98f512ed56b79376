/** Finds a window's global quantiles over its value ranges, exactly or within a proven bound. */
package io.surety.cluster.ranks;
