/** What a seed chooses before anything runs. */
package io.surety.simulation.setup;
