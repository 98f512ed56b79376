/** Numbers the groups of a GROUP BY densely, so that aggregates can keep their state in arrays. */
package io.surety.operators.keyed.group;
