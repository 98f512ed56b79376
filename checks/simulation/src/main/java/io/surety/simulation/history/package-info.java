/** What clients sent and got: the only evidence that the checks see. */
package io.surety.simulation.history;
