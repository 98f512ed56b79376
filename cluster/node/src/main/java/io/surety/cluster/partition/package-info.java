/** What runs at a partition's replica: counting its blocks, making its rows, and handing it over in a split. */
package io.surety.cluster.partition;
