package io.surety.storage.block;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A partition's held slides that have closed early, for all but some {@link Homes}. Every replica gives the same answers. */
public interface EarlyBlocks {
    /** The homes for which a hold's slides count as open. An equal one is given until some of them return. */
    interface Silence {
        /** Whether one of the slides (after, through], which have closed early or for good, counts as open for a home. */
        boolean withholds(long home, long after, long through);

        /** The closed slides, and after those the held ones without the homes that are withheld there. Its blocks never change. */
        BlockSource newView();
    }

    /** False if no slide that can still be asked about has closed early. */
    boolean any();

    /** Whether a slide has closed, early or for good, and {@link #silenceAt} is settled for it. */
    boolean knows(long slide, long asOf);

    /** As things stood when {@code asOf}, which is no earlier, closed early. Null if the slide's hold was over by then, or it had none. */
    @Nullable
    Silence silenceAt(long slide, long asOf);

    /** The last that the present hold has announced, which may be yet to begin. Null if no slide is closed early now. */
    @Nullable
    Silence newestSilence();

    /** Whether a home may have been withheld from every result since the one of a slide, as it was silent by then or came on in a hold. */
    boolean mayBeUnseenSince(long home, long slide);

    /** Takes the homes that are withheld, and those of them whose last rows are known, if only to be none. */
    KeyCensus countKeys(long windowStart, boolean byHome, LongPredicate withheld, LongPredicate counted);

    /** Those saved so far in the slides (after, through], open or not. */
    long readingsIn(long after, long through);
}
