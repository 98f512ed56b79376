/** Recording the results of Voltline's tasks, and comparing them with the reference. */
package io.surety.bench.check;
