package io.surety.control.planning;

import io.surety.control.catalog.TaskEntry;
import java.util.List;

/**
 * The live tasks that are short of time.
 *
 * @param strained their results come near their ceiling, or later
 * @param late those of them whose results do not make it whole
 * @param nextToGiveWay the tasks, short of time or not, below whose priority every task has given way
 */
public record Shortfall(List<TaskEntry> strained, List<TaskEntry> late, List<TaskEntry> nextToGiveWay) {}
