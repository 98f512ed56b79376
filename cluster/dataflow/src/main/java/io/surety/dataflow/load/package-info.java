/** How busy a node is, and the order in which its workers take their work. */
package io.surety.dataflow.load;
