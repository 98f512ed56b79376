/** Each group's values in order, for the quantiles that a query selects. */
package io.surety.operators.keyed.ordered;
