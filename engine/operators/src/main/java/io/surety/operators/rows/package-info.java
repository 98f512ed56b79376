/** Result rows on their way from the partitions to a subscriber. */
package io.surety.operators.rows;
