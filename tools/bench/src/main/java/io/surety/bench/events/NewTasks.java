package io.surety.bench.events;

import io.surety.client.ClusterApi;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Medians that share nothing, since each has a filter of its own. Only their cost to the other tasks is looked at. */
record NewTasks(ClusterApi api, int count) {
    private static final int DELETED_AT_ONCE = 20;
    private static final String TASK = """
              NAME:
                sql: |
                  SELECT MEDIAN(load) AS median
                  FROM HOP(TABLE STREAM, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)
                  WHERE load > LEAST
                  GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
            """;

    void apply() throws InterruptedException {
        api.apply(
                IntStream.range(0, count)
                        .mapToObj(task -> TASK.replace("NAME", name(task))
                                .replace("STREAM", PlugStream.NAME)
                                .replace("LEAST", task / 10 + "." + task % 10))
                        .collect(Collectors.joining("", "tasks:\n", "")),
                false);
    }

    void delete() throws IOException, InterruptedException {
        List<Callable<Boolean>> deletions = IntStream.range(0, count)
                .<Callable<Boolean>>mapToObj(task -> () -> {
                    api.deleteTask(name(task));
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(DELETED_AT_ONCE)) {
            for (Future<Boolean> deletion : threads.invokeAll(deletions)) {
                deletion.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("cannot delete a task: " + e.getCause(), e);
        }
    }

    private static String name(int task) {
        return "filtered_" + task;
    }
}
