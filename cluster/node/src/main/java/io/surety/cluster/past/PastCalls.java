package io.surety.cluster.past;

import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.past.Place;
import io.surety.ingest.past.Wanted;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;

/** What a read of the past asks of a partition. */
public final class PastCalls {
    /** A brief read is one that is likely to end soon, with somebody waiting for it. */
    public record PageRequest(FeedId blocks, Wanted wanted, Place place, boolean brief) {}

    /**
     * Some rows of a read.
     *
     * @param floor if it is past the request's place, the slides are gone, and the page is empty
     * @param rows an encoded batch, or no bytes if the replica has put the request off
     * @param restMs how long the reader must wait, at the pace of the replica's node
     */
    public record Page(long floor, Place next, byte[] rows, long restMs) {}

    /** How far a partition has closed, and whether it keeps the next slide open for its backlog. */
    public record Closed(long through, boolean held) {}

    private static final Codec<Integer> COUNT =
            new Codec<>((out, count) -> out.putVarint(count), in -> in.getCount(Integer.MAX_VALUE));

    private static final Codec<Wanted> WANTED = new Codec<>(
            (out, wanted) -> Codec.STRING
                    .list()
                    .write(
                            out.putSigned(wanted.fromMs())
                                    .putSigned(wanted.untilMs())
                                    .putBoolean(wanted.standing())
                                    .putVarint(wanted.columns()),
                            wanted.key()),
            in -> new Wanted(
                    in.getSigned(),
                    in.getSigned(),
                    in.getBoolean(),
                    COUNT.read(in),
                    Codec.STRING.list().read(in)));

    private static final Codec<Place> PLACE = new Codec<>(
            (out, place) -> COUNT.list()
                    .write(
                            out.putSigned(place.after())
                                    .putVarint(place.part())
                                    .putVarint(place.row())
                                    .putVarint(place.searchedIds()),
                            place.tiles()),
            in -> new Place(
                    in.getSigned(),
                    COUNT.read(in),
                    COUNT.read(in),
                    COUNT.read(in),
                    COUNT.list().read(in)));

    /** Any replica that is current answers. */
    public static final Method<PageRequest, Page> PAGE = new Method<>(
            "past.page",
            Network.Lane.BULK,
            new Codec<>(
                    (out, request) -> {
                        WANTED.write(request.blocks.write(out), request.wanted);
                        PLACE.write(out, request.place);
                        out.putBoolean(request.brief);
                    },
                    in -> new PageRequest(FeedId.read(in), WANTED.read(in), PLACE.read(in), in.getBoolean())),
            new Codec<>(
                    (out, page) -> {
                        PLACE.write(out.putSigned(page.floor), page.next);
                        out.putBytes(page.rows).putVarint(page.restMs);
                    },
                    in -> new Page(in.getSigned(), PLACE.read(in), in.getBytes(), COUNT.read(in))));

    /** Only the leader answers, since a follower may be behind. */
    public static final Method<Boolean, Closed> CLOSED = new Method<>(
            "past.closed",
            Network.Lane.URGENT,
            Codec.BOOLEAN,
            new Codec<>(
                    (out, closed) -> out.putSigned(closed.through).putBoolean(closed.held),
                    in -> new Closed(in.getSigned(), in.getBoolean())));

    private PastCalls() {}
}
