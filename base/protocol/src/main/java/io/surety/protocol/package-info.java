/** Readings, verdicts and errors, as clients and nodes both know them. */
package io.surety.protocol;
