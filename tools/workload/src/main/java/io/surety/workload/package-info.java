/** A seeded stand-in for Voltline's smart plugs: what each one reads, and when that is sent. */
package io.surety.workload;
