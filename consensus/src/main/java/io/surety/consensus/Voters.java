package io.surety.consensus;

import java.util.List;

/**
 * A group's voters, as one replica's log has them.
 *
 * @param index the log entry that set them, so the highest is the newest
 */
public record Voters(String group, long index, List<String> nodes) {}
