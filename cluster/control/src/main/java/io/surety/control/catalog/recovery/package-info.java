/** Rebuilds the control state after a restore, or the loss of more nodes than are survived. */
package io.surety.control.catalog.recovery;
