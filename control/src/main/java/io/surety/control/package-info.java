/** The control group, its leader, and each node's view of it. */
package io.surety.control;
