/** A task's rows while a partition holds seconds that have closed for all but its silent homes. */
package io.surety.operators.early;
