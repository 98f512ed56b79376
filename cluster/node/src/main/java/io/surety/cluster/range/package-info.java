/** What runs at a value range's owner: its ring of counts, and a tree for each window. */
package io.surety.cluster.range;
