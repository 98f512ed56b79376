package io.surety.cluster.api;

/**
 * Since when a batch has waited in this node. Its sender may have been told `future` by another node meanwhile.
 *
 * @param since what {@link Gateway#streams} gave as the first of its rows came in
 * @param whole whether all of them came in then
 */
public record Waited(StreamsView since, boolean whole) {}
