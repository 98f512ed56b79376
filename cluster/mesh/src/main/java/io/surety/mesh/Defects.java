package io.surety.mesh;

import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.io.IOException;
import java.util.function.Supplier;

/** For work whose state can be thrown away, so that an unexpected exception in it need not halt the node. */
public final class Defects {
    private static final int MAX_DETAIL_CHARS = 300;

    private Defects() {}

    /**
     * Reports an exception, and returns it as the error that users get. A disk's failure is thrown again, since nothing
     * that this node stores can be trusted after one.
     *
     * @param work for people, such as "the groups of TASK"
     */
    public static SuretyException contain(Platform platform, String work, RuntimeException defect) {
        Throwable root = defect;
        for (Throwable cause = defect; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException) {
                throw defect;
            }
            root = cause;
        }
        String detail = "internal error in " + work + ": " + root;
        SuretyException failure = new SuretyException(
                ErrorCode.INTERNAL, detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)));
        platform.reportDefect(failure.detail(), defect);
        return failure;
    }

    /** Runs a read, which changes nothing, and makes a refusal of any defect in it. */
    public static <T> T containRead(Platform platform, Object feed, Supplier<T> read) {
        try {
            return read.get();
        } catch (SuretyException | MissingSlidesException expected) {
            throw expected;
        } catch (RuntimeException defect) {
            throw contain(platform, "a read of " + feed, defect);
        }
    }
}
