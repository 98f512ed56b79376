/** Runs a task's keyed operators at one partition: blocks and globals in, row changes out. */
package io.surety.operators.keyed;
