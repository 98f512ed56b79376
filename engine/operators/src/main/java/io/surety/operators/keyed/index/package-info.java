/** Finds the keys of a window's readings between two values, from sorted runs on disk. See journal/decisions/value-index.md. */
package io.surety.operators.keyed.index;
