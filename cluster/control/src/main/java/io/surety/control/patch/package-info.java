/** The control state as differences, so that the work of a change follows its size. */
package io.surety.control.patch;
