/** The dataflow graph, as records that survive JSON. Start at Vertex. */
package io.surety.query.graph;
