/** The lasting record of results' outcomes, refusals and node events. */
package io.surety.control.history;
