/** The scenario that puts a cluster through every kind of event, and the networks and disks that it breaks. */
package io.surety.bench.events;
