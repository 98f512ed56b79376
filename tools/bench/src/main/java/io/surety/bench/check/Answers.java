package io.surety.bench.check;

/** What one subscriber was told by a task, apart from its outlier rows. */
public interface Answers {
    Task task();

    Answer answer(long windowEnd);
}
