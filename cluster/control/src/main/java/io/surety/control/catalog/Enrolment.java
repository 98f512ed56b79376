package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * The directories that a node has joined on.
 *
 * @param whole the token of the last that caught up. That one stays good until another has, so a start on a wrong one loses nothing.
 * @param latest that of the last to join
 * @param version at which that joined, or caught up
 * @param refilling whether that has yet to catch up since it started. Until then nothing shows that its disk is not an old one.
 */
public record Enrolment(
        String node,
        Token whole,
        Token latest,
        long version,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean refilling) {}
