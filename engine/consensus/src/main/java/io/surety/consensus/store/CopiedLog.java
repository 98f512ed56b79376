package io.surety.consensus.store;

import io.surety.consensus.ReplicatedMachine;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import io.surety.platform.Disk;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a directory that no node runs on has of a group. Its last commands may not have been committed, but a leader with this log
 * would commit them.
 *
 * @param state null if the commands are the group's first
 * @param commands by their indexes
 */
public record CopiedLog(Position last, byte @Nullable [] state, SortedMap<Long, byte[]> commands) {
    /** By group. */
    public static Map<String, CopiedLog> readAll(Disk disk) {
        Map<String, StoredGroup> groups = SnapshotFiles.readAll(disk);
        SegmentFiles segments = new SegmentFiles(disk);
        for (long segment : segments.list()) {
            var _ = segments.replay(segment, record -> WriteAheadLog.replayInto(groups, record));
        }
        Map<String, CopiedLog> logs = new TreeMap<>();
        groups.forEach((name, group) -> {
            if (group.last().index() > 0) {
                logs.put(name, of(group));
            }
        });
        return logs;
    }

    public void replayInto(ReplicatedMachine<?> machine) {
        if (state != null) {
            machine.restore(state);
        }
        commands.forEach(machine::apply);
    }

    private static CopiedLog of(StoredGroup group) {
        SortedMap<Long, byte[]> commands = new TreeMap<>();
        for (Entry entry : group.entries()) {
            if (entry.content() instanceof Entry.Command(byte[] command)) {
                commands.put(entry.index(), command);
            }
        }
        return new CopiedLog(
                group.last(), group.snapshot() == null ? null : group.snapshot().state(), commands);
    }
}
