/** What goes wrong, and when. */
package io.surety.simulation.faults;
