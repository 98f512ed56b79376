package io.surety.protocol;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The error of a query that fails at one slide. Its detail names the slide, so that a subscriber can go on after it. */
public final class FailedSlide {
    private static final String OPENING = "the query failed at window_end ";
    private static final Pattern WINDOW_END = Pattern.compile(OPENING + "(-?\\d+)");

    private FailedSlide() {}

    public static SuretyException at(long windowEnd, String cause) {
        return new SuretyException(ErrorCode.QUERY_FAILED, OPENING + windowEnd + ": " + cause);
    }

    /** Empty for any other error. */
    public static OptionalLong windowEndOf(SuretyException error) {
        Matcher found = WINDOW_END.matcher(error.detail());
        return error.code() == ErrorCode.QUERY_FAILED && found.lookingAt()
                ? OptionalLong.of(Long.parseLong(found.group(1)))
                : OptionalLong.empty();
    }
}
