package io.surety.protocol;

/**
 * What a node showed a sender of a stream's clock. A batch that carries it cannot have been sent earlier. So however long
 * the batch is held up, it saves no row that a later send may have had refused as `future`.
 *
 * @param adopted how many changes of the stream's terms were in force, since each may change `ahead`
 */
public record Sighting(long clockMs, int adopted) {
    /** Stands for none: a batch is then taken to be sent when it arrives. */
    public static final Sighting NONE = new Sighting(Long.MAX_VALUE, Integer.MAX_VALUE);
}
