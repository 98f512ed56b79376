/** The controller's state. The packages below hold the pure functions that change it. */
package io.surety.control.catalog;
