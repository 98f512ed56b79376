/** The senders, subscribers and operator of a scenario. They use only a node's gateway. */
package io.surety.simulation.clients;
