package io.surety.query.graph;

/** One input of an operator: whose output it is, which of that each part gets, and how far back a new start reads. */
public record Edge(Source from, Routing routing, History history) {
    /** The blocks of the partition that the operator runs at, as they close. */
    public static Edge local(String stream) {
        return new Edge(Source.stream(stream), Routing.LOCAL, History.NONE);
    }
}
