/** Evaluates a plan's expressions, a column at a time. */
package io.surety.operators.expression;
