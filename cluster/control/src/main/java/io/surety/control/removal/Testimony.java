package io.surety.control.removal;

import io.surety.consensus.LogSummary;
import io.surety.control.catalog.Token;
import io.surety.control.lineage.Lineage;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node can say about a removal, with no controller and no vote.
 *
 * @param running those of the nodes in question that answer it
 * @param lingering those that have lately answered it, if only late
 * @param version of the newest control state that it knows; 0 if it knows none
 * @param controllers the control nodes' tokens in that state
 * @param directory null if it has never joined on this one
 * @param unfinished the nodes of a removal that it has accepted, and not seen the end of
 * @param unknownTo the control nodes that keep it from voting, since their directories are from before it was added
 * @param logs by group
 */
public record Testimony(
        List<String> running,
        List<String> lingering,
        boolean joined,
        long version,
        SortedMap<String, Token> controllers,
        @Nullable Lineage directory,
        List<String> unfinished,
        List<String> unknownTo,
        SortedMap<String, LogSummary> logs) {}
