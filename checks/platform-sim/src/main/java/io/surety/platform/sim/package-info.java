/** A deterministic world of machines, disks and a network, in one thread, with faults drawn from a seed. */
package io.surety.platform.sim;
