/** The controller's state, and the pure functions that change it. */
package io.surety.control.catalog;
