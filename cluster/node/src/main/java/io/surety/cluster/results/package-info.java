/** Joins headers, globals and rows into the lines that subscribers get. */
package io.surety.cluster.results;
