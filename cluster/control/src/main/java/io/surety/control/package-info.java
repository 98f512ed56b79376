/** The control group: its replicated state, and what nodes ask of it. Its leader runs the {@code controller}. */
package io.surety.control;
