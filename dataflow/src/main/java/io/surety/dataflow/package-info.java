/** The runtime: what an operator is, and the host that runs one. */
package io.surety.dataflow;
