/** The combining tree, which keeps any one node from talking to every partition. */
package io.surety.cluster.tree;
