/** One check for each promise. */
package io.surety.simulation.checks;
