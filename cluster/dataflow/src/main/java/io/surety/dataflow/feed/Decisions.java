package io.surety.dataflow.feed;

import io.surety.mesh.Codec;
import io.surety.storage.Span;

/** Some of a task's globals or headers, and which history of the control group they are from. */
public record Decisions(Span span, Origin origin) {
    /** The token of the last resumption that the replica which served them had applied. */
    public record Origin(long number, long random) {
        public static final Origin NONE = new Origin(0, 0);
    }

    public static final Codec<Decisions> CODEC = new Codec<>(
            (out, decisions) ->
                    decisions.span.write(out.putVarint(decisions.origin.number).putLong(decisions.origin.random)),
            in -> {
                Origin origin = new Origin(in.getVarint(), in.getLong());
                return new Decisions(Span.read(in), origin);
            });
}
