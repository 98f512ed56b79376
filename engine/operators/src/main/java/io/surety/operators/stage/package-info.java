/** Incremental relational stages: changes in, changes out. */
package io.surety.operators.stage;
