package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.storage.MissingSlidesException;
import java.util.function.Consumer;

/**
 * Reads again what an aggregate has been given and still holds. Reads may throw {@link MissingSlidesException}, but only
 * before they have handed anything on.
 */
public interface WindowReadings {
    /** Takes the readings of one stretch, by key id. */
    interface Feeding extends Consumer<GroupedValues> {
        void finish(Bookmark next);
    }

    /** Shares the pass over a stretch that enters the window. */
    interface Tap {
        Feeding begin(long slide, Bookmark from, Slice slice);
    }

    void tap(Tap tap);

    /** The window holds the slides in (after, through]. */
    long after();

    long through();

    /** False while a slide has partly entered or expired. Nothing can be read again then. */
    boolean isBetweenSlides();

    int idLimit();

    /** The first slide past {@code after} that has a block in the window, or Long.MAX_VALUE. */
    long nextBlock(long after);

    /** Hands on the stretch of a slide that follows a bookmark, and returns the next bookmark. */
    Bookmark read(long slide, Bookmark from, Slice slice, Consumer<GroupedValues> sink);

    /** The same with key ids in place of groups, since those mean the same to every task. */
    Bookmark readByKey(long slide, Bookmark from, Slice slice, Consumer<GroupedValues> sink);

    /** Replaces the ids of keys that have readings in the window by their groups. */
    void toGroups(int[] ids, int count);
}
