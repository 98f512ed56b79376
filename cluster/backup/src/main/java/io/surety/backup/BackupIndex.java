package io.surety.backup;

import io.surety.mesh.Codec;
import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.CheckedFile;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists a backup's files. It is written last, so a directory without one holds no backup.
 *
 * @param atMs the cluster's time when the backup began
 * @param wholeThrough by stream id, the slide up to which it has every reading that the cluster ever saved
 */
public record BackupIndex(long clusterId, long atMs, SortedMap<Long, Long> wholeThrough, List<Item> items) {
    public static final String FILE = "index";

    /** Each group's snapshot lies here. The other files have the paths that they would have at a node. */
    static final String GROUPS = "groups";

    static final String FEEDS = "feeds";
    static final String KEPT = "kept";

    /** It rises with {@link Step#VERSION}, so that an earlier release refuses the whole backup. */
    private static final int FORMAT_VERSION = 3;

    private static final int OLDEST_VERSION = 1;
    private static final Pattern PATH =
            Pattern.compile("(" + GROUPS + "|" + FEEDS + "|" + KEPT + ")(/\\w[\\w.-]{0,99}){1,3}");
    private static final Codec<SortedMap<Long, Long>> SLIDES = Codec.LONG.mapTo(Codec.LONG);

    private static final Codec<List<Item>> ITEMS = new Codec<Item>(
                    (out, item) -> out.putString(item.path)
                            .putString(item.part)
                            .putVarint(item.bytes)
                            .putInt(item.checksum),
                    in -> new Item(in.getString(), in.getString(), in.getCount(Integer.MAX_VALUE), in.getInt()))
            .list();

    public static final Codec<BackupIndex> CODEC = new Codec<>(
            (out, index) -> {
                SLIDES.write(out.putLong(index.clusterId).putSigned(index.atMs), index.wholeThrough);
                ITEMS.write(out, index.items);
            },
            in -> new BackupIndex(in.getLong(), in.getSigned(), SLIDES.read(in), ITEMS.read(in)));

    /** A backup's directory, which may be read-only. */
    public interface Source {
        /** A whole file, or null if there is none. */
        byte @Nullable [] read(String path);
    }

    /**
     * One file.
     *
     * @param part the name of the {@link io.surety.control.catalog.Part} whose replicas need it
     */
    public record Item(String path, String part, int bytes, int checksum) {
        public Item {
            requireSafe(path);
        }

        static Item of(String path, String part, byte[] content) {
            return new Item(path, part, content.length, Crc32c.of(content, 0, content.length));
        }

        /** Refuses a file that is missing or damaged. */
        public byte[] readFrom(Source source) {
            byte[] content = source.read(path);
            if (content == null || !equals(of(path, part, content))) {
                throw damaged(path + (content == null ? " is missing" : " does not match its checksum"));
            }
            return content;
        }

        /** Null unless it is a group's snapshot. */
        @Nullable
        String group() {
            return path.startsWith(pathOfGroup(""))
                    ? path.substring(pathOfGroup("").length())
                    : null;
        }
    }

    /** Refuses a backup that is unfinished, or whose index is damaged. */
    public static BackupIndex readFrom(Source source) {
        byte[] stored = source.read(FILE);
        if (stored == null) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "the directory has no index, so it is not a backup, or not a finished one");
        }
        try {
            CheckedFile.Versioned found =
                    CheckedFile.unwrap("the backup's index", OLDEST_VERSION, FORMAT_VERSION, stored);
            if (found == null) {
                throw damaged("its index does not match its checksum");
            }
            return CODEC.decode(found.content());
        } catch (MalformedBytesException e) {
            throw damaged("its index cannot be read: " + e.getMessage());
        } catch (IllegalStateException otherVersion) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, String.valueOf(otherVersion.getMessage()));
        }
    }

    public long bytes() {
        return items.stream().mapToLong(Item::bytes).sum();
    }

    CompletableFuture<Void> writeTo(Disk disk) {
        return CheckedFile.write(disk, FILE, FORMAT_VERSION, CODEC.encode(this));
    }

    static String pathOfGroup(String group) {
        return GROUPS + "/" + group;
    }

    /** So that no index or request can name a file outside its directory. */
    static void requireSafe(String path) {
        if (!isSafe(path)) {
            throw new IllegalArgumentException("no file of a backup has such a path");
        }
    }

    static boolean isSafe(String path) {
        return PATH.matcher(path).matches();
    }

    static void requireEmpty(Disk directory) {
        if (directory.list("").stream().anyMatch(name -> !name.equals("lost+found"))) {
            throw new SuretyException(ErrorCode.CONFLICT, "a backup needs a directory that is new or empty");
        }
    }

    /** Deletes a backup that has no index yet. */
    static void clear(Disk directory) {
        List.of(GROUPS, FEEDS, KEPT).forEach(directory::delete);
    }

    static SuretyException damaged(String how) {
        return new SuretyException(ErrorCode.BAD_REQUEST, "the backup is damaged: " + how);
    }
}
