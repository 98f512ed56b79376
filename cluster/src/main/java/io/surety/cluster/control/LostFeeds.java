package io.surety.cluster.control;

import io.surety.cluster.catalog.CatalogEdits;
import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.feed.FeedId;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a stream's tasks afresh if counts or rows that they need are on no disk, as when nodes were restored from copies
 * of different ages. The hole cannot just be computed again: readings may be gone too, which the slides around it count.
 */
final class LostFeeds {
    private static final Logger LOG = LoggerFactory.getLogger(LostFeeds.class);

    private LostFeeds() {}

    static void review(Draft draft, Survey survey) {
        ClusterMap map = draft.map();
        for (StreamEntry stream : map.startedStreams()) {
            for (FeedId feed : derivedFeeds(map, stream).toList()) {
                OptionalLong lost = survey.lostSlide(feed, map.hostsOf(feed));
                if (lost.isPresent() && lost.getAsLong() > draft.markOf(feed).floor()) {
                    String cause = "no node has slide " + lost.getAsLong() + " of " + feed
                            + ", as after a restore from copies of different ages";
                    LOG.warn("Starting the tasks of {} afresh: {}", stream.name(), cause);
                    CatalogEdits.declareTasksAgain(draft, stream, cause);
                    break;
                }
            }
        }
    }

    private static Stream<FeedId> derivedFeeds(ClusterMap map, StreamEntry stream) {
        Stream<FeedId> counts = stream.counts().stream()
                .flatMap(entry ->
                        IntStream.range(0, entry.ranges().size()).mapToObj(range -> FeedId.counts(entry.id(), range)));
        Stream<FeedId> rows = map.tasksOf(stream.id()).stream()
                .flatMap(task ->
                        stream.partitions().stream().map(partition -> FeedId.rows(task.id(), partition.number())));
        return Stream.concat(counts, rows);
    }
}
