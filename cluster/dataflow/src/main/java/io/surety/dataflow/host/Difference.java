package io.surety.dataflow.host;

import io.surety.mesh.Codec;

/**
 * Replicas have computed different rows past a slide.
 *
 * @param tied whether there was no vote, so that the odd rows may stay in feeds and be copied
 */
public record Difference(long after, boolean tied) {
    public static final Codec<Difference> CODEC = new Codec<>(
            (out, difference) -> out.putSigned(difference.after).putBoolean(difference.tied),
            in -> new Difference(in.getSigned(), in.getBoolean()));

    Difference joinedWith(Difference other) {
        return new Difference(Math.min(after, other.after), tied || other.tied);
    }
}
