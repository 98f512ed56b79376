/** Each node's copy of the control state, and its line to the controller. */
package io.surety.control.view;
